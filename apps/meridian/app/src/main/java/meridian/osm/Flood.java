package meridian.osm;

import java.util.BitSet;
import java.util.function.IntConsumer;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Links;

/** Finds what can be reached in a graph, with one bit of the heap for each vertex. */
final class Flood {
  private final Links links;
  private final BitSet seen = new BitSet();
  private final Column waiting;

  Flood(Links links, Columns columns) {
    this.links = links;
    waiting = columns.empty();
  }

  /** All that can be reached from some vertices. */
  static BitSet reach(Links links, BitSet starts, Columns columns) {
    var flood = new Flood(links, columns);
    // Nearly all vertices are starts, and are thus visited in their order.
    flood.seen.or(starts);
    starts.stream().forEach(start -> flood.spread(start, _ -> {}));
    flood.discard();
    return flood.seen;
  }

  /** Visits what can be reached from a vertex by way of none that was visited before. */
  void from(int start, IntConsumer visit) {
    if (!seen.get(start)) {
      seen.set(start);
      spread(start, visit);
    }
  }

  private void spread(int start, IntConsumer visit) {
    waiting.putInt(0, start);
    for (int count = 1; count > 0; ) {
      int vertex = waiting.intAt(--count);
      visit.accept(vertex);
      for (long link = links.first(vertex), end = links.first(vertex + 1); link < end; link++) {
        int head = links.head(link);
        if (head != Links.LEFT_OUT && !seen.get(head)) {
          seen.set(head);
          waiting.putInt(count++, head);
        }
      }
    }
  }

  void discard() {
    waiting.discard();
  }
}
