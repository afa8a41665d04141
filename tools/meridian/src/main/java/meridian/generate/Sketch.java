package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.util.stream.IntStream;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;

/** A graph being drawn on a plane, which ends up on the equator, in the Atlantic. */
final class Sketch {
  private static final int WEST_MICRODEGREES = -35_000_000;

  final EdgeList edges;
  private final IntArrayList longitudes;
  private final IntArrayList latitudes;

  Sketch(int expectedEdges) {
    edges = new EdgeList(expectedEdges + expectedEdges / 16);
    longitudes = new IntArrayList(expectedEdges / 5 * 2);
    latitudes = new IntArrayList(expectedEdges / 5 * 2);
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

  double metres(int one, int other) {
    return Earth.metres(
        longitudes.get(one), latitudes.get(one), longitudes.get(other), latitudes.get(other));
  }

  int millis(int one, int other, double kilometresPerHour) {
    return Earth.millis(metres(one, other), kilometresPerHour);
  }

  void oneWay(int tail, int head, double kilometresPerHour) {
    edges.add(tail, head, millis(tail, head, kilometresPerHour));
  }

  void twoWay(int one, int other, double kilometresPerHour) {
    edges.addBothWays(one, other, millis(one, other, kilometresPerHour));
  }

  /** Renumbers the vertices at random, so that ids say nothing about places. */
  void shuffle(Dice dice) {
    int[] numbers = IntStream.range(0, vertexCount()).toArray();
    dice.shuffle(numbers, numbers.length);
    edges.renumber(v -> numbers[v]);
    for (IntArrayList values : new IntArrayList[] {longitudes, latitudes}) {
      int[] old = values.toArray();
      for (int v = 0; v < old.length; v++) {
        values.set(numbers[v], old[v]);
      }
    }
  }

  Graph toGraph() {
    return edges
        .toGraph(vertexCount())
        .withCoordinates(new Graph.Coordinates(longitudes.toArray(), latitudes.toArray()));
  }
}
