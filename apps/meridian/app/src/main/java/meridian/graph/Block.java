package meridian.graph;

/**
 * Some vertices that lie close together, and the edges that leave them. The edges of the i-th are
 * {@code firstEdge[i]} up to {@code firstEdge[i + 1]}, with no parallel edges and no self-loops.
 *
 * @param first the number of its first vertex; the others follow
 * @param x longitudes or, in a graph without coordinates, estimates in no particular unit
 * @param heads as numbers in the whole graph
 */
public record Block(
    int first, long[] ids, int[] x, int[] y, int[] firstEdge, int[] heads, int[] weights) {
  public int size() {
    return ids.length;
  }

  public boolean has(int vertex) {
    return vertex >= first && vertex - first < ids.length;
  }

  /** The edge from one of its vertices to any other, or -1. */
  public int edge(int tail, int head) {
    for (int edge = firstEdge[tail - first]; edge < firstEdge[tail - first + 1]; edge++) {
      if (heads[edge] == head) {
        return edge;
      }
    }
    return -1;
  }
}
