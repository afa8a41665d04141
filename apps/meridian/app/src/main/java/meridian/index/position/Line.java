package meridian.index.position;

import java.util.Arrays;
import meridian.graph.Earth;
import meridian.index.Homes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Places;
import org.jspecify.annotations.Nullable;

/** The position of each node of a route's path, in millionths of a degree. */
public record Line(int[] longitudes, int[] latitudes) {
  /** An end that lies along a segment takes the place of the node beyond it. */
  public static Line of(Tables tables, Route route, @Nullable Snap from, Snap to) {
    long[] vertices = route.vertices();
    var line = new Line(new int[vertices.length], new int[vertices.length]);
    if (tables.mayWait()) {
      // A path through other regions would otherwise fetch their cells one after another.
      tables.prefetch(
          Places.class,
          Arrays.stream(vertices).map(Names::home).map(Names::key).distinct().toArray());
    }
    var homes = new Homes(tables);
    for (int i = 0; i < vertices.length; i++) {
      line.longitudes[i] = homes.longitude(vertices[i]);
      line.latitudes[i] = homes.latitude(vertices[i]);
    }
    line.move(0, from);
    line.move(vertices.length - 1, to);
    return line;
  }

  private void move(int point, @Nullable Snap end) {
    if (end != null && !end.isNode()) {
      longitudes[point] = end.at().longitude();
      latitudes[point] = end.at().latitude();
    }
  }

  public int size() {
    return longitudes.length;
  }

  /** From one of its points to the next. */
  public double metresAfter(int point) {
    return Earth.metres(
        longitudes[point], latitudes[point], longitudes[point + 1], latitudes[point + 1]);
  }

  public double metres() {
    double metres = 0;
    for (int point = 0; point < size() - 1; point++) {
      metres += metresAfter(point);
    }
    return metres;
  }
}
