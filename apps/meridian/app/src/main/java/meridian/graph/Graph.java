package meridian.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A directed graph as arrays, which nobody changes once it is built. Vertices are numbered from 0
 * in the order of their ids. The edges of vertex v are {@code firstEdge[v]} up to {@code
 * firstEdge[v + 1]}, sorted by head, with no parallel edges and no self-loops.
 *
 * @param ids each vertex's id in the input file, ascending
 * @param heads each edge's target, as a vertex number
 * @param weights each edge's weight, from 0 to 2^31-1
 * @param split what a car may drive, if this is the nodes and segments of a map
 * @param streets the ways of such a map
 */
public record Graph(
    long[] ids,
    int[] firstEdge,
    int[] heads,
    int[] weights,
    @Nullable Coordinates coordinates,
    @Nullable SplitMap split,
    @Nullable StreetMap streets) {

  /** The most vertices, and the most edges, that a graph may have. */
  public static final int MAX_SIZE = 2_000_000_000;

  /** A vertex with this many neighbours joins places that are far apart, and is cut first. */
  public static final int HUB_DEGREE = 200;

  /** Each vertex's position, in millionths of a degree. */
  public record Coordinates(int[] longitudes, int[] latitudes) {}

  public Graph(
      long[] ids, int[] firstEdge, int[] heads, int[] weights, @Nullable Coordinates coordinates) {
    this(ids, firstEdge, heads, weights, coordinates, null, null);
  }

  /** A count of vertices or the like, which is refused if it is beyond {@link #MAX_SIZE}. */
  public static int checkedSize(long count) {
    if (count > MAX_SIZE) {
      throw new BadInputException(
          "the graph is too large: it has over %,d vertices or ways".formatted(MAX_SIZE));
    }
    return (int) count;
  }

  /** Refuses a graph that cannot fit the heap. */
  static void requireHeap(int vertices, long edges) {
    long bytes = 24L * vertices + 10 * edges;
    long most = Runtime.getRuntime().maxMemory();
    if (bytes > most || edges > MAX_SIZE) {
      throw new BadInputException(
          "this command holds the whole graph, which needs over %d MiB of memory, and it has %d"
              .formatted(bytes >> 20, most >> 20));
    }
  }

  public boolean isMap() {
    return split != null;
  }

  public int vertexCount() {
    return ids.length;
  }

  public int edgeCount() {
    return heads.length;
  }

  public int degree(int vertex) {
    return firstEdge[vertex + 1] - firstEdge[vertex];
  }

  /** The number of the vertex with this id, or -1. */
  public int vertexOf(long id) {
    if (ids.length == 0 || id < ids[0]) {
      return -1;
    }
    long offset = id - ids[0];
    if (offset < ids.length && ids[(int) offset] == id) {
      return (int) offset;
    }
    return Math.max(-1, Arrays.binarySearch(ids, id));
  }

  /** The number of the edge between two vertices, or -1. */
  public int edge(int tail, int head) {
    return Math.max(-1, Arrays.binarySearch(heads, firstEdge[tail], firstEdge[tail + 1], head));
  }

  /** The vertex that an edge leaves, found by binary search. */
  public int tail(int edge) {
    int low = 0;
    int high = ids.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstEdge[middle] <= edge) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  public Graph withCoordinates(@Nullable Coordinates positions) {
    return new Graph(ids, firstEdge, heads, weights, positions, split, streets);
  }

  public Graph withSplit(SplitMap drivable) {
    return new Graph(ids, firstEdge, heads, weights, coordinates, drivable, streets);
  }

  public Graph withStreets(StreetMap ways) {
    return new Graph(ids, firstEdge, heads, weights, coordinates, split, ways);
  }
}
