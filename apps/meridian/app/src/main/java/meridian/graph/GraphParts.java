package meridian.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A graph that is read a {@link Block} at a time, so that nobody need hold all of it. Its vertices
 * are numbered from 0, block by block. Any thread may use it.
 */
public interface GraphParts {
  /** Each block's first vertex, and last the count of vertices. No block is empty. */
  int[] starts();

  /** Always gives the same, and may cost a millisecond. */
  Block block(int index);

  boolean hasCoordinates();

  /** The number of the vertex with this id, or -1. */
  int vertexOf(long id);

  /** The id that has this many lesser ones. */
  long idAt(int rank);

  /** What else a map has, if the graph is one. Its nodes have the numbers of these vertices. */
  default @Nullable StoredMap map() {
    return null;
  }

  default int blockCount() {
    return starts().length - 1;
  }

  default int vertexCount() {
    return starts()[blockCount()];
  }

  default int blockOf(int vertex) {
    int found = Arrays.binarySearch(starts(), vertex);
    return found >= 0 ? found : ~found - 1;
  }
}
