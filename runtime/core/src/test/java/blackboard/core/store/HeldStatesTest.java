package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeldStatesTest {
  private static final int TREES = 2;
  private static final List<Purpose> PURPOSES = List.of(Purpose.values());
  private static final int[] ROW_LENGTHS = {0, 8, 100, 128, 129, 2000, 2000, 2000};

  /** One replica's committed state, and the old states that it holds. */
  private static final class Replica {
    final Map<Purpose, Long> charged = new EnumMap<>(Purpose.class);
    final HeldStates all = new HeldStates((why, bytes) -> charged.merge(why, bytes, Long::sum));
    final List<HeldState> states = new ArrayList<>();
    Store live = new Store();

    void holdAndClose(Random random) {
      Purpose why = PURPOSES.get(random.nextInt(PURPOSES.size()));
      int choice = random.nextInt(8);
      if (choice < 3 || states.isEmpty()) {
        states.add(all.hold(live, why));
      } else if (choice < 5) {
        states.remove(random.nextInt(states.size())).close();
      } else if (choice == 5) {
        states.get(random.nextInt(states.size())).holdFor(why);
      }
    }

    /** Each state is charged for just what it adds to the newer ones. */
    void check(long seed) {
      var expected = new EnumMap<Purpose, Long>(Purpose.class);
      List<Store> stores = states.stream().map(HeldState::store).toList();
      long newerBytes = 0;
      for (int i = states.size() - 1; i >= 0; i--) {
        long bytes = Census.bytesBeyond(live, stores.subList(i, stores.size()));
        assertThat(states.get(i).bytes()).as("seed %d", seed).isEqualTo(bytes - newerBytes);
        expected.merge(states.get(i).purpose(), bytes - newerBytes, Long::sum);
        newerBytes = bytes;
      }
      for (Purpose why : Purpose.values()) {
        assertThat(charged.getOrDefault(why, 0L)).isEqualTo(expected.getOrDefault(why, 0L));
      }
    }
  }

  private record Proposal(Store state, Dropped dropped, byte[] entry) {}

  /** The leader runs ahead of the commit, and now and then loses what it had in flight. */
  @Test
  void theCountEqualsAWalkAtALeaderAndAtAFollower() {
    for (long seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      int keys = 1 << random.nextInt(2, 13);
      var leader = new Replica();
      var follower = new Replica();
      var inFlight = new ArrayDeque<Proposal>();
      Store newest = leader.live;
      Store ahead = newest.fork();
      for (int step = 0; step < 60; step++) {
        change(ahead, random, keys);
        var entry = new Output();
        new Delta(entry).addDifferences(newest, ahead);
        newest = ahead.fork();
        inFlight.add(new Proposal(newest, ahead.takeDropped(), entry.toArray()));
        while (!inFlight.isEmpty() && random.nextInt(3) > 0) {
          Proposal committed = inFlight.remove();
          leader.all.charge(committed.dropped);
          leader.live = committed.state;
          Delta.apply(new Input(committed.entry), follower.live);
          follower.all.charge(follower.live.takeDropped());
          leader.holdAndClose(random);
          follower.holdAndClose(random);
        }
        if (random.nextInt(10) == 0) {
          inFlight.clear();
          newest = leader.live;
          ahead = newest.fork();
        }
        if (step % 10 == 9) {
          leader.check(seed);
          follower.check(seed);
        }
      }
      leader.all.closeAll();
      assertThat(leader.charged.values()).allMatch(bytes -> bytes == 0);
    }
  }

  private static void change(Store store, Random random, int keys) {
    int removalsIn8 = random.nextInt(9);
    int tree = random.nextInt(TREES);
    if (random.nextInt(40) == 0) {
      store.clear(tree);
    }
    long key = random.nextInt(keys);
    for (int i = random.nextInt(keys); i >= 0; i--) {
      key = random.nextInt(50) == 0 ? random.nextInt(keys) : (key + 1) % keys;
      long low = tree * (key % 3);
      byte[] old = store.get(tree, key, low, 0);
      if (random.nextInt(8) < removalsIn8) {
        store.remove(tree, key, low, 0);
      } else if (old != null && Patch.suits(old.length, old.length) && random.nextInt(4) > 0) {
        byte[] changed = old.clone();
        changed[random.nextInt(changed.length)]++;
        if (random.nextBoolean()) {
          store.patch(tree, key, low, 0, Patch.between(old, changed));
        } else {
          store.put(tree, key, low, 0, changed);
        }
      } else {
        store.put(tree, key, low, 0, new byte[ROW_LENGTHS[random.nextInt(ROW_LENGTHS.length)]]);
      }
    }
  }

  @Test
  void rowsThatCameAndWentCostNothingAndTwoStatesAddUp() {
    var replica = new Replica();
    rewrite(replica, 100);
    HeldState first = replica.all.hold(replica.live, Purpose.IDLE_PIN);
    for (int i = 0; i < 80; i++) {
      rewrite(replica, 2);
      replica.all.hold(replica.live, Purpose.SPARE_VERSION).close();
    }
    assertThat(first.bytes()).isBetween(40_000L, 42_000L);

    rewrite(replica, 100);
    replica.all.hold(replica.live, Purpose.IDLE_PIN);
    rewrite(replica, 100);
    assertThat(replica.all.countedBytes()).isBetween(4_000_000L, 4_020_000L);
  }

  private static void rewrite(Replica replica, int rows) {
    for (int key = 0; key < rows; key++) {
      replica.live.put(0, key, 0, 0, new byte[20_000]);
    }
    replica.all.charge(replica.live.takeDropped());
  }
}
