package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Whatever a start has gone on from survives a power cut, whichever sync had failed before. */
class FailedSyncTest {
  private static final Group GROUP = new Group(1, 0);
  private static final int SYNCS = 24;

  private static byte[] body(long index) {
    byte[] bytes = new byte[700];
    Arrays.fill(bytes, (byte) index);
    return bytes;
  }

  /** Writes entries across several segments, a checkpoint and two versions of a blob. */
  private static void work(Rig rig) {
    GroupLog log = rig.storage.group(GROUP);
    for (int i = 0; i < 8; i++) {
      log.append(new Entry(1, 0, body(log.lastIndex() + 1)));
      if (i == 2) {
        log.writeCheckpoint(log.lastIndex(), 1, new byte[0], Rig.image(body(-1)), _ -> {});
      } else if (i % 4 == 1) {
        rig.storage.saveBlob("map", body(log.lastIndex()), () -> {});
      }
      rig.settle();
    }
  }

  /** Returns whether the job met the failure. */
  private static boolean failSync(Rig rig, int goodSyncs, Runnable job) {
    rig.disk.goodSyncsLeft = goodSyncs;
    try {
      job.run();
      return false;
    } catch (UncheckedIOException _) {
      return true;
    } finally {
      rig.disk.goodSyncsLeft = Long.MAX_VALUE;
    }
  }

  private static void checkThatTheNextStartLasts(Rig rig, String story) {
    GroupLog log = rig.restart().group(GROUP);
    Optional<byte[]> blob = rig.storage.readBlob("map");
    log.append(new Entry(1, 0, body(log.lastIndex() + 1)));
    long acknowledged = log.lastIndex();
    rig.settle();
    rig.disk.cutPower(rig.random);
    assertThat(new Recovery(rig.disk).loss()).as(story).isEmpty();
    assertThat(rig.disk.list()).as(story).contains(SyncedMark.NAME);
    assertThat(rig.restart().group(GROUP).lastIndex()).as(story).isEqualTo(acknowledged);
    assertThat(rig.storage.readBlob("map").orElse(null)).as(story).isEqualTo(blob.orElse(null));
  }

  private static Rig afterFailedSync(int goodSyncs) {
    Rig rig = new Rig(goodSyncs);
    assertThat(failSync(rig, goodSyncs, () -> work(rig))).isTrue();
    return rig;
  }

  @Test
  void aSyncFailsWhileTheNodeRuns() {
    for (int good = 0; good < SYNCS; good++) {
      checkThatTheNextStartLasts(afterFailedSync(good), "sync " + good);
    }
  }

  @Test
  void theFirstSyncsOfAnEmptyFolderFail() {
    for (int good = 0; good < 6; good++) {
      Rig rig = new Rig(good);
      rig.disk.restore(Map.of());
      rig.disk.witness = new byte[0];
      rig.restart();
      assertThat(failSync(rig, good, () -> work(rig))).isTrue();
      checkThatTheNextStartLasts(rig, "sync " + good);
    }
  }

  @Test
  void aSyncFailsWhileTheNodeStartsOnAFreshCopy() {
    for (int good = 0; ; good++) {
      Rig rig = new Rig(good);
      work(rig);
      rig.disk.restoreUnsynced(rig.disk.copy());
      boolean failed = failSync(rig, good, rig::restart);
      checkThatTheNextStartLasts(rig, "sync " + good);
      if (!failed) {
        assertThat(good).isGreaterThan(3);
        return;
      }
    }
  }

  @Test
  void aHoleThatAnEarlierReleaseHasBuiltOnIsFilled() {
    Rig rig = new Rig(1);
    work(rig);
    Arrays.fill(rig.disk.files.get("log-00000001").synced, 3000, 4000, (byte) 0);
    var found = new Recovery(rig.disk);
    found.suspectHiddenDamage();
    rig.restart(found, _ -> {});
    checkThatTheNextStartLasts(rig, "a hole in a segment that is not the newest");
  }

  @Test
  void aDiskWithNoRoomForACopyIsRewrittenInPlace() {
    Rig rig = new Rig(1);
    work(rig);
    rig.storage.group(GROUP).append(new Entry(1, 0, body(9)));
    assertThat(failSync(rig, 0, rig::settle)).isTrue();
    rig.disk.capacityBytes = rig.disk.usedBytes();
    assertThat(rig.restart().group(GROUP).lastIndex()).isEqualTo(9);
    rig.disk.cutPower(rig.random);
    assertThat(rig.restart().group(GROUP).lastIndex()).isEqualTo(9);
  }

  @Test
  void aPowerCutAtAnyStepOfTheRewritingLosesNothing() {
    for (int good = 0; good < SYNCS; good++) {
      boolean cut = true;
      for (int steps = 0; cut; steps++) {
        Rig rig = new Rig(steps);
        work(rig);
        long acknowledged = rig.storage.group(GROUP).lastIndex();
        failSync(rig, good, () -> work(rig));
        if (steps % 2 == good % 2) {
          rig.disk.capacityBytes = rig.disk.usedBytes();
        }
        rig.disk.operationsLeft = steps;
        try {
          rig.restart();
          cut = false;
        } catch (MemoryDisk.Killed _) {
          // The power goes here.
        }
        rig.disk.operationsLeft = Long.MAX_VALUE;
        rig.disk.cutPower(rig.random);
        String story = "sync %d, step %d".formatted(good, steps);
        assertThat(new Recovery(rig.disk).loss()).as(story).isEmpty();
        assertThat(rig.restart().group(GROUP).lastIndex())
            .as(story)
            .isGreaterThanOrEqualTo(acknowledged);
        assertThat(rig.storage.readBlob("map")).as(story).isPresent();
      }
    }
  }
}
