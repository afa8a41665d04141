package meridian.index.traffic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Phase;

/**
 * To which copy of its second node an added segment brings each car. The segment is an open road,
 * so the car keeps its {@link Phase} at each network whose area holds both nodes. At the others
 * around the second node, it is leaving.
 */
final class Entries {
  private final long[] to;
  private final BitSet sharedLevels = new BitSet();

  /** The nodes are given as the labels of their copies, or else of their own vertices. */
  Entries(long[] from, long[] to) {
    this.to = to;
    sharedLevels.set(0);
    Arrays.stream(from)
        .filter(
            label -> Copy.has(label, Copy.AREA) && Arrays.stream(to).anyMatch(it -> it == label))
        .forEach(area -> sharedLevels.set(Copy.level(area)));
  }

  /** Empty if the car with this label may not take the segment. The first copy always may. */
  OptionalInt of(long car) {
    if (!Copy.isStart(car)
        && Copy.has(car, Copy.BARRIER | Copy.UNFINISHED | Copy.PARTWAY | Copy.AREA)) {
      return OptionalInt.empty();
    }
    return entries()
        .filter(entry -> isNoFreer(Copy.phases(to[entry]), Copy.phases(car)))
        .boxed()
        .min(Comparator.comparingInt(entry -> Copy.phases(to[entry])))
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  /** Most nodes of the main network have no flag, and are entered where their trips begin. */
  private IntStream entries() {
    int[] flagged =
        IntStream.range(0, to.length).filter(i -> Copy.has(to[i], Copy.ENTRY)).toArray();
    return flagged.length == 0 ? IntStream.of(0) : IntStream.of(flagged);
  }

  private boolean isNoFreer(int entry, int car) {
    return sharedLevels.stream()
        .filter(level -> Phase.at(level, entry) != Phase.NONE)
        .allMatch(level -> Phase.at(level, entry).compareTo(Phase.at(level, car)) >= 0);
  }
}
