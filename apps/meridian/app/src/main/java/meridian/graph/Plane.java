package meridian.graph;

import java.util.stream.IntStream;

/** Two ints for each vertex: its position in millionths of a degree, or an estimate of a place. */
public record Plane(Column x, Column y) {
  public Plane(Columns columns, int count) {
    this(columns.ints(count), columns.ints(count));
  }

  public void set(int vertex, int east, int north) {
    x.setInt(vertex, east);
    y.setInt(vertex, north);
  }

  public double metres(int one, int other) {
    return Earth.metres(x.intAt(one), y.intAt(one), x.intAt(other), y.intAt(other));
  }

  public double bearing(int from, int to) {
    return Earth.bearing(x.intAt(from), y.intAt(from), x.intAt(to), y.intAt(to));
  }

  /** The positions of some vertices, in the heap. */
  Graph.Coordinates of(int[] vertices) {
    return new Graph.Coordinates(
        IntStream.of(vertices).map(x::intAt).toArray(),
        IntStream.of(vertices).map(y::intAt).toArray());
  }

  public void discard() {
    x.discard();
    y.discard();
  }
}
