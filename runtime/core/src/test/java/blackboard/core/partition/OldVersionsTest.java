package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.room.Turnover;
import blackboard.core.snapshot.Snapshots;
import blackboard.core.store.Retained;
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

  private final Turnover turnover = new Turnover(KEPT_BYTES);

  private final Account memory = new Account(48L * KEPT_BYTES);

  private long nanos;

  private final class Replica {
    final Snapshots snapshots = new Snapshots(() -> nanos, turnover, memory, 0);
    final Store store = new Store();
    long version;

    void run(Consumer<Store> change) {
      change.accept(store);
      snapshots.passed(
          store.fork(), new EntryHeader(version, version - 1), new EntryHeader(version, version));
      version++;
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
    replicas.forEach(replica -> replica.snapshots.close());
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
  void anImageSharesNothingWithTheStateThatItReplacesHoweverAlikeTheyAre() {
    var old = new Store();
    var image = new Store();
    List.of(old, image).forEach(putRows(100, 1, 10_000));
    assertThat(image.bytesReplacedSince(old)).isEqualTo(old.sizeBytes());
    assertThat(Retained.bytes(old, image)).isEqualTo(old.sizeBytes());
  }

  @Test
  void onlyAPinnedVersionOutlastsAnImageAndOnlyWhileBothFit() {
    var replica = new Replica();
    for (int i = 0; i < 3; i++) replica.run(putRows(4, 1, KEPT_BYTES));
    replica.snapshots.pin(2, 1, 1000);

    replica.snapshots.replacing();
    replica.snapshots.trim(0);
    assertThat(replica.kept()).isOne();
    assertThat(memory.heldBytes(Use.PINS)).isGreaterThan(replica.store.sizeBytes());

    memory.open(Use.TUPLES).set(memory.limitBytes() - replica.store.sizeBytes());
    replica.snapshots.trim(0);
    assertThat(replica.kept()).isZero();
    assertThat(memory.heldBytes(Use.PINS)).isZero();
  }

  @Test
  void aYoungVersionIsShedOnlyOnceItHoldsMuch() {
    var replica = new Replica();
    replica.run(putRows(8, 1, KEPT_BYTES / 8));
    replica.snapshots.shed(0, replica.store, KEPT_BYTES / 2);
    assertThat(replica.kept()).isOne();
    putRows(8, 1, KEPT_BYTES / 8).accept(replica.store);
    replica.snapshots.shed(0, replica.store, KEPT_BYTES / 2);
    assertThat(replica.kept()).isZero();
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
