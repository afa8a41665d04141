package meridian.rules;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A cell's closures during one task. They lie over the edges' live weights. */
final class Closures {
  private record Ends(long from, long to) {}

  private final Map<Ends, Closure> byEnds = new LinkedHashMap<>();
  private boolean changed;

  Closures(List<Closure> stored) {
    stored.forEach(closure -> byEnds.put(new Ends(closure.from(), closure.to()), closure));
  }

  /** Closes an edge that now has this weight. */
  void close(long from, long to, int weight) {
    changed |= byEnds.putIfAbsent(new Ends(from, to), new Closure(from, to, weight)) == null;
  }

  /** Puts a weight beneath an edge's closure, or returns false if it has none. */
  boolean cover(long from, long to, int weight) {
    boolean closed =
        !byEnds.isEmpty()
            && byEnds.replace(new Ends(from, to), new Closure(from, to, weight)) != null;
    changed |= closed;
    return closed;
  }

  void lift(long from, long to) {
    changed |= !byEnds.isEmpty() && byEnds.remove(new Ends(from, to)) != null;
  }

  /** The state of an edge that routes now see with this weight. */
  EdgeState over(long from, long to, int loaded, int weight, boolean stated) {
    Closure closure = byEnds.isEmpty() ? null : byEnds.get(new Ends(from, to));
    int live = closure == null ? weight : closure.beneath();
    return new EdgeState(from, to, loaded, live, stated, closure != null);
  }

  boolean changed() {
    return changed;
  }

  List<Closure> toList() {
    return List.copyOf(byEnds.values());
  }
}
