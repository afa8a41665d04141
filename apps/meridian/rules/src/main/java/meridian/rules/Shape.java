package meridian.rules;

import blackboard.api.Packed;
import java.util.Arrays;

/**
 * All of a cell that traffic on known edges leaves alone.
 *
 * <p>A cell numbers the vertices that it touches locally: first its own, in the order in which it
 * eliminates them, then its boundary, by name. The boundary belongs to cells further up.
 *
 * @param open whether it declined to eliminate, so that lookups must search its edges and its
 *     children's cliques instead; the cells above an open one are open too
 * @param own how many vertices are its own
 * @param real how many vertices are not sources
 * @param vertices the name of each local vertex
 * @param natives the local number of each vertex whose home this is
 * @param lifted vertices from this subtree that a new edge has moved to the boundary, ascending
 * @param reasons for each such edge, the vertex and then the cell that keeps the edge; a cell from
 *     before 0.3.0 has none, and its lifted vertices stay so
 */
public record Shape(
    Site site,
    boolean open,
    int own,
    int real,
    @Packed long[] vertices,
    @Packed int[] natives,
    long[] lifted,
    Children children,
    Edges edges,
    Arcs arcs,
    long[] reasons) {

  /**
   * Where a cell stands in the tree.
   *
   * @param firstCell the least cell of its subtree
   * @param widestBoundary the most boundary vertices for which it still makes a clique
   */
  public record Site(long cell, long parent, long firstCell, int nativeCount, int widestBoundary) {
    public boolean spans(long other) {
      return other >= firstCell && other <= cell;
    }
  }

  /**
   * The boundaries of a cell's children: child c's is {@code vertices[start[c]..start[c + 1])}, as
   * local numbers in the child's order, and its first {@code real[c]} are not sources.
   */
  public record Children(
      long[] cells, boolean[] open, int[] real, int[] start, @Packed int[] vertices) {
    public int indexOf(long cell) {
      return Arrays.binarySearch(cells, cell);
    }

    public int size(int child) {
      return start[child + 1] - start[child];
    }
  }

  /**
   * The graph's own edges here, as pairs listed under the lower local number. Pair p has two slots:
   * 2p leads up and 2p + 1 down. A weight of -1 means closed or absent.
   */
  public record Edges(@Packed int[] start, @Packed int[] heads, @Packed int[] loaded) {
    /** The slot of the edge between two local vertices, or -1. */
    public int slot(int from, int to) {
      int low = Math.min(from, to);
      int pair = Arrays.binarySearch(heads, start[low], start[low + 1], Math.max(from, to));
      return pair < 0 ? -1 : 2 * pair + (from < to ? 0 : 1);
    }
  }

  /**
   * The hierarchy's arcs from each own vertex v to later ones. Their times are at {@code
   * start[v]..start[v + 1]} in {@link Weights}, and their heads ascend from {@code
   * heads[headAt[v]]}.
   *
   * <p>Where v's heads are those of v - 1 without v itself, v is {@code joined} to it. The rows of
   * such a group share one list of heads and line up at their ends, as a dense block.
   *
   * @param below for each local vertex, the first vertex of each group with an arc to it; in an
   *     open cell, which has no arcs, each lower vertex that it shares an edge with
   */
  public record Arcs(
      @Packed int[] start,
      @Packed int[] headAt,
      @Packed int[] heads,
      boolean[] joined,
      @Packed int[] belowStart,
      @Packed int[] below) {
    public int count(int vertex) {
      return start[vertex + 1] - start[vertex];
    }

    /** How far from the end of a group's rows the arc to {@code head} is: 1 for the last. */
    public int fromEnd(int group, int head) {
      int end = headAt[group] + count(group);
      return end - Arrays.binarySearch(heads, headAt[group], end, head);
    }

    /** Where the vertices of a group that are lower than {@code limit} end. */
    public int groupEnd(int group, int limit) {
      int end = group + 1;
      while (end < limit && joined[end]) {
        end++;
      }
      return end;
    }
  }

  public long cell() {
    return site.cell();
  }

  /** Whether a name has this cell as its home, but is no vertex's. */
  boolean lacks(long vertex) {
    return Names.index(vertex) >= natives.length && Names.home(vertex) == cell();
  }

  /** The local number of a native or a boundary vertex, or -1. */
  public int local(long vertex) {
    if (Names.home(vertex) == cell()) {
      return lacks(vertex) ? -1 : natives[Names.index(vertex)];
    }
    return Math.max(-1, Arrays.binarySearch(vertices, own, vertices.length, vertex));
  }

  /** The slot of the edge between two vertices, by their names, or -1. */
  public int slot(long from, long to) {
    int tail = local(from);
    int head = local(to);
    return tail < 0 || head < 0 ? -1 : edges.slot(tail, head);
  }

  /** The name of the vertex that an edge leaves, by its slot and the lower end of its pair. */
  long tail(int low, int slot) {
    return vertices[slot % 2 == 0 ? low : edges.heads()[slot / 2]];
  }

  public interface SlotVisitor {
    void visit(int slot, long from, long to);
  }

  /** Shows each slot, with the names of its edge's ends. */
  public void forEachEdge(SlotVisitor visitor) {
    for (int low = 0; low < real; low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        visitor.visit(slot, tail(low, slot), tail(low, slot ^ 1));
      }
    }
  }

  /** The weight with which an edge was loaded, or -1. */
  public int loaded(long from, long to) {
    int slot = slot(from, to);
    return slot < 0 ? -1 : edges.loaded()[slot];
  }

  /** Where a local vertex stands in a child's boundary, or -1. */
  public int positionIn(int child, int local) {
    int first = children.start()[child];
    int low = first;
    int high = children.start()[child + 1] - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int found = children.vertices()[middle];
      if (found == local) {
        return middle - first;
      }
      if (vertices[found] < vertices[local]) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  int arcCount() {
    return open ? 0 : arcs.start()[own];
  }

  int cliqueSize() {
    return open ? 0 : (vertices.length - own) * (real - own);
  }

  long[] boundary() {
    return Arrays.copyOfRange(vertices, own, vertices.length);
  }
}
