package meridian.transit.street;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import meridian.index.position.Located;

/** Finds the groups of public paths that no public path leaves, such as those of a gated park. */
final class Enclosures {
  /** A group with more nodes counts as part of the open network. */
  private static final int MOST_NODES = 5_000;

  private static final int OPEN = 0;

  private final Function<Located, List<Located>> publicNeighbours;
  private final LongIntHashMap groups = new LongIntHashMap();
  private int count;

  Enclosures(Function<Located, List<Located>> publicNeighbours) {
    this.publicNeighbours = publicNeighbours;
  }

  /** Whether no public way joins two nodes, however long. */
  boolean separate(Located one, Located other) {
    return groupOf(one) != groupOf(other);
  }

  private int groupOf(Located start) {
    var seen = LongHashSet.from(start.id());
    var queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()
        && !groups.containsKey(queue.element().id())
        && seen.size() <= MOST_NODES) {
      for (Located next : publicNeighbours.apply(queue.remove())) {
        if (seen.add(next.id())) queue.add(next);
      }
    }
    int group = queue.isEmpty() ? ++count : groups.getOrDefault(queue.element().id(), OPEN);
    for (var node : seen) {
      groups.put(node.value, group);
    }
    return group;
  }
}
