package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Limits;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.space.Key;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node comes back with one replica that is slow to replay, and others that are ready at once. */
class ReturnTest {
  private static final int PARTITIONS = 6;

  @Test
  void aNodeLeadsNothingUntilItHasReplayedEverything() {
    // With so small a window, a replay takes a turn of a worker for every entry.
    var limits = new Limits(200, 200, 5, 512, 32 << 20, 64 << 20);
    Script script = new Script(3, PARTITIONS, new TreeSum(false), limits);
    Group slow = script.partition(0);
    var type = script.space.type("Note");
    LongStream.iterate(0, key -> key + 1)
        .filter(key -> type.partitionOf(new Key(key, 0), PARTITIONS) == slow.partition())
        .limit(1000)
        .forEach(key -> script.await(script.space.write(List.of(new Note(key, new long[1000])))));
    script.rest();
    SimNode node = script.leader(script.partition(1));
    node.kill();
    script.runFor(2 * SECONDS);
    node.slowDownWorkers(200);
    node.start();

    script.runFor(8 * SECONDS);
    assertThat(node.replica(slow).orElseThrow().isCurrent()).isFalse();
    assertThat(node.replica(script.partition(1)).orElseThrow().isCurrent()).isTrue();
    assertThat(leads(script, node)).isZero();

    node.slowDownWorkers(1);
    script.rest();
    script.runFor(10 * SECONDS);
    assertThat(leads(script, node)).isEqualTo(PARTITIONS / 3);
  }

  private static long leads(Script script, SimNode node) {
    return IntStream.range(0, PARTITIONS)
        .filter(number -> script.leader(script.partition(number)) == node)
        .count();
  }
}
