package meridian.index.position;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.Optional;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.Tables;
import meridian.rules.Names;

/**
 * All that a car can reach from a start that has no way to a connected network, or all that leads
 * to a finish that has none from one. Closed roads count as open, so no closure changes it.
 */
final class Scrap {
  private final Tables tables;
  private final boolean forward;
  private final Adjacency adjacency;
  private final LongHashSet vertices = new LongHashSet();

  private Scrap(Tables tables, Snap.End end) {
    this.tables = tables;
    forward = end == Snap.End.START;
    adjacency = new Adjacency(tables, forward);
  }

  /** Empty if a ferry or an added segment joins those vertices to a network after all. */
  static Optional<long[]> around(Tables tables, long[] first, Snap.End end) {
    return new Scrap(tables, end).flood(first);
  }

  private Optional<long[]> flood(long[] first) {
    vertices.addAll(first);
    LongArrayDeque waiting = LongArrayDeque.from(first);
    while (!waiting.isEmpty()) {
      long vertex = waiting.removeFirst();
      if (isConnected(vertex)) {
        return Optional.empty();
      }
      adjacency.forEachStep(
          vertex,
          next -> {
            if (vertices.add(next)) {
              waiting.addLast(next);
            }
          });
    }
    long[] sorted = vertices.toArray();
    Arrays.sort(sorted);
    return Optional.of(sorted);
  }

  /** Where a node has copies, they carry the flags, and its own vertex says nothing. */
  private boolean isConnected(long vertex) {
    long[] labels = tables.places(Names.home(vertex)).ids();
    int index = Names.index(vertex);
    return Copy.isCopy(labels[index])
        ? !Copy.has(labels[index], forward ? Copy.NO_WAY_OUT : Copy.NO_WAY_IN)
        : index + 1 == labels.length || !Copy.isCopy(labels[index + 1]);
  }
}
