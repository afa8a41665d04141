package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** With no witness, as after a reboot, damage is told from what a power cut leaves. */
class TornTailTest {
  private static final Group GROUP = new Group(1, 0);

  private final Rig rig = written(1);
  private final Map<String, byte[]> whole = rig.disk.copy();
  private final String newest = new TreeMap<>(whole).lowerKey("log.");
  private final int end = (int) new Recovery(rig.disk).end().offset();

  private static Rig written(long seed) {
    Rig rig = new Rig(seed);
    for (int i = 0; i < 10; i++) {
      rig.storage.group(GROUP).append(new Entry(1, 0, new byte[100]));
      rig.settle();
    }
    return rig;
  }

  private String lossAfterReboot(Map<String, byte[]> files) {
    rig.disk.restore(files);
    rig.disk.witness = new byte[0];
    return new Recovery(rig.disk).loss().orElse("");
  }

  private Map<String, byte[]> withFlipAt(int at) {
    Map<String, byte[]> files = new TreeMap<>(whole);
    files.put(newest, whole.get(newest).clone());
    files.get(newest)[at] ^= 1;
    return files;
  }

  @Test
  void aChangeToAnySyncedByteOfTheNewestSegmentIsALoss() {
    assertThat(lossAfterReboot(whole)).isEmpty();
    for (int at = 0; at < end; at++) {
      assertThat(lossAfterReboot(withFlipAt(at))).as("byte %d", at).contains(newest);
    }
  }

  @Test
  void aShortenedOrMissingSegmentIsALoss() {
    Map<String, byte[]> files = new TreeMap<>(whole);
    files.put(newest, Arrays.copyOf(whole.get(newest), end - 1));
    assertThat(lossAfterReboot(files)).contains(newest + " is damaged or cut short");
    files.remove(newest);
    assertThat(lossAfterReboot(files)).contains(newest + " is missing");
  }

  @Test
  void aFolderWithoutTheMarkIsJudgedByWhatFollowsTheDamage() {
    whole.remove(SyncedMark.NAME);
    assertThat(lossAfterReboot(whole)).isEmpty();
    assertThat(lossAfterReboot(withFlipAt(end / 2))).contains(newest);
  }

  @Test
  void aLossThatWasAcceptedIsNotReportedAgain() {
    assertThat(lossAfterReboot(withFlipAt(end / 2))).isNotEmpty();
    rig.restart();
    rig.settle();
    assertThat(lossAfterReboot(rig.disk.copy())).isEmpty();
  }

  @Test
  void aPowerCutInMidWriteIsNoLoss() {
    for (int seed = 0; seed < 300; seed++) {
      Rig cut = written(seed);
      cut.disk.operationsLeft = seed % 10;
      try {
        for (int i = 0; i < 40; i++) {
          cut.storage.group(GROUP).append(new Entry(1, 0, new byte[50]));
        }
        cut.settle();
      } catch (MemoryDisk.Killed _) {
        // As planned.
      }
      cut.disk.operationsLeft = Long.MAX_VALUE;
      cut.disk.cutPower(cut.random);
      assertThat(new Recovery(cut.disk).loss()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void damageToTheLastWriteShowsEvenAfterAPowerCut() {
    for (int seed = 0; seed < 20; seed++) {
      Rig cut = written(seed);
      cut.storage.group(GROUP).append(new Entry(1, 0, new byte[100]));
      cut.settle();
      cut.disk.cutPower(cut.random);
      Map<String, byte[]> files = new TreeMap<>(cut.disk.copy());
      files.get(newest)[(int) new Recovery(cut.disk).end().offset() - 1] ^= 1;
      assertThat(lossAfterReboot(files)).as("seed %d", seed).contains(newest);
    }
  }
}
