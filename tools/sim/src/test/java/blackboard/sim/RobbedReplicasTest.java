package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** All replicas of the one partition that has work lose about 37% of their time. */
class RobbedReplicasTest {
  record Job(long key) {}

  private final List<SimNode> nodes = new ArrayList<>();
  private final Random dice = new Random(1);
  private Script script;
  private Group door;
  private List<SimNode> robbed = List.of();
  private int handovers;

  private void define(Rules rules) {
    rules.inRuns();
    var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::key);
    rules.rule("work", jobs).fire((_, _) -> nodes.forEach(it -> it.spend(5 * MILLIS)));
  }

  private void start(FormatLevel level) {
    script = new Script(9, 1, this::define, level);
    nodes.addAll(script.cluster.nodes());
    door = script.partition(0);
  }

  @Test
  void theLeadStaysAndBeforeTheUpgradeIsFinalizedSoDoTheReplicas() {
    start(FormatLevel.FLOOR);
    work(12);
    robbed = replicas();
    work(4);
    handovers = 0;
    work(90);
    assertThat(replicas()).isEqualTo(robbed);
    assertThat(handovers).isZero();
  }

  @Test
  void itsMajorityAndItsLeadMoveToQuietNodes() {
    start(FormatLevel.NEWEST);
    long usual = work(12);
    robbed = replicas();
    long hindered = work(8);
    work(32);
    List<SimNode> refuge = replicas();
    handovers = 0;
    long after = work(30);
    assertThat(refuge).isEqualTo(replicas()).filteredOn(robbed::contains).hasSize(1);
    assertThat(script.leader(door)).isNotIn(robbed);
    assertThat(handovers).isZero();
    assertThat(after - usual).isLessThan((hindered - usual) / 3);
  }

  private List<SimNode> replicas() {
    return script.placement(door).replicas().stream().map(script.cluster::node).toList();
  }

  /** Returns the mean time from a write to the end of its run. */
  private long work(int seconds) {
    Timeline timeline = script.world.timeline();
    long waitedNanos = 0;
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      if (tenth % 15 == 0) {
        robbed.forEach(node -> node.stealTime(dice.nextInt(12, 63)));
      }
      SimNode leader = script.leader(door);
      long began = timeline.nanos();
      script.await(script.space.write(new Job(0)));
      script.finish();
      waitedNanos += timeline.nanos() - began;
      script.runFor(Math.max(0, began + SECONDS / 10 - timeline.nanos()));
      handovers += script.leader(door).equals(leader) ? 0 : 1;
    }
    return waitedNanos / (10L * seconds);
  }
}
