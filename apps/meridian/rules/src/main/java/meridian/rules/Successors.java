package meridian.rules;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The names that the ends of a cell's edges have in the next map.
 *
 * @param vertices their names here, ascending
 * @param firsts for each, the first of the vertices that stand for it there, which share a cell
 * @param counts how many follow one another from there; empty if the next map is this one's graph
 *     read back, where it is always one
 */
public record Successors(long map, long[] vertices, long[] firsts, int[] counts) {
  /** Whether added edges go on too. A new file, in contrast, says which edges there are. */
  public boolean isSameGraph() {
    return counts.length == 0;
  }

  /** The names that a vertex has in the next map, if it has any. */
  public long[] of(long vertex) {
    int index = Arrays.binarySearch(vertices, vertex);
    return index < 0
        ? new long[0]
        : LongStream.range(firsts[index], firsts[index] + (isSameGraph() ? 1 : counts[index]))
            .toArray();
  }
}
