package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A query runs in the downloaded program's classes, and its caller must get none of those. */
class QueryAnswersTest {
  enum Status {
    OPEN,
    PAID
  }

  record Order(long id, Status status) {}

  record Ask(int shape) {}

  record Count() {}

  record Shop() implements Program {
    static List<Object> shapes() {
      var order = new Order(1, Status.OPEN);
      return List.of(
          new TreeMap<>(Map.of(Status.OPEN, 2L, Status.PAID, 0L)),
          Set.of(Status.PAID),
          List.of(order, "text"),
          Optional.of(order),
          Map.of("orders", List.of(Optional.of(order))),
          List.of(Map.entry(Status.OPEN, order)));
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::id);
      rules.query(
          Ask.class,
          (ask, _) ->
              ask.shape < 0 ? new ArrayDeque<>(List.of(Status.PAID)) : shapes().get(ask.shape));
      rules.query(Count.class, (_, _) -> 7L);
    }
  }

  @Test
  void collectionsHoldTheCallersOwnClasses() {
    try (Embedded node = Embedded.start()) {
      var _ = node.deploy("shop", new Shop(), Deployment.DEFAULT);
      Space space = node.client().space("shop");

      for (int shape = 0; shape < Shop.shapes().size(); shape++) {
        assertThat(space.query(new Ask(shape), Object.class)).isEqualTo(Shop.shapes().get(shape));
      }
      assertThat(space.query(new Ask(0), SortedMap.class).firstKey()).isEqualTo(Status.OPEN);
      assertThat(space.query(new Ask(-1), Deque.class).getFirst()).isEqualTo(Status.PAID);
      assertThat(space.query(new Count(), long.class)).isEqualTo(7);
    }
  }
}
