package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Six nodes wait for cores far longer than they run. */
class StarvationTest {
  private final Script script = new Script(6, 12, new TreeSum(false));
  private final SimNetwork network = script.world.network();

  @Test
  void starvedNodesSendFarFewerBeatsAndSpeedUpAgainWithoutAnElection() {
    script.runFor(10 * SECONDS);
    long usual = framesInTenSeconds();
    long terms = successions();

    script.cluster.nodes().forEach(node -> node.starveOfProcessor(40));
    script.runFor(5 * SECONDS);
    assertThat(framesInTenSeconds()).isLessThan(usual / 3);

    script.cluster.nodes().forEach(node -> node.starveOfProcessor(1));
    script.runFor(6 * SECONDS);
    assertThat(framesInTenSeconds()).isGreaterThan(usual * 9 / 10);
    assertThat(successions()).isEqualTo(terms);
  }

  @Test
  void longWaitsMoveNoLeadAndTheClientKeepsItsConnections() {
    writeFor(5);
    long terms = successions();
    shareCoresAmong(10);
    writeFor(5);
    shareCoresAmong(60);
    writeFor(15);

    long dials = network.dialCount();
    writeFor(60);
    assertThat(successions()).isEqualTo(terms);
    assertThat(network.dialCount() - dials).isLessThan(20);
  }

  @Test
  void aDeathAmongStarvedNodesIsStillNoticed() {
    shareCoresAmong(40);
    writeFor(20);
    script.leader(script.partition(0)).cutPower();
    assertThat(writeFor(20)).isLessThan(15 * SECONDS);
  }

  @Test
  void onceTheCoresAreBackADeathIsNoticedAsSoonAsEver() {
    script.cluster.nodes().forEach(node -> node.starveOfProcessor(40));
    writeFor(20);
    script.cluster.nodes().forEach(node -> node.starveOfProcessor(1));
    writeFor(7);
    script.leader(script.partition(0)).cutPower();
    assertThat(writeFor(3)).isLessThan(500 * MILLIS);
  }

  @Test
  void oneStarvedNodeSlowsNobodyDown() {
    script.runFor(10 * SECONDS);
    long usual = framesInTenSeconds();
    script.cluster.node(1).starveOfProcessor(40);
    script.runFor(5 * SECONDS);
    assertThat(framesInTenSeconds()).isGreaterThan(usual * 19 / 20);
  }

  private void shareCoresAmong(int processes) {
    script.cluster.nodes().forEach(node -> node.shareCoreAmong(processes));
  }

  private long framesInTenSeconds() {
    long before = network.frameCount();
    script.runFor(10 * SECONDS);
    return network.frameCount() - before;
  }

  private long successions() {
    return script.cluster.nodes().stream()
        .flatMap(node -> node.status().stream())
        .mapToLong(status -> status.fitness().elections() + status.fitness().handovers())
        .sum();
  }

  /** Writes to every partition, time after time, and returns the slowest write's nanoseconds. */
  private long writeFor(int seconds) {
    Timeline timeline = script.world.timeline();
    long slowest = 0;
    for (long end = timeline.nanos() + seconds * SECONDS; timeline.nanos() < end; ) {
      long began = timeline.nanos();
      script.await(script.space.write(script.onePerPartition()));
      slowest = Math.max(slowest, timeline.nanos() - began);
      script.runFor(20 * MILLIS);
    }
    return slowest;
  }
}
