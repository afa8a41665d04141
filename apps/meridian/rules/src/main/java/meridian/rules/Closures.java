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

  /** Lifts an edge's closure, and returns the weight beneath it; {@code otherwise} without one. */
  int lift(long from, long to, int otherwise) {
    Closure lifted = byEnds.isEmpty() ? null : byEnds.remove(new Ends(from, to));
    changed |= lifted != null;
    return lifted == null ? otherwise : lifted.beneath();
  }

  boolean changed() {
    return changed;
  }

  List<Closure> toList() {
    return List.copyOf(byEnds.values());
  }
}
