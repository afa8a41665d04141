package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.health.Health;
import blackboard.core.health.LossAcceptance;
import blackboard.core.health.Removal;
import blackboard.core.limits.Tuning;
import blackboard.sim.TreeSum.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * If every member runs, each group gets a leader: by itself, or by the command that status names.
 */
class RemediesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  /** Nodes die and are rebuilt, disks are emptied, and the nodes return one by one. */
  @ParameterizedTest
  @MethodSource("seeds")
  void obeyingStatusEndsEveryWait(long seed) {
    Script script = new Script(seed, 4 + (int) (seed % 2), 4, new TreeSum(false), Tuning.DEFAULT);
    Dice dice = script.world.dice();
    AcceptedLossTest.stopAuditing(script);
    script.await(script.space.write(script.onePerPartition()));
    List<SimNode> nodes = new ArrayList<>(script.cluster.nodes());
    Collections.shuffle(nodes.subList(0, 3), dice);
    nodes.getFirst().kill();
    script.runFor(55 * SECONDS);
    nodes.forEach(dice.nextBoolean() ? SimNode::kill : SimNode::cutPower);
    nodes.subList(1, 3).forEach(it -> it.disk.exchange(new SimDisk.Folder(Map.of(), new byte[0])));
    if (seed % 4 == 3) {
      Collections.shuffle(nodes, dice);
    }
    for (SimNode node : nodes) {
      node.start();
      obey(script);
    }
    obey(script);

    assertThat(AcceptedLossTest.health(script).problems()).as(script.cluster::describe).isEmpty();
    script.await(script.space.write(script.onePerPartition()));
  }

  private static void obey(Script script) {
    for (int round = 0; round < 3; round++) {
      script.runFor(6 * SECONDS);
      if (script.cluster.nodes().stream().anyMatch(it -> it.isRunning() && it.map().isPresent())) {
        Health health = AcceptedLossTest.health(script);
        Removal plan = LossAcceptance.plan(health);
        for (int node : plan.survivors()) {
          var _ =
              script
                  .clients
                  .operator()
                  .node(script.cluster.node(node).address(), plan.word(health, List.of()));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,2,3", "2,1,3", "3,1,2"})
  void groupsElectAfterARebootOfTheOnlyNodeThatReachesBothOthers(int bridge, int one, int other) {
    Script script = new Script(3, 6, new TreeSum(false));
    cut(script, one, other);
    script.await(script.space.write(script.onePerPartition()));
    script.cluster.node(bridge).process().pause();
    for (Note note : script.onePerPartition()) {
      var _ = script.space.write(note);
    }
    script.runFor(500 * MILLIS);
    script.cluster.node(bridge).cutPower();
    script.cluster.node(bridge).start();
    script.runFor(10 * SECONDS);

    assertThat(script.health().leaderless()).isEmpty();
    script.await(script.space.write(script.onePerPartition()));
  }

  @ParameterizedTest
  @CsvSource({"3,4,false", "3,4,true", "1,2,false", "2,4,true", "1,3,true"})
  void movesEndBesideACutLink(int one, int other, boolean isDrained) {
    Script script = new Script(5, 10, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    cut(script, one, other);
    if (isDrained) {
      script.operator.drain(script.cluster.node(5));
    } else {
      script.cluster.node(5).kill();
      script.runFor(40 * SECONDS);
    }
    script.runFor(30 * SECONDS);

    assertThat(script.health().groups()).noneMatch(it -> it.placement().holds(5));
    assertThat(script.readAll(Note.class)).hasSize(10);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true", "3,true"})
  void aNodeMayStopOnlyIfTheRestCanReachEachOther(int stopped, boolean isSafe) {
    Script script = new Script(3, 1, new TreeSum(false));
    assertThat(script.health().groups()).allMatch(it -> it.leader() == 1);
    cut(script, 2, 3);
    Health health =
        Health.diagnosed(
            script.cluster.liveMap().orElseThrow(),
            script.cluster.nodes().stream().flatMap(it -> it.diagnosis().stream()).toList());
    assertThat(health.strandedWithout(List.of(stopped)).isEmpty()).isEqualTo(isSafe);

    script.cluster.node(stopped).kill();
    script.runFor(10 * SECONDS);
    assertThat(script.health().available()).isEqualTo(isSafe);
  }

  private static void cut(Script script, int one, int other) {
    List<String> these = List.of(script.cluster.node(one).address());
    List<String> those = List.of(script.cluster.node(other).address());
    script.world.network().cut(these, those);
    script.world.network().cut(those, these);
    script.runFor(8 * SECONDS);
  }
}
