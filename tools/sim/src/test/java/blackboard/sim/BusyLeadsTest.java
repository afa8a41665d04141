package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each node has one core, and leads partitions whose tasks take time. */
class BusyLeadsTest {
  private static final int PARTITIONS = 12;

  record Job(long key) {}

  private final List<SimNode> nodes = new ArrayList<>();
  private Script script = new Script(6, PARTITIONS, this::define);
  private long taskNanos = MILLIS;
  private long key;

  private void define(Rules rules) {
    rules.inRuns();
    var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::key);
    rules.rule("work", jobs).fire((_, _) -> nodes.forEach(it -> it.spend(taskNanos)));
  }

  @Test
  void theyStayUnlessTheTheftCostsMoreThanTheQueueAtAFollower() {
    nodes.addAll(script.cluster.nodes());
    work(16);
    SimNode victim = script.leader(script.partition(1));
    victim.stealTime(25);
    work(4);
    assertThat(script.health().slowNodes()).hasSize(1);
    assertThat(leaders()).contains(victim);
    victim.stealTime(85);
    work(6);
    assertThat(leaders()).doesNotContain(victim);
  }

  @Test
  void theyStayThroughAShortSpellAndOneGoesInALongOne() {
    nodes.addAll(script.cluster.nodes());
    work(16);
    List<SimNode> before = leaders();
    SimNode victim = script.leader(script.partition(1));
    victim.stealTime(40);
    work(1);
    victim.stealTime(0);
    work(2);
    assertThat(script.health().slowNodes()).containsExactly(victim.id());
    assertThat(leaders()).isEqualTo(before);
    victim.stealTime(40);
    work(5);
    assertThat(leaders()).isNotEqualTo(before);
  }

  @Test
  void thoseThatHaveJustComeBackAreWeighedToo() {
    nodes.addAll(script.cluster.nodes());
    work(16);
    SimNode victim = script.leader(script.partition(1));
    victim.stealTime(85);
    work(6);
    victim.stealTime(0);
    for (int second = 0; second < 30 && !leaders().contains(victim); second++) {
      work(1);
    }
    victim.stealTime(25);
    work(3);
    assertThat(script.health().slowNodes()).containsExactly(victim.id());
    assertThat(leaders()).contains(victim);
  }

  @Test
  void amongManyTheyComeBackOnceThatShortensTheQueues() {
    taskNanos *= 4;
    script = new Script(3, 48, this::define);
    nodes.addAll(script.cluster.nodes());
    work(12);
    SimNode victim = script.leader(script.partition(1));
    victim.stealTime(70);
    work(6);
    assertThat(leaders()).filteredOn(victim::equals).hasSizeLessThan(10);
    victim.stealTime(0);
    work(20);
    assertThat(leaders()).filteredOn(victim::equals).hasSizeGreaterThan(11);
  }

  private void work(int seconds) {
    long endNanos = script.world.timeline().nanos() + seconds * SECONDS;
    for (; script.world.timeline().nanos() < endNanos; key += 100) {
      script.await(
          script.space.write(LongStream.range(key, key + 100).mapToObj(Job::new).toList()));
      script.runFor(100 * MILLIS);
    }
  }

  private List<SimNode> leaders() {
    return IntStream.range(0, script.spec.partitions())
        .mapToObj(it -> script.leader(script.partition(it)))
        .toList();
  }
}
