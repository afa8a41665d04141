package meridian.graph;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Numbers vertices block by block, so that neighbours lie close together in every column. The
 * blocks come from halving the plane until they are small enough.
 */
public final class SpatialOrder {
  private final SortedIds sorted;

  /** For each vertex, the rank of its id, and the reverse. */
  private final Column ranks;

  private final Column vertices;
  private final Column ids;
  private final Plane plane;
  private final int[] starts;

  /** The given places go by the ranks of the ids. */
  public SpatialOrder(SortedIds sorted, Plane given, int blockSize, Columns columns) {
    this.sorted = sorted;
    int count = sorted.count();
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
    everyVertex().forEach(v -> vertices.setInt(rank(v), v));
    ids = columns.longs(count);
    everyVertex().forEach(v -> ids.setLong(v, sorted.at(rank(v))));
  }

  public int count() {
    return sorted.count();
  }

  /** A parallel stream. */
  IntStream everyVertex() {
    return IntStream.range(0, count()).parallel();
  }

  /** Each block's first vertex, and last the count of vertices. */
  int[] starts() {
    return starts;
  }

  public Plane plane() {
    return plane;
  }

  public long id(int vertex) {
    return ids.longAt(vertex);
  }

  /** How many vertices have lesser ids. */
  public int rank(int vertex) {
    return ranks.intAt(vertex);
  }

  public int vertexAt(int rank) {
    return vertices.intAt(rank);
  }

  public long idAt(int rank) {
    return sorted.at(rank);
  }

  /** The vertex with this id, or -1. */
  public int vertexOf(long id) {
    int rank = sorted.rankOf(id);
    return rank < 0 ? -1 : vertexAt(rank);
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
}
