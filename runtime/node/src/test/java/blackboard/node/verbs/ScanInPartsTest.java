package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanInPartsTest {
  public record Item(long id) {}

  public static final class Items implements Program {
    @Override
    public void define(Rules rules) {
      var _ = rules.table(Item.class, rules.hashed(Long.class), Item::id);
    }
  }

  @Test
  void thePartsHaveEachTupleOnceOverManyPagesAndWithMorePartsThanPartitions() {
    try (Embedded node = Embedded.start()) {
      node.client().deploy("items", Items.class, Deployment.withPartitions(5));
      Space space = node.client().space("items", new Items());
      List<Item> items = LongStream.range(0, 60_000).mapToObj(Item::new).toList();
      space.write(items);
      Match<Item> all = Match.of(Item.class);

      for (int parts : new int[] {1, 2, 8}) {
        assertThat(
                IntStream.range(0, parts)
                    .boxed()
                    .flatMap(part -> space.scan(all, part, parts))
                    .mapToLong(Item::id)
                    .sorted()
                    .toArray())
            .isEqualTo(LongStream.range(0, items.size()).toArray());
      }
      assertThatThrownBy(() -> space.scan(all.where(Item::id, 1L), 0, 2))
          .hasMessageContaining("scan it whole");
    }
  }
}
