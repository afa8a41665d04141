package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Some partitions have lost their majority, and the tasks that do not need them go on. */
class LostMajorityTest {
  private static final int PARTITIONS = 6;
  private static final int KEYS_EACH = 100;

  /** Adds one to a count, by way of a channel. */
  record Hop(long key, long next, long[] load) {}

  /** Adds one to two counts at once, by reserving them. */
  record Pair(long key, long first, long second) {}

  record Count(long key, long value) {}

  record Sheet(long key, long number, String text) {}

  private record Counting() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(PARTITIONS * KEYS_EACH);
      var counts = rules.table(Count.class, keys, Count::key);
      rules.table(Sheet.class, keys, Sheet::key, Sheet::number);
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("hop", hops)
          .with(counts.slot())
          .fire((hop, count, out) -> {
            if (hop.next == hop.key) {
              count.set(new Count(hop.key, count.orElse(new Count(0, 0)).value + 1));
            } else {
              out.emit(hops, new Hop(hop.next, hop.next, hop.load));
            }
          });
      rules
          .rule("pair", rules.bag(Pair.class, keys, Pair::key))
          .with(counts.slot(Pair::first))
          .with(counts.slot(Pair::second))
          .fire((pair, first, second, _) -> {
            first.set(new Count(pair.first, first.orElse(new Count(0, 0)).value + 1));
            second.set(new Count(pair.second, second.orElse(new Count(0, 0)).value + 1));
          });
    }
  }

  private final Script script = new Script(6, PARTITIONS, new Counting());
  private final List<Integer> down = script.placement(script.partition(2)).replicas().subList(0, 2);
  private final long lost = 2 * KEYS_EACH;
  private final List<Long> living =
      IntStream.range(0, PARTITIONS)
          .filter(p -> !script.placement(script.partition(p)).replicas().containsAll(down))
          .mapToObj(p -> (long) p * KEYS_EACH)
          .toList();
  private final long here = living.getFirst();
  private final long there = living.getLast();

  @Test
  void aFullChannelToALostPartitionHoldsUpNoOtherChannel() {
    down.forEach(id -> script.cluster.node(id).kill());
    script.await(
        script.space.write(
            LongStream.range(0, 1000).mapToObj(_ -> new Hop(here, lost, new long[1000])).toList()));
    script.await(
        script.space.write(new Hop(here, there, new long[0]), new Hop(there, here, new long[0])));
    script.runFor(3 * SECONDS);
    assertThat(List.of(count(here), count(there))).containsOnly(1L);

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(count(lost)).isEqualTo(1000);
  }

  @Test
  void tasksThatWaitForALostPartitionsKeysHoldUpNoTaskOnOtherKeys() {
    down.forEach(id -> script.cluster.node(id).kill());
    for (int i = 0; i < 40; i++) {
      // Written together, so that they would share a round of reservations if anything let them.
      script.await(
          script.space.write(
              new Pair(here + 1 + i, here + 1 + i, lost + i),
              new Pair(here + 1 + i, there + 1 + i, lost + i),
              new Pair(here, here, there)));
      script.runFor(SECONDS / 10);
    }
    script.runFor(3 * SECONDS);
    assertThat(List.of(count(here), count(there))).containsOnly(40L);

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(count(lost)).isEqualTo(2);
  }

  @Test
  void tasksBehindThemAtTheirKeyKeepNoKeyOfAnotherPartition() {
    down.forEach(id -> script.cluster.node(id).kill());
    for (int i = 0; i < 40; i++) {
      script.await(
          script.space.write(
              new Pair(here, here + 1 + i, lost + i),
              new Pair(here, there + 1 + i, lost + i),
              new Pair(here, here, there)));
      script.runFor(SECONDS / 10);
    }
    script.runFor(3 * SECONDS);
    assertThat(List.of(count(here), count(there))).containsOnly(0L);

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(List.of(count(here), count(there), count(lost))).containsExactly(40L, 40L, 2L);
  }

  @Test
  void olderTasksAtTheirKeyGoOn() {
    down.forEach(id -> script.cluster.node(id).kill());
    var older = new Pair(here, here, there);
    script.await(script.space.write(older, older, new Pair(here, here + 1, lost)));
    script.runFor(3 * SECONDS);
    assertThat(List.of(count(here), count(there))).containsOnly(2L);

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(count(lost)).isEqualTo(1);
  }

  @Test
  void busyKeysGoOnBesideOneWhoseTasksNeedALostPartition() {
    down.forEach(id -> script.cluster.node(id).kill());
    var pairs = new ArrayList<Pair>();
    for (int key = 0; key < 10; key++) {
      for (long other : List.of(key == 9 ? lost : there, living.get(1), there, living.get(1))) {
        pairs.add(new Pair(here + key, here + key, other + key));
      }
    }
    script.await(script.space.write(pairs));
    script.runFor(3 * SECONDS);
    assertThat(LongStream.range(0, 9).map(key -> count(here + key))).containsOnly(4L);

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(List.of(count(here + 9), count(lost + 9))).containsExactly(4L, 1L);
  }

  @Test
  void aTaskWaitsBehindAnOlderOneAtItsKeyThatNeedsALostPartition() {
    down.forEach(id -> script.cluster.node(id).kill());
    script.await(script.space.write(new Pair(here, here + 1, lost)));
    script.await(script.space.write(new Hop(here, here, new long[0])));
    script.runFor(3 * SECONDS);
    assertThat(count(here)).isZero();

    down.forEach(id -> script.cluster.node(id).start());
    script.finish();
    assertThat(List.of(count(here), count(lost))).containsOnly(1L);
  }

  @Test
  void writesThatWaitBehindSuchATaskLeaveRoomForOtherCalls() {
    down.forEach(id -> script.cluster.node(id).kill());
    script.await(script.space.write(new Pair(here, here + 1, lost)));
    List<Count> rows = Collections.nCopies(20_000, new Count(here, Long.MAX_VALUE));
    for (int i = 0; i < 40; i++) {
      var _ = script.space.within(Duration.ofSeconds(1)).write(rows);
      script.runFor(2 * SECONDS);
    }

    script.await(script.space.write(new Hop(here + 2, here + 2, new long[0])));
    script.runFor(SECONDS);
    assertThat(count(here + 2)).isEqualTo(1);
  }

  @Test
  void aClientsTriggerDoesNotPassItsWriteThatWaitsBehindSuchATask() {
    down.forEach(id -> script.cluster.node(id).kill());
    script.await(script.space.write(new Pair(here, here + 1, lost)));
    var row = script.space.write(new Count(here, 10));
    script.runFor(SECONDS);
    var trigger = script.space.write(new Hop(here, here, new long[0]));
    script.runFor(SECONDS);

    down.forEach(id -> script.cluster.node(id).start());
    script.await(row);
    script.await(trigger);
    script.finish();
    assertThat(count(here)).isEqualTo(11);
  }

  @Test
  void aLargeRowIsReadAtItsKeyButNeverInPlaceOfSeveral() {
    var large = new Sheet(here, 1, "x".repeat(300_000));
    script.await(script.space.write(large, new Sheet(here, 2, "small")));
    var atKey = Match.of(Sheet.class).where(Sheet::key, here);
    assertThat(script.await(script.space.readAll(atKey))).hasSize(2);

    down.forEach(id -> script.cluster.node(id).kill());
    assertThat(script.await(script.space.readAll(atKey.where(Sheet::number, 1L)))).hasSize(1);
  }

  private long count(long key) {
    var match = Match.of(Count.class).where(Count::key, key);
    return script.await(script.space.read(match)).map(Count::value).orElse(0L);
  }
}
