package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New nodes answer, and so stay up in the map, but take many minutes over each copy. */
class RepairBeforeBalanceTest {
  private static final int NODES = 7;
  private static final int PARTITIONS = 14;

  /** A node is marked down after 5 s, and its replicas are rebuilt 30 s later. */
  private static final long UNTIL_REBUILD = 37 * SECONDS;

  private final Script script = new Script(NODES, PARTITIONS, new TreeSum(false));

  RepairBeforeBalanceTest() {
    for (int key = 0; key < 20 * PARTITIONS; key++) {
      script.await(script.space.write(new Note(key, script.world.dice().longs(8000).toArray())));
    }
    script.runFor(10 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void everyPartitionIsWholeAgainSoonAfterADeath(int victim) {
    addCrawlingNode();
    addCrawlingNode();
    script.runFor(15 * SECONDS);
    assertThat(script.moves()).isNotEmpty();

    script.cluster.node(victim).kill();
    script.runFor(UNTIL_REBUILD + 3 * SECONDS);
    assertThat(shortPartitions()).isEmpty();
  }

  /** Nothing has shown yet that the new node is slow, and it has the fewest replicas. */
  @Test
  void aRepairIsTurnedFromANodeThatMakesNoProgress() {
    script.cluster.node(NODES).kill();
    script.runFor(28 * SECONDS);
    addCrawlingNode();
    script.runFor(25 * SECONDS);
    assertThat(shortPartitions()).isEmpty();
  }

  @Test
  void aRepairedPartitionOutlivesTheNextDeathWhileItsMoveCrawls() {
    SimNode crawling = addCrawlingNode();
    script.runFor(15 * SECONDS);
    Group group =
        partitions().stream()
            .filter(it -> !script.placement(it).settled())
            .findFirst()
            .orElseThrow();
    Placement moving = script.placement(group);
    List<Integer> staying = moving.replicas().stream().filter(id -> id != crawling.id()).toList();

    script.cluster.node(staying.getFirst()).kill();
    script.runFor(UNTIL_REBUILD + 2 * SECONDS);
    script.cluster.node(staying.getLast()).kill();
    script.runFor(3 * SECONDS);
    var written = script.space.write(script.onePerPartition().get(group.partition()));
    script.runFor(500 * MILLIS);
    assertThat(written).isCompleted();
  }

  private SimNode addCrawlingNode() {
    SimNode added = script.cluster.add();
    script.world.timeline().runUntil(added::hasServed, 10 * SECONDS);
    added.backgroundDelayNanos = 1500 * MILLIS;
    return added;
  }

  private List<Group> partitions() {
    return IntStream.range(0, PARTITIONS).mapToObj(script::partition).toList();
  }

  /** Those whose leader does not have three voters that are caught up. */
  private List<Group> shortPartitions() {
    return partitions().stream()
        .filter(group ->
            script.leader(group).status().orElseThrow().replicas().stream()
                .noneMatch(it -> it.group().equals(group) && it.current().size() >= 3))
        .toList();
  }
}
