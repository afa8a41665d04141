package meridian.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that traffic has made of one edge. The list of traffic, a release's hand-over and its
 * leftovers all read edges through this.
 *
 * @param loaded -1 for an edge that was not loaded
 * @param live its weight apart from any closure, or -1
 * @param stated whether traffic has set the live weight, where the number alone does not show it
 */
public record EdgeState(long from, long to, int loaded, int live, boolean stated, boolean closed) {
  /** The edges of a cell that traffic has touched and not reset. */
  public static List<EdgeState> touched(Shape shape, Weights weights) {
    List<EdgeState> all = new ArrayList<>();
    var closures = new Closures(weights.allClosures());
    Shape.Edges edges = shape.edges();
    for (int low = 0; low < shape.real(); low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        int weight = weights.edges()[slot];
        int loaded = edges.loaded()[slot];
        boolean stated = Stated.has(weights.stated(), slot);
        if (weight != loaded || stated || weight < 0) {
          long from = shape.tail(low, slot);
          long to = shape.tail(low, slot ^ 1);
          all.add(closures.over(from, to, loaded, weight, stated));
        }
      }
    }
    for (Closure closure : weights.allClosures()) {
      // A closed added edge loses its slot when the edge in the other direction is reset.
      if (shape.slot(closure.from(), closure.to()) < 0) {
        all.add(closures.over(closure.from(), closure.to(), -1, -1, false));
      }
    }
    all.removeIf(edge -> !edge.closed && !edge.hasLiveWeight());
    return all;
  }

  /** The same, and those of which the cell still knows when they were last measured. */
  public static List<EdgeState> withObserved(
      Shape shape, Weights weights, @Nullable Annotations notes) {
    List<EdgeState> all = touched(shape, weights);
    if (notes != null) {
      var listed = new BitSet();
      all.stream()
          .mapToInt(it -> shape.slot(it.from, it.to))
          .filter(it -> it >= 0)
          .forEach(listed::set);
      shape.forEachEdge((slot, from, to) -> {
        if (!listed.get(slot) && notes.stamp(slot).observedMillis() != 0) {
          int loaded = shape.loaded(from, to);
          all.add(new EdgeState(from, to, loaded, loaded, false, false));
        }
      });
    }
    return all;
  }

  /** Any edge of a cell. */
  public static EdgeState of(Shape shape, Weights weights, long from, long to) {
    EdgeState open = ofOpen(shape, weights, from, to);
    return open.live >= 0
        ? open
        : new Closures(weights.allClosures()).over(from, to, open.loaded, open.live, open.stated);
  }

  /**
   * For each slot, what routes use: a weight, {@code CLOSED}, or {@code RESET} for the map's own.
   */
  public static int[] bySlot(Shape shape, Weights weights) {
    int[] edges = weights.edges();
    int[] loaded = shape.edges().loaded();
    int[] states = new int[edges.length];
    Arrays.setAll(
        states,
        slot ->
            edges[slot] != loaded[slot] || Stated.has(weights.stated(), slot)
                ? edges[slot]
                : Edit.Traffic.RESET);
    return states;
  }

  /** An edge of a cell that routes may use. */
  public static EdgeState ofOpen(Shape shape, Weights weights, long from, long to) {
    return ofOpen(shape, weights, from, to, shape.slot(from, to));
  }

  /** The same, for a caller that has found its slot. */
  public static EdgeState ofOpen(Shape shape, Weights weights, long from, long to, int slot) {
    int loaded = shape.edges().loaded()[slot];
    return new EdgeState(
        from, to, loaded, weights.edges()[slot], Stated.has(weights.stated(), slot), false);
  }

  /** Whether traffic, and not the map, says what it weighs when it has no closure. */
  public boolean hasLiveWeight() {
    return stated || live != loaded;
  }

  /** What routes use; -1 if they may not. */
  public int weight() {
    return closed ? -1 : live;
  }

  /** The feed's row that gives it a live weight of -1. */
  public int stop() {
    return isShut() ? Edit.Traffic.SHUT : Edit.Traffic.CLOSED;
  }

  /** Up to 0.2.0 a closure was only a weight of -1, with nothing beneath. */
  boolean isShut() {
    return live < 0 && loaded >= 0 && !stated;
  }
}
