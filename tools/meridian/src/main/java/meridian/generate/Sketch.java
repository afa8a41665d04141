package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntUnaryOperator;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;

/** A graph being drawn on a plane, which ends up north of the equator, from the Atlantic on. */
final class Sketch {
  private static final int WEST_MICRODEGREES = -35_000_000;

  final IntArrayList longitudes;
  final IntArrayList latitudes;

  /** Each edge's tail, head and weight. */
  final IntArrayList edges;

  Sketch(int expectedVertices) {
    longitudes = new IntArrayList(expectedVertices);
    latitudes = new IntArrayList(expectedVertices);
    edges = new IntArrayList(10 * expectedVertices);
  }

  int vertexCount() {
    return longitudes.size();
  }

  int vertex(double eastMetres, double northMetres) {
    longitudes.add(WEST_MICRODEGREES + (int) (eastMetres / Earth.METRES_PER_DEGREE * 1e6));
    latitudes.add((int) (northMetres / Earth.METRES_PER_DEGREE * 1e6));
    return vertexCount() - 1;
  }

  /** A new vertex a few steps from an existing one. */
  int vertexBeside(int other) {
    longitudes.add(longitudes.get(other) + 200);
    latitudes.add(latitudes.get(other) + 200);
    return vertexCount() - 1;
  }

  int millis(int one, int other, double kilometresPerHour) {
    double metres =
        Earth.metres(
            longitudes.get(one), latitudes.get(one), longitudes.get(other), latitudes.get(other));
    return Earth.millis(metres, kilometresPerHour);
  }

  void edge(int tail, int head, int millis) {
    edges.add(tail, head);
    edges.add(millis);
  }

  void bothWays(int one, int other, int millis) {
    edge(one, other, millis);
    edge(other, one, millis);
  }

  void oneWay(int tail, int head, double kilometresPerHour) {
    edge(tail, head, millis(tail, head, kilometresPerHour));
  }

  void twoWay(int one, int other, double kilometresPerHour) {
    bothWays(one, other, millis(one, other, kilometresPerHour));
  }

  void renumber(IntUnaryOperator numbers) {
    for (int i = 0; i < edges.size(); i += 3) {
      edges.set(i, numbers.applyAsInt(edges.get(i)));
      edges.set(i + 1, numbers.applyAsInt(edges.get(i + 1)));
    }
    for (IntArrayList values : new IntArrayList[] {longitudes, latitudes}) {
      int[] old = values.toArray();
      for (int v = 0; v < old.length; v++) {
        values.set(numbers.applyAsInt(v), old[v]);
      }
    }
  }

  Graph toGraph() {
    var list = new EdgeList(edges.size() / 3);
    for (int i = 0; i < edges.size(); i += 3) {
      list.add(edges.get(i), edges.get(i + 1), edges.get(i + 2));
    }
    return list.toGraph(vertexCount())
        .withCoordinates(new Graph.Coordinates(longitudes.toArray(), latitudes.toArray()));
  }
}
