package meridian.index.search;

import org.jspecify.annotations.Nullable;

/**
 * A path across a leaf, and the few that were found before it. Long routes cross a leaf on the same
 * few roads, so its rows keep these until they change.
 *
 * @param from a position in the leaf's boundary, as is {@code to}
 * @param vertices all but the first
 */
public record Passage(int from, int to, long time, long[] vertices, boolean mayHaveFreeEdge, @Nullable Passage earlier) {
  private static final int MOST_KEPT = 6;

  static @Nullable Passage find(@Nullable Passage latest, int from, int to, long time) {
    Passage each = latest;
    while (each != null && (each.from != from || each.to != to || each.time != time)) {
      each = each.earlier;
    }
    return each;
  }

  /** As many of the latest as leave room for one more. */
  static @Nullable Passage withRoom(@Nullable Passage latest) {
    return first(MOST_KEPT - 1, latest);
  }

  private static @Nullable Passage first(int count, @Nullable Passage one) {
    return one == null || count == 0
        ? null
        : new Passage(one.from, one.to, one.time, one.vertices, one.mayHaveFreeEdge, first(count - 1, one.earlier));
  }
}
