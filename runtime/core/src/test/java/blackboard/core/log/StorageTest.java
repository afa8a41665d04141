package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.machine.Image;
import blackboard.wire.Group;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StorageTest {
  private static final Group A = new Group(1, 0);
  private static final Group B = new Group(1, 1);
  private static final byte[] META = {7};

  private final Rig rig = new Rig(1);
  private final MemoryDisk disk = rig.disk;

  @Test
  void manyGroupsShareOneSync() {
    int before = disk.syncs;
    List<Integer> order = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      int partition = i;
      rig.storage.group(new Group(1, i)).append(new Entry(1, 0, new byte[10]));
      rig.storage.sync(() -> order.add(partition));
    }
    assertThat(order).isEmpty();
    assertThat(rig.storage.unsyncedBytes()).isPositive();
    rig.settle();
    assertThat(order).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    assertThat(disk.syncs - before).as("one of the log, and one of its mark").isEqualTo(2);
    assertThat(rig.storage.unsyncedBytes()).isZero();
  }

  @Test
  void aKilledNodeResumesAsItWas() {
    rig.storage.setIdentity(new Identity(42, 3));
    GroupLog before = sureGroup(A, 100);
    long bootId = rig.storage.bootId();
    Storage storage = rig.restart();
    assertThat(storage.doubt()).isEmpty();
    assertThat(storage.bootId()).isEqualTo(bootId);
    assertThat(storage.identity()).contains(new Identity(42, 3));
    GroupLog after = storage.group(A);
    assertThat(after.record()).usingRecursiveComparison().isEqualTo(before.record());
    assertThat(after.entry(77).body()).isEqualTo(body(77));
  }

  @Test
  void oldEntriesAreReadBackByAnotherThread() {
    sureGroup(A, 100);
    GroupLog log = rig.restart().group(A);
    List<Runnable> reads = new ArrayList<>();
    int[] ready = {0};
    for (int index = 1; index <= 100; index++) {
      if (!log.isAtHand(index, 3000, reads::add, () -> ready[0]++)) {
        assertThat(log.isAtHand(index, 3000, reads::add, () -> ready[0]++)).isFalse();
        assertThat(reads).hasSize(ready[0] + 1);
        reads.getLast().run();
        rig.settle();
      }
      int before = disk.reads;
      assertThat(log.entry(index).body()).isEqualTo(body(index));
      assertThat(disk.reads).isEqualTo(before);
    }
    assertThat(ready[0]).isBetween(2, 50);
  }

  @Test
  void aRebootMakesEveryReplicaUnsureAndLosesNothing() {
    long bootId = sureGroup(A, 100).bootId();
    disk.cutPower(rig.random);
    GroupLog after = rig.restart().group(A);
    assertThat(rig.storage.doubt().orElseThrow()).contains("machine has restarted");
    assertThat(after.sure()).isFalse();
    assertThat(after.bootId()).isNotEqualTo(bootId);
    assertThat(after.lastIndex()).isEqualTo(100);
  }

  @Test
  void anOldCopyStaysUnsureWhereverItsNextStartIsKilled() {
    sureGroup(A, 5);
    Map<String, byte[]> old = disk.copy();
    append(rig.storage.group(A), 1);
    byte[] witness = disk.witness;
    for (int operations = 0; operations < 20; operations++) {
      disk.restore(old);
      disk.witness = witness;
      disk.operationsLeft = operations;
      try {
        rig.restart();
        rig.settle();
      } catch (MemoryDisk.Killed _) {
        // As planned.
      }
      disk.operationsLeft = Long.MAX_VALUE;
      assertThat(rig.restart().group(A).sure()).as("killed after %d", operations).isFalse();
    }
  }

  @Test
  void aFolderThatReturnsFromLongWorkElsewhereHasLostNothing() {
    sureGroup(A, 5);
    byte[] witness = disk.witness;
    disk.witness = new byte[0];
    GroupLog log = rig.restart().group(A);
    for (int i = 0; i < 20; i++) {
      append(log, 100);
      checkpoint(log);
      rig.storage.dueForCheckpoint();
      rig.settle();
    }

    disk.witness = witness;
    var found = new Recovery(disk);
    assertThat(found.loss()).isEmpty();
    assertThat(found.doubt()).isPresent();
  }

  @Test
  void aWipedFolderIsNotTrusted() {
    long bootId = rig.storage.bootId();
    sureGroup(A, 5);
    disk.restore(Map.of());
    assertThat(rig.restart().doubt()).isPresent();
    assertThat(rig.storage.bootId()).isNotEqualTo(bootId);
  }

  @Test
  void aReplicaThatIsRemovedAndAddedAgainStartsAfresh() {
    long bootId = sureGroup(A, 5).bootId();
    checkpoint(rig.storage.group(A));
    rig.storage.remove(A);
    rig.storage.group(A);
    rig.settle();
    GroupLog again = rig.restart().group(A);
    assertThat(again.lastIndex()).isZero();
    assertThat(again.sure()).isFalse();
    assertThat(again.bootId()).isNotEqualTo(bootId);
    assertThat(disk.list()).noneMatch(CheckpointReader::isName);
  }

  @Test
  void aReceivedCheckpointKeepsLaterEntriesOnlyIfItMatchesTheLog() {
    GroupLog log = sureGroup(A, 10);
    log.receiveCheckpoint(4, 1, META).finish(adopted -> assertThat(adopted).isTrue());
    rig.settle();
    assertThat(log.lastIndex()).isEqualTo(10);
    log.receiveCheckpoint(6, 2, META).finish(adopted -> assertThat(adopted).isTrue());
    rig.settle();
    for (GroupLog seen : List.of(log, rig.restart().group(A))) {
      assertThat(List.of(seen.firstIndex(), seen.lastIndex(), seen.term(6)))
          .containsExactly(7L, 6L, 2L);
    }
  }

  @Test
  void aReceivedCheckpointEndsTheWritingOfAnOlderOne() {
    GroupLog log = sureGroup(A, 10);
    int[] cut = {0};
    List<Boolean> adopted = new ArrayList<>();
    log.writeCheckpoint(5, 1, META, slowImage(() -> cut[0]++), adopted::add);
    rig.settle();
    log.receiveCheckpoint(20, 1, META).finish(adopted::add);
    rig.settle();
    int cutBefore = cut[0];
    rig.settle();
    rig.settle();
    assertThat(cut[0]).isEqualTo(cutBefore);
    assertThat(adopted).containsExactly(true, false);
    assertThat(disk.list()).filteredOn(CheckpointReader::isName).hasSize(1);
  }

  private static Image slowImage(Runnable cutting) {
    return new Image() {
      @Override
      public Iterator<byte[]> pieces() {
        return Stream.generate(() -> new byte[2 << 20])
            .limit(10)
            .peek(_ -> cutting.run())
            .iterator();
      }

      @Override
      public long sizeBytes() {
        return 20 << 20;
      }
    };
  }

  @Test
  void theLogStaysShortThoughOneGroupCannotCheckpoint() {
    GroupLog stuck = sureGroup(A, 3);
    GroupLog busy = sureGroup(B, 0);
    long mostBytes = 0;
    for (int round = 0; round < 1000; round++) {
      append(busy, 3);
      if (rig.storage.dueForCheckpoint().contains(busy)) {
        checkpoint(busy);
      }
      mostBytes = Math.max(mostBytes, disk.usedBytes());
    }
    assertThat(mostBytes).isLessThan(3 * Rig.OPTIONS.leastLogBytes());
    assertThat(stuck.entry(1).body()).isEqualTo(body(1));
    assertThat(rig.restart().doubt()).isEmpty();
    assertThat(rig.storage.group(A).entry(3).body()).isEqualTo(body(3));
  }

  @Test
  void aCopyOfEntriesThatWasCutShortDoesNotFreeTheRest() {
    GroupLog quiet = sureGroup(A, 3);
    append(sureGroup(B, 0), 1000);
    // All that a power cut left of carrying the quiet group forward.
    rig.storage.log().append(new EntryHead(A, 1, quiet.term(1), quiet.kind(1)), body(1));
    rig.settle();

    GroupLog busy = rig.restart().group(B);
    for (int round = 0; round < 1000; round++) {
      append(busy, 3);
      if (rig.storage.dueForCheckpoint().contains(busy)) {
        checkpoint(busy);
      }
    }
    assertThat(disk.usedBytes()).isLessThan(3 * Rig.OPTIONS.leastLogBytes());
    assertThat(rig.restart().doubt()).isEmpty();
    assertThat(rig.storage.group(A).entry(3).body()).isEqualTo(body(3));
  }

  @Test
  void theLogStaysNearHalfOfALargeCheckpoint() {
    GroupLog log = sureGroup(A, 1);
    int stateBytes = 20 * (int) Rig.OPTIONS.leastLogBytes();
    Runnable checkpoint =
        () ->
            log.writeCheckpoint(log.lastIndex(), 1, META, Rig.image(new byte[stateBytes]), _ -> {});
    checkpoint.run();
    for (int round = 0; round < 1000; round++) {
      append(log, 10);
      if (rig.storage.dueForCheckpoint().contains(log)) {
        checkpoint.run();
      }
      if (round > 200 && !log.isWritingCheckpoint()) {
        assertThat(disk.usedBytes()).isBetween(stateBytes * 14L / 10, stateBytes * 17L / 10);
        long keptEntryBytes = (log.lastIndex() - log.firstIndex()) * body(1).length;
        assertThat(keptEntryBytes).isGreaterThan(stateBytes / 4);
      }
    }
  }

  /** The log grows at about a quarter of the checkpoints' full rate, as under the main job. */
  @Test
  void checkpointsWriteLessThanAHeavyLogDoes() {
    byte[][] state = new byte[10][10_000];
    List<GroupLog> groups =
        IntStream.range(0, 8).mapToObj(i -> sureGroup(new Group(1, i), 1)).toList();
    int stateBytes = groups.size() * 100_000;
    long[] checkpointBytes = {0};
    Consumer<GroupLog> checkpoint =
        log ->
            log.writeCheckpoint(
                log.lastIndex(), 1, META, Rig.image(state), _ -> checkpointBytes[0] += 100_000);
    groups.forEach(checkpoint);
    long logBytes = 0;
    long mostBytes = 0;
    for (int step = 0; step < 6000; step++) {
      groups.get(step % groups.size()).append(new Entry(1, 0, new byte[1250]));
      logBytes += 1250;
      rig.pass(5);
      rig.storage.dueForCheckpoint().forEach(checkpoint);
      mostBytes = Math.max(mostBytes, disk.usedBytes());
    }
    assertThat(checkpointBytes[0] - stateBytes).isLessThan(logBytes * 8 / 10);
    assertThat(mostBytes).isLessThan(4L * stateBytes);
  }

  /** All groups begin with checkpoints of one age, as after a load. */
  @Test
  void checkpointsFollowASteadyLogWithoutBursts() {
    byte[][] state = new byte[10][10_000];
    List<GroupLog> groups =
        IntStream.range(0, 32).mapToObj(i -> sureGroup(new Group(1, i), 1)).toList();
    long[] bytesBySecond = new long[60];
    int[] second = {0};
    Consumer<GroupLog> checkpoint =
        log ->
            log.writeCheckpoint(
                log.lastIndex(),
                1,
                META,
                Rig.image(state),
                _ -> bytesBySecond[second[0]] += 100_000);
    groups.forEach(checkpoint);
    for (int step = 0; step < 1200; step++) {
      rig.pass(100);
      rig.storage.dueForCheckpoint().forEach(checkpoint);
    }
    for (int step = 0; step < 200 * bytesBySecond.length; step++) {
      second[0] = step / 200;
      groups.get(step % groups.size()).append(new Entry(1, 0, new byte[1250]));
      rig.pass(5);
      rig.storage.dueForCheckpoint().forEach(checkpoint);
    }
    LongSummaryStatistics rates = LongStream.of(bytesBySecond).skip(10).summaryStatistics();
    assertThat((double) rates.getMin()).isGreaterThan(rates.getAverage() / 2);
    assertThat((double) rates.getMax()).isLessThan(rates.getAverage() * 3 / 2);
  }

  @Test
  void entriesAreKeptForALaggingFollowerButNotForever() {
    GroupLog log = sureGroup(A, 0);
    log.retainFrom(1);
    while (log.firstIndex() == 1) {
      append(log, 10);
      checkpoint(log);
      rig.storage.dueForCheckpoint();
      assertThat(log.lastIndex()).isLessThan(1000);
    }
    assertThat(log.lastIndex() * body(1).length).isGreaterThan(Rig.OPTIONS.leastLogBytes());
  }

  @Test
  void aFullDiskIsReportedEarlyAndAcknowledgesNothingUntilThereIsRoom() {
    GroupLog log = sureGroup(A, 1);
    disk.capacityBytes = disk.usedBytes() + Rig.SEGMENT_BYTES;
    rig.storage.dueForCheckpoint();
    rig.settle();
    assertThat(rig.storage.full().orElseThrow()).contains("free some space");
    append(log, 100);
    List<String> heard = new ArrayList<>();
    rig.storage.sync(() -> heard.add("synced"));
    log.writeCheckpoint(1, 1, META, Rig.image(body(1)), ok -> heard.add("checkpoint " + ok));
    rig.settle();
    rig.settle();
    assertThat(heard).containsExactly("checkpoint false");

    disk.capacityBytes *= 100;
    rig.settle();
    rig.storage.dueForCheckpoint();
    rig.settle();
    assertThat(heard).endsWith("synced");
    assertThat(rig.storage.full()).isEmpty();
    assertThat(rig.restart().doubt()).isEmpty();
    assertThat(rig.storage.group(A).entry(101).body()).isEqualTo(body(101));
  }

  @Test
  void aNodeCanRestartOnADiskThatSomethingElseHasFilled() {
    sureGroup(A, 1);
    disk.capacityBytes = disk.usedBytes();
    List<String> heard = new ArrayList<>();
    rig.restart().sync(() -> heard.add("synced"));
    for (int tick = 0; tick < 3; tick++) {
      rig.settle();
      rig.storage.dueForCheckpoint();
    }
    assertThat(heard).containsExactly("synced");
    assertThat(rig.storage.full()).isPresent();
  }

  @Test
  void anIdleNodeGivesUpItsBallastToSaveAMap() {
    sureGroup(A, 1);
    tick();
    disk.capacityBytes = disk.usedBytes();
    List<String> saved = new ArrayList<>();
    rig.storage.saveBlob("map", body(5), () -> saved.add("map"));
    tick();
    assertThat(saved).containsExactly("map");
  }

  @Test
  void anIdleDiskWithNoRoomLeftCountsAsOneThatSavesNothing() {
    sureGroup(A, 1);
    tick();
    assertThat(rig.storage.hasSavedNothingFor(1000)).isFalse();
    disk.capacityBytes = disk.usedBytes();
    tick();
    assertThat(rig.storage.hasSavedNothingFor(1000)).isTrue();
    disk.capacityBytes += Rig.SEGMENT_BYTES;
    tick();
    assertThat(rig.storage.hasSavedNothingFor(1000)).isFalse();
  }

  private void tick() {
    for (int second = 0; second < 4; second++) {
      rig.storage.sync(() -> {});
      rig.settle();
      rig.storage.dueForCheckpoint();
    }
  }

  @Test
  void filesThatAreNotOursAreLeftAlone() {
    List<String> others = List.of("checkpoint-500", "log-old", "notes.txt");
    others.forEach(disk::open);
    rig.restart();
    rig.settle();
    assertThat(disk.list()).containsAll(others);
  }

  @Test
  void aFailedSyncStopsTheNodeAndItsNextStartIsUnsure() {
    GroupLog log = sureGroup(A, 1);
    disk.goodSyncsLeft = 0;
    log.append(new Entry(1, 0, body(2)));
    List<String> heard = new ArrayList<>();
    rig.storage.sync(() -> heard.add("synced"));
    assertThatThrownBy(rig::settle).isInstanceOf(UncheckedIOException.class);
    append(log, 1);
    assertThat(heard).isEmpty();
    assertThat(rig.restart().group(A).sure()).isFalse();
  }

  @Test
  void anEntryDamagedWhileTheNodeRunsIsNeverReturned() {
    GroupLog log = sureGroup(A, 100);
    log.release(100);
    disk.files.get("log-00000001").bytes[1000] ^= 1;
    assertThatThrownBy(
            () -> {
              for (long index = 1; index <= 100; index++) {
                assertThat(log.entry(index).body()).isEqualTo(body(index));
              }
            })
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void anotherVersionsFolderIsRefusedAndLeftAlone() {
    sureGroup(A, 1);
    byte[] segment = disk.files.get("log-00000001").bytes;
    ByteBuffer.wrap(segment).putInt(4, 2).putInt(16, Frames.checksum(segment, 16));
    Map<String, byte[]> before = disk.copy();
    assertThatThrownBy(rig::restart).hasMessageContaining("has format 2");
    assertThat(disk.copy()).usingRecursiveComparison().isEqualTo(before);
  }

  @Test
  void aMapWaitsForNoLongCopyAndAnAbandonedCopyWritesNoMore() {
    CheckpointWriter copy = sureGroup(A, 10).receiveCheckpoint(20, 1, META);
    int[] pieces = {0};
    boolean[] isSaved = {false};
    for (int i = 0; i < 1000; i++) copy.add(body(i), () -> pieces[0]++);
    rig.storage.saveBlob("map", body(5), () -> isSaved[0] = true);
    while (!isSaved[0]) assertThat(rig.step()).isTrue();
    assertThat(pieces[0]).isLessThan(5);

    copy.abandon();
    String name = disk.list().stream().filter(CheckpointReader::isName).findAny().orElseThrow();
    int length = disk.files.get(name).bytes.length;
    while (pieces[0] < 990) assertThat(rig.step()).isTrue();
    assertThat(disk.files.get(name).bytes).hasSize(length);
  }

  @Test
  void aBlobComesBackWholeOrNotAtAll() {
    rig.storage.saveBlob("map", body(5), () -> {});
    rig.settle();
    disk.cutPower(rig.random);
    assertThat(rig.restart().readBlob("map").orElseThrow()).isEqualTo(body(5));
    byte[] file = disk.files.get("blob-map").bytes;
    for (int at = 0; at < file.length; at++) {
      file[at] ^= 0x40;
      assertThat(rig.storage.readBlob("map")).isEmpty();
      file[at] ^= 0x40;
    }
  }

  @Test
  void aBlobThatFindsNoRoomIsSavedOnceThereIsSomeUnlessItHasBeenDeleted() {
    List<String> saved = new ArrayList<>();
    long capacity = disk.capacityBytes;
    disk.capacityBytes = 0;
    rig.storage.saveBlob("kept", body(5), () -> saved.add("kept"));
    rig.storage.saveBlob("dropped", body(6), () -> saved.add("dropped"));
    rig.settle();
    assertThat(saved).isEmpty();
    List<Optional<byte[]>> fetched = new ArrayList<>();
    rig.storage.fetchBlob("kept", fetched::add);
    assertThat(fetched.getFirst().orElseThrow()).isEqualTo(body(5));

    rig.storage.deleteBlob("dropped");
    disk.capacityBytes = capacity;
    rig.settle();
    assertThat(saved).containsExactly("kept");
    assertThat(rig.restart().blobNames()).containsExactly("kept");
  }

  private GroupLog sureGroup(Group group, int entries) {
    GroupLog log = rig.storage.group(group);
    log.markSure();
    log.saveState(new byte[] {1, 2, 3});
    append(log, entries);
    return log;
  }

  private void append(GroupLog log, int entries) {
    for (int i = 0; i < entries; i++) {
      log.append(new Entry(1, 0, body(log.lastIndex() + 1)));
    }
    rig.settle();
  }

  private void checkpoint(GroupLog log) {
    log.writeCheckpoint(log.lastIndex(), 1, META, Rig.image(body(0)), _ -> {});
    rig.settle();
  }

  private static byte[] body(long index) {
    return ByteBuffer.allocate(100).putLong(index).array();
  }
}
