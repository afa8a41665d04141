package blackboard.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.agent.Lineage;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a start makes of a folder with up to two damaged files. No loss goes unseen, more damage
 * never earns more trust, and a start that is cut short changes no later verdict.
 */
class VerdictTest {
  private static final List<Group> GROUPS =
      IntStream.range(0, 4).mapToObj(it -> new Group(1, it)).toList();

  private static final Group INCARNATION = new Group(-2, 0);
  private static final byte[] NEXT_ERA = {1};
  private static final int PAIRS_TO_INTERRUPT = 6;

  /** From the least to the most. */
  private enum Trust {
    AMNESIC,
    UNSURE,
    INTACT,
    SURE
  }

  private enum Harm {
    NONE,
    FLIPPED,
    CUT,
    DELETED
  }

  private enum Interruption {
    KILL,
    POWER_CUT,
    FAILED_SYNC,
    FULL_DISK
  }

  private record Damage(String file, Harm harm, int at) {
    void applyTo(Map<String, byte[]> files) {
      switch (harm) {
        case NONE -> {}
        case FLIPPED -> files.compute(file, (_, bytes) -> bytes.clone())[at] ^= 1;
        case CUT -> files.put(file, Arrays.copyOf(files.get(file), at));
        case DELETED -> files.remove(file);
      }
    }
  }

  private record Verdict(Trust trust, long lastIndex, boolean isInNextEra) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("storage.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLossIsSeenAndMoreDamageEarnsNoMoreTrust(long seed) {
    var folder = new Folder(seed);
    for (List<Damage> pair : folder.pairs()) {
      List<Verdict> both = folder.with(pair).judge();
      List<Verdict> first = folder.with(pair.subList(0, 1)).judge();
      for (int i = 0; i < GROUPS.size(); i++) {
        Trust most =
            both.get(i).lastIndex() < folder.acknowledged.get(i)
                ? Trust.AMNESIC
                : first.get(i).trust();
        assertThat(both.get(i).trust()).as("group %d after %s", i, pair).isLessThanOrEqualTo(most);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStartThatIsCutShortChangesNoVerdict(long seed) {
    var folder = new Folder(seed);
    List<List<Damage>> pairs = folder.pairs();
    List<List<Damage>> cases = new ArrayList<>(List.of(List.of()));
    folder
        .rig
        .random
        .ints(PAIRS_TO_INTERRUPT, 0, pairs.size())
        .forEach(i -> cases.add(pairs.get(i)));
    var cut = new Damage(folder.newest, Harm.CUT, folder.endOffset - 1);
    cases.add(List.of(cut));
    cases.add(List.of(cut, new Damage(SyncedMark.NAME, Harm.DELETED, 0)));
    for (List<Damage> damage : cases) {
      List<Verdict> unbroken = folder.with(damage).judge();
      // The machine's own fault costs the witness, whether or not a start has read that.
      var withoutWitness = List.of(folder.reboot().judge(), folder.with(damage).reboot().judge());
      for (Interruption how : Interruption.values()) {
        var expected =
            switch (how) {
              case KILL, FULL_DISK -> List.of(unbroken);
              case POWER_CUT -> withoutWitness;
              case FAILED_SYNC -> List.of(unbroken, withoutWitness.getFirst());
            };
        for (int step = 0; folder.with(damage).interruptStart(how, step); step++) {
          assertThat(expected)
              .as("%s at step %d after %s", how, step, damage)
              .contains(folder.judge());
        }
      }
    }
  }

  /** A folder whose node was killed, or with an odd seed lost power, after its last write. */
  private static final class Folder {
    final Rig rig;
    final List<Long> acknowledged;
    final String newest;
    final int endOffset;
    private final MemoryDisk disk;
    private final Map<String, byte[]> whole;
    private final byte[] witness;

    Folder(long seed) {
      rig = new Rig(seed);
      disk = rig.disk;
      fill(rig.storage);
      acknowledged = GROUPS.stream().map(it -> rig.storage.group(it).lastIndex()).toList();
      if (seed % 2 == 1) {
        disk.cutPower(rig.random);
      }
      whole = disk.copy();
      witness = disk.witness;
      newest = new TreeMap<>(whole).lowerKey("log.");
      endOffset = (int) new Recovery(disk).end().offset();
    }

    /** The last group begins in the last writes, so that it can be lost without a trace. */
    private void fill(Storage storage) {
      var control = new Placement(1, List.of(1), List.of(), 1, List.of());
      var rows = ClusterMap.startingAt(FormatLevel.FLOOR);
      var map = new ClusterMap(7, 1, 0, List.of(), control, List.of(), 0, Roll.EMPTY, rows);
      storage.saveBlob("map", Codec.of(ClusterMap.class).encode(map), () -> {});
      storage.group(new Group(-1, 0));
      storage.group(INCARNATION);
      storage.setIdentity(new Identity(7, 1));
      for (int i = 0; i < 32; i++) {
        GroupLog log = storage.group(GROUPS.get(i < 30 ? i % 3 : 3));
        log.markSure();
        log.append(new Entry(1, 0, new byte[rig.random.nextInt(400)]));
        if (i == 10 || i == 20) {
          log.writeCheckpoint(log.lastIndex(), 1, new byte[0], Rig.image(new byte[50]), _ -> {});
        }
        rig.settle();
      }
    }

    List<List<Damage>> pairs() {
      List<Damage> all = new ArrayList<>();
      whole.forEach((name, bytes) -> {
        int length = name.equals(newest) ? endOffset : bytes.length;
        for (Harm harm : Harm.values()) {
          if (length > 0) {
            all.add(new Damage(name, harm, rig.random.nextInt(length)));
          }
        }
      });
      all.add(new Damage(newest, Harm.FLIPPED, 0));
      all.add(new Damage(newest, Harm.FLIPPED, endOffset - 1));
      return all.stream()
          .flatMap(one ->
              all.stream().filter(it -> !it.file.equals(one.file)).map(it -> List.of(one, it)))
          .toList();
    }

    Folder with(List<Damage> damage) {
      Map<String, byte[]> files = new TreeMap<>(whole);
      damage.forEach(it -> it.applyTo(files));
      disk.restore(files);
      disk.witness = witness;
      return this;
    }

    Folder reboot() {
      disk.cutPower(rig.random);
      return this;
    }

    /** Returns false if the start has fewer steps. */
    boolean interruptStart(Interruption how, int step) {
      long capacityBytes = disk.capacityBytes;
      if (how == Interruption.FAILED_SYNC) {
        disk.goodSyncsLeft = step;
      } else {
        disk.operationsLeft = step;
      }
      if (how == Interruption.FULL_DISK) {
        disk.capacityBytes = disk.usedBytes();
      }
      try {
        start();
        return false;
      } catch (MemoryDisk.Killed | UncheckedIOException _) {
        return true;
      } finally {
        disk.operationsLeft = Long.MAX_VALUE;
        disk.goodSyncsLeft = Long.MAX_VALUE;
        disk.capacityBytes = capacityBytes;
        if (how == Interruption.POWER_CUT) {
          disk.cutPower(rig.random);
        }
      }
    }

    private void start() {
      var found = new Recovery(disk);
      found.loss().ifPresent(_ -> found.beginEra(_ -> NEXT_ERA));
      rig.restart(found, Lineage::note);
      rig.settle();
    }

    List<Verdict> judge() {
      start();
      List<Group> intact = new Lineage(rig.storage).intactGroups();
      return GROUPS.stream().map(group -> judge(group, intact.contains(group))).toList();
    }

    private Verdict judge(Group group, boolean isIntact) {
      if (!rig.storage.holds(group)) {
        return new Verdict(rig.storage.mayLackReplicas() ? Trust.AMNESIC : Trust.UNSURE, 0, false);
      }
      GroupLog log = rig.storage.group(group);
      Trust unsure = isIntact ? Trust.INTACT : log.isAmnesic() ? Trust.AMNESIC : Trust.UNSURE;
      return new Verdict(
          log.sure() ? Trust.SURE : unsure, log.lastIndex(), Arrays.equals(log.state(), NEXT_ERA));
    }
  }
}
