package meridian.index;

import meridian.rules.Shape;
import meridian.rules.Weights;

/**
 * Sees the graph's own edges, by the names of their ends. A weight of -1 means closed or absent.
 */
public interface EdgeVisitor {
  void edge(long from, long to, int weight, int loaded);

  /** Shows each edge of one cell that was loaded or is open now. */
  static void visit(Shape shape, Weights weights, EdgeVisitor visitor) {
    Shape.Edges edges = shape.edges();
    for (int low = 0; low < shape.real(); low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        int high = edges.heads()[slot / 2];
        if (high < shape.real() && (weights.edges()[slot] >= 0 || edges.loaded()[slot] >= 0)) {
          visitor.edge(
              shape.vertices()[slot % 2 == 0 ? low : high],
              shape.vertices()[slot % 2 == 0 ? high : low],
              weights.edges()[slot],
              edges.loaded()[slot]);
        }
      }
    }
  }
}
