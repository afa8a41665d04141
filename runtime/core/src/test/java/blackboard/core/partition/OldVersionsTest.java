package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.Quota;
import blackboard.core.snapshot.Snapshots;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Store;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Unless a test moves it, the clock stands still, as it would on an infinitely fast machine. */
class OldVersionsTest {
  private static final int KEPT_BYTES = 8 << 20;
  private static final int TREE = Trees.tuples(0);

  private final Account memory = new Account(48L * KEPT_BYTES);

  private boolean heapIsFull;

  private final OldStateBudget budget = new OldStateBudget(memory, KEPT_BYTES, () -> heapIsFull);

  private long nanos;

  private final class Replica {
    final OldStateBudget.Share share =
        budget.open(new Quota(memory), it -> this.snapshots.giveUp(it));
    final HeldStates held = new HeldStates(share::add);
    final Snapshots snapshots = new Snapshots(() -> nanos, held, budget, memory, 0);
    final Store store = new Store();
    long version;

    void run(Consumer<Store> change) {
      change(change);
      snapshots.passed(
          store, new EntryHeader(version, version - 1), new EntryHeader(version, version));
      version++;
      budget.enforce();
    }

    void change(Consumer<Store> change) {
      change.accept(store);
      held.charge(store.takeDropped());
      budget.enforce();
    }

    void close() {
      snapshots.close();
      share.close();
    }

    long kept() {
      return LongStream.range(0, version).filter(each -> snapshots.find(each) != null).count();
    }
  }

  private static Consumer<Store> putRows(int count, int stride, int bytes) {
    return store -> {
      for (int i = 0; i < count; i++) store.put(TREE, (long) i * stride, 0, 0, new byte[bytes]);
    };
  }

  @Test
  void partitionsShareOneBoundOnReplacedRows() {
    var first = new Replica();
    var second = new Replica();
    for (int i = 0; i < 100; i++) {
      first.run(putRows(1, 1, KEPT_BYTES / 32));
      second.run(putRows(1, 1, KEPT_BYTES / 32));
    }
    assertThat(first.kept() + second.kept()).isBetween(30L, 34L);
  }

  @Test
  void smallChangesCountThePagesThatTheyCopy() {
    var replica = new Replica();
    replica.run(putRows(32_000, 1, 64));
    for (int i = 0; i < 100; i++) replica.run(putRows(100, 320, 64));
    assertThat(replica.kept() * 100 * 32 * 64).isBetween(KEPT_BYTES / 2L, (long) KEPT_BYTES);
  }

  @Test
  void takenRowsCountAndAddedOnesDoNot() {
    var replica = new Replica();
    for (int i = 0; i < 100; i++) {
      long key = i;
      replica.run(store -> store.put(TREE, key, 0, 0, new byte[KEPT_BYTES / 16]));
    }
    assertThat(replica.kept()).isEqualTo(100);
    for (int i = 0; i < 100; i++) {
      long key = i;
      replica.run(store -> store.remove(TREE, key, 0, 0));
    }
    assertThat(replica.kept()).isBetween(15L, 17L);
  }

  @Test
  void aReplayKeepsOnlyTheNewestAndThePinned() {
    var replica = new Replica();
    for (int i = 0; i < 20; i++) replica.run(putRows(1, 1, 8));
    replica.snapshots.pin(0, 1, 1000);
    replica.snapshots.keepOnlyNewest();
    assertThat(replica.kept()).isEqualTo(Snapshots.USUALLY_KEPT + 1);
  }

  @Test
  void pinsThatNobodyRenewsEndBeforeTheyFillTheAccountAndARenewedOneStays() {
    var replicas = List.of(new Replica(), new Replica());
    for (int i = 0; i < 100; i++) {
      for (Replica replica : replicas) {
        replica.run(putRows(1, 1, KEPT_BYTES / 2));
        replica.snapshots.pin(i, i, 600_000);
        replica.snapshots.pin(i, i, 600_000);
        replica.snapshots.pin(0, 0, 600_000);
      }
      nanos += 1_000_000_000;
      assertThat(memory.heldBytes()).isLessThan(memory.readersLimitBytes() * 3 / 4);
    }
    assertThat(replicas.stream().mapToLong(Replica::kept).sum()).isBetween(12L, 24L);
    assertThat(replicas).allMatch(replica -> replica.snapshots.find(0) != null);
    replicas.forEach(Replica::close);
    assertThat(memory.heldBytes()).isZero();
  }

  @Test
  void aPinOnALargeTableCostsOnlyItsHotRowHoweverOftenThatChanges() {
    var replica = new Replica();
    replica.run(putRows(120, 1, KEPT_BYTES / 8));
    replica.snapshots.pin(0, 1, 1000);
    for (int i = 0; i < 300; i++) {
      byte[] row = new byte[KEPT_BYTES / 8];
      row[i] = 1;
      replica.run(store -> store.put(TREE, 0, 0, 0, row));
    }
    assertThat(replica.snapshots.find(0)).isNotNull();
  }

  @Test
  void onlyAPinnedVersionOutlastsAnImageAndOnlyWhileBothFit() {
    var replica = new Replica();
    for (int i = 0; i < 3; i++) replica.run(putRows(4, 1, KEPT_BYTES));
    replica.snapshots.pin(2, 1, 1000);
    long sizeBytes = replica.store.sizeBytes();

    replica.snapshots.keepOnlyPinned();
    replica.change(store -> store.clear(TREE));
    assertThat(replica.kept()).isOne();
    assertThat(memory.heldBytes(Use.PINS)).isGreaterThan(sizeBytes);

    memory.open(Use.TUPLES).set(memory.limitBytes() - sizeBytes);
    budget.enforce();
    assertThat(replica.kept()).isZero();
    assertThat(memory.heldBytes(Use.PINS)).isZero();
  }

  @Test
  void aYoungVersionIsShedOnlyOnceItHoldsMuch() {
    var replica = new Replica();
    replica.snapshots.rank(0, true);
    memory.open(Use.TUPLES).set(memory.limitBytes());
    replica.run(putRows(8, 1, KEPT_BYTES / 8));
    replica.change(putRows(4, 1, KEPT_BYTES / 8));
    assertThat(replica.kept()).isOne();
    replica.change(putRows(8, 1, KEPT_BYTES / 8));
    assertThat(replica.kept()).isZero();
  }

  @Test
  void aPinIsChargedThoughNoLaterVersionCloses() {
    var replica = new Replica();
    replica.run(putRows(16, 1, KEPT_BYTES));
    replica.snapshots.pin(0, 1, 600_000);
    replica.snapshots.keepOnlyPinned();
    replica.change(putRows(7, 1, KEPT_BYTES));
    assertThat(replica.kept()).isOne();
    replica.change(putRows(16, 1, KEPT_BYTES));
    assertThat(replica.kept()).isZero();
  }

  @Test
  void aVersionThatCannotCloseGivesWayToo() {
    var replica = new Replica();
    replica.snapshots.rank(0, true);
    replica.change(putRows(16, 1, KEPT_BYTES));
    replica.snapshots.passed(replica.store, new EntryHeader(0, -1), new EntryHeader(1, -1));
    memory.open(Use.TUPLES).set(memory.limitBytes() / 4 * 3);
    replica.change(putRows(8, 1, KEPT_BYTES));
    assertThat(memory.heldBytes(Use.VERSIONS)).isGreaterThan(8L * KEPT_BYTES);
    replica.change(putRows(16, 1, KEPT_BYTES));
    assertThat(memory.heldBytes(Use.VERSIONS)).isZero();
  }

  @Test
  void anIdleReplicasSpareVersionsGoBeforeABusyOnesLast() {
    var idle = new Replica();
    var busy = new Replica();
    busy.snapshots.rank(1, true);
    for (int i = 0; i < 3; i++) idle.run(putRows(4, 1, KEPT_BYTES));
    busy.run(putRows(10, 1, KEPT_BYTES));
    memory.open(Use.TUPLES).set(memory.limitBytes() / 4 * 3);

    busy.change(putRows(10, 1, KEPT_BYTES));
    assertThat(idle.kept()).isOne();
    assertThat(busy.kept()).isOne();
  }

  @Test
  void aLastVersionGoesIfTheHeapIsFullThoughTheAccountIsNot() {
    var replica = new Replica();
    replica.snapshots.rank(1, true);
    replica.run(putRows(2, 1, KEPT_BYTES));
    replica.change(putRows(2, 1, KEPT_BYTES));
    assertThat(replica.kept()).isOne();
    heapIsFull = true;
    budget.enforce();
    assertThat(replica.kept()).isZero();
  }

  @Test
  void theOnlyVersionOfASpaceBetweenRunsStaysHoweverFullTheNodeIs() {
    var replica = new Replica();
    replica.snapshots.rank(1, false);
    replica.run(putRows(10, 1, KEPT_BYTES));
    memory.open(Use.TUPLES).set(memory.limitBytes());
    replica.change(store -> store.clear(TREE));
    assertThat(replica.kept()).isOne();
  }

  @Test
  void theNewestAndThePinnedOutlastTheBoundOnOldVersions() {
    var replica = new Replica();
    replica.run(putRows(1, 1, KEPT_BYTES + 1));
    replica.snapshots.pin(0, 1, 1000);
    for (int i = 0; i < 10; i++) replica.run(putRows(1, 1, KEPT_BYTES + 1));
    assertThat(replica.snapshots.find(0)).isNotNull();
    assertThat(replica.kept()).isEqualTo(Snapshots.USUALLY_KEPT + 1);
  }
}
