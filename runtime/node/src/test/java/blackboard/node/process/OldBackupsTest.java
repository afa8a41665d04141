package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** Backups that 0.2.0 wrote, in which several tuples have one key and row. */
class OldBackupsTest {
  record Sum(long id, long cents) {}

  private static void restore(Embedded node, String name) throws IOException {
    Path file = Path.of("src/test/resources", name);
    Restore.from(file, node.client(), Optional.empty(), OptionalInt.empty());
  }

  @Test
  void whatAMergeRefusedIsParkedAgain() throws IOException {
    try (Embedded node = Embedded.start()) {
      restore(node, "failed-merge-1.backup");
      Space sums = node.client().space("sums");
      assertThat(sums.readAll(Match.of(Sum.class)))
          .containsExactlyInAnyOrder(new Sum(1, 150), new Sum(1, -9), new Sum(1, -8));
      assertThat(sums.parked(10).tasks())
          .map(Parked.Task::trigger)
          .map(Record::toString)
          .containsExactly("Sum[id=1, cents=-9]", "Sum[id=1, cents=-8]");
    }
  }

  @Test
  void twoRowsAtOneKeyAreRefusedRatherThanHalved() throws IOException {
    try (Embedded node = Embedded.start()) {
      assertThatThrownBy(() -> restore(node, "two-rows-at-a-key-1.backup"))
          .hasMessageContaining("two User rows at one key");
      assertThat(node.client().client().currentMap().join().spaces()).isEmpty();
    }
  }
}
