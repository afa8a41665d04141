package meridian.index.traffic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.OldPhases;

/**
 * To which copy of its second node an added segment brings each car: the {@link Copy#ENTRY}, or
 * else the first.
 *
 * <p>A map that 0.4.0 loaded may have several entries at a node. Its labels hold a phase for each
 * of five levels of networks, and a car takes the freest entry that is no freer than itself. Rows
 * must name the same edges as they did then, so that they close or reset what that release added.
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
        .forEach(area -> sharedLevels.set((int) (Copy.number(area) % OldPhases.LEVELS)));
  }

  /** Empty if the car with this label may not take the segment. The first copy always may. */
  OptionalInt of(long car) {
    if (!Copy.isStart(car)
        && Copy.has(car, Copy.BARRIER | Copy.FROM_ZONE | Copy.PARTWAY | Copy.AREA)) {
      return OptionalInt.empty();
    }
    return entries()
        .filter(entry -> isNoFreer(OldPhases.of(to[entry]), OldPhases.of(car)))
        .boxed()
        .min(Comparator.comparingInt(entry -> OldPhases.of(to[entry])))
        .map(OptionalInt::of)
        .orElse(OptionalInt.empty());
  }

  private IntStream entries() {
    int[] flagged =
        IntStream.range(0, to.length).filter(i -> Copy.has(to[i], Copy.ENTRY)).toArray();
    return flagged.length == 0 ? IntStream.of(0) : IntStream.of(flagged);
  }

  private boolean isNoFreer(int entry, int car) {
    return sharedLevels.stream()
        .allMatch(level ->
            OldPhases.at(entry, level) == 0
                || OldPhases.at(entry, level) >= OldPhases.at(car, level));
  }
}
