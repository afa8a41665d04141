package meridian.index.release;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.rules.Names;

/** Divides a map's cells into batches that are about equally costly to read or rewrite. */
final class CellBatches {
  private CellBatches() {}

  /**
   * The upper cells come last. Only they forward traffic to earlier tiers, which the gates must
   * hold from then on.
   *
   * @param leaves how many leaves fill a batch; a cell counts twice as much with each level
   */
  static List<long[]> of(long[] cells, int leaves) {
    long[] ordered =
        IntStream.rangeClosed(0, Names.MAX_LEVEL)
            .boxed()
            .flatMapToLong(level -> Arrays.stream(cells).filter(cell -> Names.level(cell) == level))
            .toArray();
    List<long[]> batches = new ArrayList<>();
    int first = 0;
    int weight = 0;
    for (int i = 0; i < ordered.length; i++) {
      weight += 1 << Names.level(ordered[i]);
      if (weight >= leaves || i == ordered.length - 1) {
        batches.add(Arrays.copyOfRange(ordered, first, i + 1));
        first = i + 1;
        weight = 0;
      }
    }
    return batches;
  }
}
