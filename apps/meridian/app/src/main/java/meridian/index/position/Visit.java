package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A way between one end of a trip and a vertex near it.
 *
 * @param node the vertex's node
 * @param neighbour the next node towards the end, or {@link #NO_NODE} if the end is this node
 * @param cost the time plus the crossings of zones
 * @param nearer the same way without its farthest edge
 */
record Visit(
    long vertex, long node, long neighbour, long cost, double metres, @Nullable Visit nearer) {
  static final long NO_NODE = -1;

  /** If not, its farthest edge joins two copies of one node. */
  boolean endsSegment() {
    return nearer == null || nearer.node != node;
  }

  /** The nodes beyond this one, out to the far side of the end's own segment. */
  LongArrayList nodesTowardEnd() {
    var nodes = new LongArrayList();
    for (Visit at = this; at != null; at = at.nearer) {
      if (at.endsSegment() && at.neighbour != NO_NODE) {
        nodes.add(at.neighbour);
      }
    }
    return nodes;
  }
}
