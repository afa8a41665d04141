package meridian.graph;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A map outside the heap.
 *
 * @param nodes its nodes and directed segments
 * @param split what a car may drive
 * @param streets null only if the map was read back from a space that has none
 */
public record StoredMap(SpatialGraph nodes, StoredSplit split, @Nullable StoredStreets streets) {
  /** Hands over all that it has beyond its nodes and segments, to be hashed. */
  public void forEachChunk(Consumer<byte[]> out) {
    split.forEachChunk(out);
    if (streets != null) {
      streets.streets().forEachChunk(out);
      streets.ways().forEachChunk(out);
      streets.owners().forEachChunk(4 * nodes.edgeCount(), out);
    }
  }
}
