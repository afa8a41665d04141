package meridian.graph;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.StoredGraph.Plane;
import org.jspecify.annotations.Nullable;

/** Any graph as blocks, which come from halving the plane until they are small enough. */
public final class StoredParts implements GraphParts {
  public static final int BLOCK_SIZE = 4096;

  private final StoredGraph.Ids ids;
  private final boolean hasCoordinates;
  private final @Nullable Graph map;

  /** For each vertex, the rank of its id, and the reverse. */
  private final Column ranks;

  private final Column vertices;
  private final Plane plane;
  private final Column firstArc;
  private final Column arcs;
  private final int[] starts;

  private StoredParts(StoredGraph graph, @Nullable Graph map, int blockSize, Columns columns) {
    int count = graph.vertexCount();
    this.map = map;
    ids = graph.ids();
    hasCoordinates = graph.coordinates() != null;
    Plane given = graph.coordinates() == null ? Bearings.of(graph, columns) : graph.coordinates();
    ranks = columns.ints(count);
    plane = new Plane(columns, count);
    everyVertex()
        .forEach(v -> {
          ranks.setInt(v, v);
          plane.set(v, given.x().intAt(v), given.y().intAt(v));
        });
    starts =
        Stream.concat(halve(0, count, blockSize).stream(), Stream.of(count))
            .mapToInt(Integer::intValue)
            .distinct()
            .toArray();
    vertices = columns.ints(count);
    everyVertex().forEach(v -> vertices.setInt(ranks.intAt(v), v));
    firstArc = columns.longs(count + 1L);
    for (int v = 0; v < count; v++) {
      firstArc.setLong(v + 1L, firstArc.longAt(v) + graph.degree(ranks.intAt(v)));
    }
    arcs = columns.longs(graph.edgeCount());
    everyVertex().forEach(v -> copyEdges(graph, v));
  }

  public static GraphParts of(StoredGraph graph, Columns columns) {
    return new StoredParts(graph, null, BLOCK_SIZE, columns);
  }

  public static GraphParts of(Graph graph, int blockSize, Columns columns) {
    return new StoredParts(
        StoredGraph.of(graph, columns), graph.isMap() ? graph : null, blockSize, columns);
  }

  private IntStream everyVertex() {
    return IntStream.range(0, ids.count()).parallel();
  }

  private void copyEdges(StoredGraph graph, int vertex) {
    long from = graph.first(ranks.intAt(vertex));
    for (long to = firstArc.longAt(vertex); to < firstArc.longAt(vertex + 1L); to++, from++) {
      arcs.setLong(to, StoredGraph.arc(vertices.intAt(graph.head(from)), graph.weight(from)));
    }
  }

  /** Orders a range of vertices, and returns where its blocks start. */
  private List<Integer> halve(int from, int to, int blockSize) {
    if (to - from <= blockSize) {
      return List.of(from);
    }
    int middle = (from + to) >>> 1;
    boolean wide = extent(plane.x(), from, to) >= extent(plane.y(), from, to);
    select(wide ? plane.x() : plane.y(), from, to - 1, middle);
    return List.of(new int[] {from, middle}, new int[] {middle, to}).parallelStream()
        .flatMap(half -> halve(half[0], half[1], blockSize).stream())
        .toList();
  }

  private static long extent(Column axis, int from, int to) {
    var range = IntStream.range(from, to).map(axis::intAt).summaryStatistics();
    return (long) range.getMax() - range.getMin();
  }

  /** Hoare's selection: moves lesser vertices before {@code middle}, and greater ones after. */
  private void select(Column axis, int low, int high, int middle) {
    while (low < high) {
      int pivot = axis.intAt(low + Math.floorMod(0x9E3779B9 * (low + high), high - low + 1));
      int up = low;
      int down = high;
      while (up <= down) {
        while (axis.intAt(up) < pivot) {
          up++;
        }
        while (axis.intAt(down) > pivot) {
          down--;
        }
        if (up <= down) {
          swap(ranks, up, down);
          swap(plane.x(), up, down);
          swap(plane.y(), up++, down--);
        }
      }
      low = down < middle ? up : low;
      high = middle < up ? down : high;
    }
  }

  private static void swap(Column column, int one, int other) {
    int held = column.intAt(one);
    column.setInt(one, column.intAt(other));
    column.setInt(other, held);
  }

  @Override
  public int[] starts() {
    return starts;
  }

  @Override
  public Block block(int index) {
    int first = starts[index];
    int size = starts[index + 1] - first;
    long base = firstArc.longAt(first);
    int[] firstEdge = new int[size + 1];
    Arrays.setAll(firstEdge, i -> Math.toIntExact(firstArc.longAt((long) first + i) - base));
    long[] own = arcs.longs(base, firstEdge[size]);
    int[] heads = new int[own.length];
    int[] weights = new int[own.length];
    for (int e = 0; e < own.length; e++) {
      heads[e] = (int) (own[e] >>> 32);
      weights[e] = (int) own[e];
    }
    long[] blockIds = new long[size];
    Arrays.setAll(blockIds, i -> ids.at(ranks.intAt((long) first + i)));
    int[] x = plane.x().ints(first, size);
    return new Block(first, blockIds, x, plane.y().ints(first, size), firstEdge, heads, weights);
  }

  @Override
  public boolean hasCoordinates() {
    return hasCoordinates;
  }

  @Override
  public int vertexOf(long id) {
    int rank = ids.rankOf(id);
    return rank < 0 ? -1 : vertices.intAt(rank);
  }

  @Override
  public long idAt(int rank) {
    return ids.at(rank);
  }

  @Override
  public @Nullable Graph map() {
    return map;
  }
}
