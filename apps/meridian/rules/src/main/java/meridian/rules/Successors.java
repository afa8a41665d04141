package meridian.rules;

import java.util.Arrays;

/**
 * The names that the ends of a cell's edges have in the next map.
 *
 * @param vertices their names here, ascending
 * @param firsts for each, the first of the vertices that stand for it there, which share a cell
 * @param counts how many follow one another from there
 */
public record Successors(long map, long[] vertices, long[] firsts, int[] counts) {
  /** Negative if the next map has no use for the vertex. */
  int indexOf(long vertex) {
    return Arrays.binarySearch(vertices, vertex);
  }
}
