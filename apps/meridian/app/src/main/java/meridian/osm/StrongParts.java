package meridian.osm;

import java.util.BitSet;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Links;

/** The sets of vertices that can all reach one another, by Kosaraju's method, outside the heap. */
final class StrongParts {
  private final Column parts;

  /** How many vertices each part has, at the vertex that names it. */
  private final Column sizes;

  private int largest;

  StrongParts(Links links, Links reversed, Columns columns) {
    int count = links.vertexCount();
    Column finished = finishingOrder(links, columns);
    parts = columns.ints(count);
    sizes = columns.ints(count);
    var flood = new Flood(reversed, columns);
    for (int i = count - 1; i >= 0; i--) {
      int root = finished.intAt(i);
      flood.from(root, vertex -> join(vertex, root));
    }
    flood.discard();
    finished.discard();
  }

  private void join(int vertex, int part) {
    parts.setInt(vertex, part);
    sizes.setInt(part, size(part) + 1);
    if (size(part) > size(largest) || (size(part) == size(largest) && part < largest)) {
      largest = part;
    }
  }

  /** The vertices in the order in which a depth-first search is done with them. */
  private static Column finishingOrder(Links links, Columns columns) {
    Column finished = columns.ints(links.vertexCount());
    // Each entry has a vertex in its high half, and the count of its links tried in the low.
    Column path = columns.empty();
    var seen = new BitSet();
    for (int root = 0, done = 0; root < links.vertexCount(); root = seen.nextClearBit(root)) {
      seen.set(root);
      path.putLong(0, (long) root << 32);
      for (int top = 0; top >= 0; ) {
        long entry = path.addToLong(top, 1) - 1;
        int vertex = (int) (entry >>> 32);
        long link = links.first(vertex) + (int) entry;
        if (link == links.first(vertex + 1)) {
          finished.setInt(done++, vertex);
          top--;
          continue;
        }
        int head = links.head(link);
        if (head != Links.LEFT_OUT && !seen.get(head)) {
          seen.set(head);
          path.putLong(++top, (long) head << 32);
        }
      }
    }
    path.discard();
    return finished;
  }

  /** A part is named by one of its vertices. */
  int partOf(int vertex) {
    return parts.intAt(vertex);
  }

  int size(int part) {
    return sizes.intAt(part);
  }

  int largest() {
    return largest;
  }

  void discard() {
    parts.discard();
    sizes.discard();
  }
}
