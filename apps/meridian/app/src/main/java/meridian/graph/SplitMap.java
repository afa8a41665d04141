package meridian.graph;

/**
 * A map as a car may drive it. Where the ways on from a node depend on how the car came there, the
 * node has a {@link Copy} for each case, and a segment becomes an edge from each copy that may take
 * it. Such a node's own vertex is only where trips end: free edges lead to it from its copies.
 *
 * @param graph its ids are labels, and do not ascend
 * @param firstVertex each node's own vertex, which its copies follow; last, the count of vertices
 */
public record SplitMap(Graph graph, int[] firstVertex) {
  public int start(int node) {
    return Math.min(firstVertex[node] + 1, firstVertex[node + 1] - 1);
  }

  public int end(int node) {
    return firstVertex[node];
  }

  /** The edge by which a vertex takes the segment to another node, or -1 if it may not. */
  public int edge(int vertex, int node) {
    for (int edge = graph.firstEdge()[vertex]; edge < graph.firstEdge()[vertex + 1]; edge++) {
      if (graph.heads()[edge] >= firstVertex[node] && graph.heads()[edge] < firstVertex[node + 1]) {
        return edge;
      }
    }
    return -1;
  }
}
