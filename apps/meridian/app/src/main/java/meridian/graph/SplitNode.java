package meridian.graph;

import blackboard.api.Packed;

/**
 * One node's part of a {@link SplitMap}. A node's vertices are counted from 0, which is its own.
 * The last four arrays have an entry for each edge that leaves one of them.
 *
 * @param labels of its own vertex, and then of its copies
 * @param tails which of those the edge leaves
 * @param headNodes the node that the edge leads to
 * @param heads which of that node's vertices it leads to
 */
public record SplitNode(
    long[] labels,
    @Packed int[] tails,
    @Packed int[] headNodes,
    @Packed int[] heads,
    @Packed int[] weights) {

  /** A node whose edges are yet to be set. */
  public static SplitNode of(long[] labels, int edges) {
    return new SplitNode(labels, new int[edges], new int[edges], new int[edges], new int[edges]);
  }

  public void setEdge(int edge, int tail, int headNode, int head, int weight) {
    tails[edge] = tail;
    headNodes[edge] = headNode;
    heads[edge] = head;
    weights[edge] = weight;
  }

  public boolean hasEdge(int tail, int headNode, int head) {
    for (int edge = 0; edge < tails.length; edge++) {
      if (tails[edge] == tail && headNodes[edge] == headNode && heads[edge] == head) {
        return true;
      }
    }
    return false;
  }

  /** Whether it says no more than the node's segments do, since no copy is involved. */
  boolean isPlain() {
    for (int head : heads) {
      if (head > 0) {
        return false;
      }
    }
    return labels.length == 1;
  }
}
