package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node of six is slow without failing. */
class LimpingTest {
  private static final int PARTITIONS = 12;

  enum Part {
    LINK,
    PACKETS,
    DISK,
    PROCESSOR,
    STOLEN_TIME
  }

  private final Script script = new Script(6, PARTITIONS, new Walk(true, 4));
  private long key;

  @ParameterizedTest
  @CsvSource({
    "LINK, round trips",
    "PACKETS, lose packets",
    "DISK, disk",
    "PROCESSOR, processor",
    "STOLEN_TIME, taken away"
  })
  void itsWorkMovesAwayAndComesBackOnceItIsWell(Part part, String word) {
    work(8);
    long usual = work(3);
    SimNode victim = script.leader(script.partition(0));
    Runnable mend = slowDown(victim, part);

    work(part == Part.PACKETS ? 10 : 4);
    assertThat(leaders()).doesNotContain(victim);
    assertThat(work(20)).isLessThan(usual * 3 / 2);
    assertThat(script.health().slowNodes()).containsExactly(victim.id());
    assertThat(script.health().problems())
        .anyMatch(line -> line.contains(victim.address() + " is slow") && line.contains(word));

    mend.run();
    work(25);
    assertThat(script.health().slowNodes()).isEmpty();
    assertThat(script.leader(script.partition(0))).isSameAs(victim);
  }

  @ParameterizedTest
  @CsvSource({"LINK", "PACKETS", "DISK", "PROCESSOR", "STOLEN_TIME"})
  void nothingMovesWhenAllAreSlow(Part part) {
    work(8);
    List<SimNode> before = leaders();
    script.cluster.nodes().forEach(node -> slowDown(node, part));
    work(10);
    assertThat(script.health().problems()).noneMatch(line -> line.contains("slow"));
    assertThat(leaders()).isEqualTo(before);
  }

  /** On small machines at full load, the coordinator's would pass its duty round for ever. */
  @Test
  void whereAllWaitForAProcessorTheOneThatWaitsSomewhatLongerKeepsItsWork() {
    work(8);
    List<SimNode> before = leaders();
    script.cluster.nodes().forEach(node -> node.starveOfProcessor(2));
    script.leader(script.partition(0)).starveOfProcessor(4);
    work(10);
    assertThat(script.health().slowNodes()).isEmpty();
    assertThat(leaders()).isEqualTo(before);
  }

  @Test
  void stolenTimeMovesLeadsSoonAndEachSpellCostsTheSameAbsence() {
    SimNode victim = script.leader(script.partition(0));
    for (int spell = 0; spell < 5; spell++) {
      script.runFor(30 * SECONDS);
      assertThat(leaders()).contains(victim);
      victim.stealTime(25);
      script.runFor(1400 * MILLIS);
      assertThat(leaders()).doesNotContain(victim);
      victim.stealTime(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void theFollowerThatIsWellSucceedsADeadLeader(int slow, int well) {
    work(2);
    List<Integer> holders = script.placement(script.partition(0)).replicas();
    script.cluster.node(holders.get(slow)).stealTime(30);
    work(2);
    script.cluster.node(holders.getFirst()).kill();
    while (script.cluster.leader(script.partition(0)).isEmpty()) {
      script.runFor(MILLIS);
    }
    assertThat(script.leader(script.partition(0)).id()).isEqualTo(holders.get(well));
  }

  @Test
  void aBusyNodeIsHandedNothing() {
    work(8);
    List<SimNode> before = leaders();
    script.cluster.nodes().forEach(node -> node.busyPercent = 80);
    work(1);
    script.leader(script.partition(0)).stealTime(36);
    work(5);
    assertThat(script.health().slowNodes()).hasSize(1);
    assertThat(leaders()).isEqualTo(before);
  }

  @Test
  void noLeadMovesToAFollowerThatLosesNearlyAsMuchTime() {
    work(8);
    SimNode victim = script.leader(script.partition(0));
    script.placement(script.partition(0)).replicas().stream()
        .map(script.cluster::node)
        .filter(node -> !node.equals(victim))
        .forEach(node -> node.stealTime(35));
    work(1);
    victim.stealTime(40);
    script.runFor(20 * SECONDS);
    assertThat(script.leader(script.partition(0))).isSameAs(victim);
  }

  /** The leader may act before its followers' beats tell of them, so one move can be in vain. */
  @Test
  void replicasThatSlowDownTogetherDoNotPassTheirLeadRound() {
    work(8);
    SimNode leader = script.leader(script.partition(0));
    script.placement(script.partition(0)).replicas().stream()
        .map(script.cluster::node)
        .forEach(node -> node.stealTime(35));
    leader.stealTime(40);
    int moves = 0;
    for (int tenth = 0; tenth < 200; tenth++) {
      script.runFor(100 * MILLIS);
      SimNode now = script.cluster.leader(script.partition(0)).orElse(leader);
      moves += now.equals(leader) ? 0 : 1;
      leader = now;
    }
    assertThat(moves).isLessThanOrEqualTo(1);
  }

  @Test
  void aNodeThatKeepsRelapsingIsTriedEverMoreSeldom() {
    SimNode victim = script.leader(script.partition(0));
    int tries = 0;
    for (int second = 0; second < 200; second++) {
      if (script.leader(script.partition(0)).equals(victim)) {
        tries++;
        Runnable mend = slowDown(victim, Part.PROCESSOR);
        script.runFor(7 * SECONDS);
        mend.run();
      }
      script.runFor(SECONDS);
    }
    assertThat(tries).isBetween(3, 5);
  }

  @Test
  void aLinkThatHoversAroundTheLimitIsJudgedOnce() {
    SimNode victim = script.leader(script.partition(0));
    Runnable mend = script.world.network().delay(victim.address(), 17 * MILLIS);
    for (int round = 0; round < 4; round++) {
      Runnable ease = script.world.network().delay(victim.address(), 12 * MILLIS);
      script.runFor(8 * SECONDS);
      ease.run();
      script.runFor(30 * SECONDS);
      assertThat(leaders()).doesNotContain(victim);
    }
    mend.run();
    script.runFor(20 * SECONDS);
    assertThat(leaders()).contains(victim);
  }

  @Test
  void aVerySlowDiskGivesItsLeadToTheOnlyFollowerInReachThoughThatLimpsALittle() {
    work(8);
    List<SimNode> holders =
        script.placement(script.partition(0)).replicas().stream()
            .map(script.cluster::node)
            .toList();
    SimNode leader = holders.get(0);
    SimNode bridge = holders.get(1);
    Runnable mend = slowDown(bridge, Part.LINK);
    work(4);
    mend.run();
    var _ =
        script.world.network().cut(List.of(leader.address()), List.of(holders.get(2).address()));
    var _ =
        script.world.network().cut(List.of(holders.get(2).address()), List.of(leader.address()));
    leader.slowDownDisk(60);
    work(5);
    assertThat(script.health().slowNodes()).containsOnly(leader.id(), bridge.id());
    assertThat(script.leader(script.partition(0))).isNotSameAs(leader);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aFollowerThatHasJustStartedRelievesASlowDiskOnceItHasLoaded(boolean loads) {
    var store = new Script(3, 1, new TreeSum(false));
    for (int note = 0; note < 30; note++) {
      store.await(
          store.space.write(new TreeSum.Note(note, store.world.dice().longs(5000).toArray())));
    }
    SimNode leader = store.leader(store.partition(0));
    SimNode fresh = store.cluster.node(leader.id() % 3 + 1);
    fresh.kill();
    fresh.slowDownWorkers(loads ? 1 : 100_000);
    fresh.start();
    store.runFor(500 * MILLIS);
    SimNode third = store.cluster.node(fresh.id() % 3 + 1);
    Runnable _ = LastingFault.CUT_LINK.at(store.world, leader, third).cause().strike();
    leader.slowDownDisk(100);
    for (int tenth = 0; tenth < 35; tenth++) {
      var _ = store.space.write(new TreeSum.Note(0, new long[1]));
      store.runFor(100 * MILLIS);
    }

    assertThat(store.health().slowNodes()).containsExactly(leader.id());
    assertThat(store.cluster.leader(store.partition(0))).contains(loads ? fresh : leader);
  }

  /** Each leader takes memory, so a small node could be filled by a thousand of them. */
  @Test
  void partnersAreHandedNoLeadsThatWouldFillThem() {
    Script wide = new Script(3, 300, new TreeSum(false));
    wide.runFor(6 * SECONDS);
    var _ = wide.cluster.node(2).crowd(1 << 20);
    var _ = wide.cluster.node(3).crowd(1 << 20);
    wide.cluster.node(1).starveOfProcessor(10);
    wide.runFor(4 * SECONDS);

    assertThat(wide.health().slowNodes()).containsExactly(1);
    assertThat(wide.cluster.nodes()).allMatch(node -> node.memory().freeTupleBytes() > 0);
  }

  private Runnable slowDown(SimNode node, Part part) {
    return switch (part) {
      case LINK -> script.world.network().delay(node.address(), 50 * MILLIS);
      case PACKETS -> script.world.network().losePackets(node.address(), 0.05);
      case DISK -> {
        node.slowDownDisk(100);
        yield node::mendDisk;
      }
      case STOLEN_TIME -> {
        node.stealTime(36);
        yield () -> node.stealTime(0);
      }
      case PROCESSOR -> {
        node.starveOfProcessor(30);
        yield () -> node.starveOfProcessor(1);
      }
    };
  }

  /** Makes runs for some seconds, and returns the mean time from a write to its run's end. */
  private long work(int seconds) {
    Timeline timeline = script.world.timeline();
    long began = timeline.nanos();
    int runs = 0;
    for (; timeline.nanos() - began < seconds * SECONDS; runs++, key += 20) {
      script.await(
          script.space.write(
              LongStream.range(key, key + 20).mapToObj(it -> new Walk.Walker(it, 0)).toList()));
      script.finish();
    }
    return (timeline.nanos() - began) / runs;
  }

  private List<SimNode> leaders() {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(it -> script.leader(script.partition(it)))
        .toList();
  }
}
