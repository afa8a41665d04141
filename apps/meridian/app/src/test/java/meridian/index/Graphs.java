package meridian.index;

import java.util.Random;
import meridian.graph.EdgeList;
import meridian.graph.Graph;

/** Graphs whose cells are wide. Their ids count from 1, and their weights from 100 to 999. */
public final class Graphs {
  private Graphs() {}

  public static Graph grid(int side) {
    var random = new Random(1);
    int count = side * side;
    var edges = new EdgeList(4 * count);
    for (int v = 0; v < count; v++) {
      if ((v + 1) % side != 0) {
        edges.addBothWays(v, v + 1, random.nextInt(100, 1000));
      }
      if (v + side < count) {
        edges.addBothWays(v, v + side, random.nextInt(100, 1000));
      }
    }
    return edges.toGraph(count);
  }

  /** Each vertex has three edges to others at random, so about a quarter are in the open root. */
  public static Graph withoutSmallCuts(int count) {
    var random = new Random(1);
    var edges = new EdgeList(3 * count);
    for (int i = 0; i < 3 * count; i++) {
      edges.add(i / 3, random.nextInt(count), random.nextInt(100, 1000));
    }
    return edges.toGraph(count);
  }
}
