package meridian.cut;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** Ways to line up a region's vertices, so that those at opposite ends are far apart. */
final class Directions {
  private Directions() {}

  /**
   * Compass directions or, without coordinates, the lines between four remote vertices.
   *
   * @param inside a vertex of the region's largest component
   */
  static List<Supplier<int[]>> of(Subgraph region, int inside) {
    int size = region.size();
    if (region.hasCoordinates()) {
      int[] x = region.x();
      int[] y = region.y();
      return List.of(() -> x, () -> y, line(size, v -> x[v] + y[v]), line(size, v -> x[v] - y[v]));
    }
    int[] start = hops(region, inside);
    int[] a = hops(region, greatest(size, v -> start[v]));
    int[] b = hops(region, greatest(size, v -> a[v]));
    int[] c = hops(region, greatest(size, v -> Math.min(a[v], b[v])));
    int[] d = hops(region, greatest(size, v -> c[v] + Math.min(a[v], b[v])));
    return List.of(
        line(size, v -> a[v] - b[v]),
        line(size, v -> c[v] - d[v]),
        line(size, v -> a[v] - b[v] + c[v] - d[v]),
        line(size, v -> a[v] - b[v] - c[v] + d[v]));
  }

  private static Supplier<int[]> line(int size, IntUnaryOperator position) {
    return () -> {
      int[] positions = new int[size];
      Arrays.setAll(positions, position);
      return positions;
    };
  }

  private static int[] hops(Subgraph region, int from) {
    int[] hops = new int[region.size()];
    region.flood(from, hops, new int[region.size()], 0);
    return hops;
  }

  private static int greatest(int size, IntUnaryOperator value) {
    int best = 0;
    int most = Integer.MIN_VALUE;
    for (int v = 0; v < size; v++) {
      int next = value.applyAsInt(v);
      if (next > most) {
        most = next;
        best = v;
      }
    }
    return best;
  }
}
