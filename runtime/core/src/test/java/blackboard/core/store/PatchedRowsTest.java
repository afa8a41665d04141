package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Versions of a large row share one array, which must never show. */
class PatchedRowsTest {
  private static final int ROW_BYTES = 4003;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Frozen states of a leader and of its follower, and the one row that both must hold. */
  private record State(Store leader, Store follower, byte[] row) {
    static State first() {
      return new State(new Store(), new Store(), new byte[0]).then(new byte[ROW_BYTES]);
    }

    State then(byte[] next) {
      Store live = leader.fork();
      live.put(0, 0, 0, 0, next.clone());
      var delta = new Output();
      new Delta(delta).addDifferences(leader, live);
      Store following = follower.fork();
      Delta.apply(new Input(delta.toArray()), following);
      return new State(live.fork(), following.fork(), next);
    }

    List<Store> stores() {
      return List.of(leader, follower);
    }

    void check() {
      stores().forEach(store -> assertThat(store.get(0, 0, 0, 0)).isEqualTo(row));
    }
  }

  private State changed(State state) {
    byte[] row = state.row.clone();
    for (int n = 1 + random.nextInt(10); n > 0; n--) {
      int from = random.nextInt(4) == 0 ? row.length - 9 : 0;
      row[random.nextInt(from, row.length)] = (byte) random.nextInt();
    }
    return state.then(row);
  }

  /** Such garbage fills a heap between two collections, and the next must then grow it. */
  @Test
  void anImageCopiesEachLargeRowOnce() {
    int rowBytes = 1 << 20;
    var store = new Store();
    var patch = Patch.Writer.inColumns();
    patch.add(0, 7);
    for (int row = 0; row < 8; row++) {
      store.put(0, 0, 0, row, new byte[rowBytes]);
      store.patch(0, 0, 0, row, patch.finish());
    }
    var pieces = new ArrayList<byte[]>();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    new Pieces(store.fork(), 1000, _ -> {}).forEachRemaining(pieces::add);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(12L * rowBytes);

    var copy = new Store();
    pieces.forEach(piece -> Delta.apply(new Input(piece), copy));
    assertThat(copy.get(0, 0, 0, 7)).isEqualTo(store.get(0, 0, 0, 7));
  }

  @Test
  void everyVersionOfEveryBranchKeepsItsBytesAndDiffersFromAnyOtherAsTheyDo() {
    var states = new ArrayList<>(List.of(State.first()));
    for (int i = 0; i < 2000; i++) {
      State any = states.get(random.nextInt(states.size()));
      State base = random.nextInt(100) == 0 ? any : states.getLast();
      State twoBack = states.get(Math.max(0, states.size() - 2));
      State next = random.nextInt(10) == 0 ? base.then(twoBack.row) : changed(base);
      states.add(next);
      for (State older : List.of(base, twoBack, any, next)) {
        checkDifference(older.leader, older.row, next.leader, next.row);
        checkDifference(older.follower, older.row, next.follower, next.row);
      }
    }
    states.forEach(State::check);
  }

  private static void checkDifference(Store older, byte[] before, Store newer, byte[] after) {
    var keys = new ArrayList<Long>();
    newer.differingKeys(0, older, (high, _) -> keys.add(high));
    assertThat(keys).hasSize(Arrays.equals(before, after) ? 0 : 1);
    var patched = new ArrayList<byte[]>();
    newer.scanPatchesAt(
        0, 0, 0, Long.MIN_VALUE, older, (_, _, patch) -> patched.add(Patch.apply(before, patch)));
    assertThat(patched).containsExactly(after);
  }

  @Test
  void bytesThatWentInOrCameOutNeverChange() {
    State state = changed(changed(State.first()));
    byte[] read = state.follower.get(0, 0, 0, 0);
    Store holder = new Store();
    byte[] given = state.row.clone();
    holder.put(0, 0, 0, 0, given);
    changed(changed(state));
    changed(changed(new State(holder, holder, state.row)));
    assertThat(read).isEqualTo(given).isEqualTo(state.row);
  }

  @Test
  void aSmallChangeReplacesFarLessThanItsRow() {
    State before = changed(State.first().then(new byte[1 << 20]));
    State after = changed(before);
    assertThat(Census.bytesBeyond(after.leader, List.of(before.leader))).isLessThan(10_000);
    assertThat(Census.bytesBeyond(after.follower, List.of(before.follower))).isLessThan(10_000);
  }

  @Test
  void thePatchesThatAnOldStateKeepsAreBounded() {
    State old = changed(State.first());
    State state = old;
    for (int i = 0; i < 2000; i++) {
      state = changed(state);
    }
    long pageBytes = Census.bytesBeyond(new Store(), List.of(State.first().follower)) - ROW_BYTES;
    assertThat(Census.bytesBeyond(state.follower, List.of(old.follower)))
        .isBetween(
            (long) Journal.MOST_ROW_SIZES * ROW_BYTES,
            (Journal.MOST_ROW_SIZES + 1L) * ROW_BYTES + pageBytes + 100);
    old.check();
  }

  @Test
  void aPatchThatIsCutShortChangesNoVersion() {
    State state = changed(State.first());
    Store other = new Store();
    byte[] row = state.row.clone();
    Arrays.fill(row, 0, 100, (byte) 7);
    other.put(0, 0, 0, 0, row);
    var delta = new Output();
    new Delta(delta).addDifferences(state.leader, other);
    var cut = new Input(delta.array(), 0, delta.size() - 1);
    assertThatThrownBy(() -> Delta.apply(cut, state.follower.fork()))
        .isInstanceOf(MalformedException.class);
    state.check();
  }

  @Test
  void anotherThreadReadsAVersionWhileItIsPatched() {
    var latest = new AtomicReference<>(State.first());
    var reader =
        CompletableFuture.runAsync(() -> {
          for (int i = 0; i < 20_000; i++) latest.get().check();
        });
    while (!reader.isDone()) {
      latest.set(changed(latest.get()));
    }
    reader.join();
  }
}
