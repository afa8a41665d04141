package meridian.cut;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Graph;

/**
 * Nested dissection: cuts a graph in two, then each side, on all cores. The same graph always gives
 * the same pieces.
 */
public final class Dissection {
  static final int MAX_HUBS = 64;

  /** From this size up, a region's directions are tried side by side. */
  private static final int LARGE = 200_000;

  /** From this size up, a region's two sides are cut side by side. */
  private static final int WORTH_A_THREAD = 4_000;

  /** With no component above this part of a region, a cut by position is balanced enough. */
  private static final int MANY_COMPONENTS = 8;

  private final int leafSize;
  private final IntConsumer placed;

  /**
   * Prepares to cut until no piece is larger than {@code leafSize}.
   *
   * @param placed told, from any thread, of each count of vertices that have found their piece
   */
  public Dissection(int leafSize, IntConsumer placed) {
    this.leafSize = leafSize;
    this.placed = placed;
  }

  /** Cuts the first {@code count} vertices, and ignores the others. */
  public Piece of(Graph graph, int count) {
    Subgraph whole = Subgraph.of(graph, Graph.HUB_DEGREE);
    int[] hubs =
        IntStream.range(0, count)
            .filter(v -> whole.degree(v) >= Graph.HUB_DEGREE)
            .boxed()
            .sorted(Comparator.comparingInt(v -> -whole.degree(v)))
            .limit(MAX_HUBS)
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    Piece all = divide(whole, new Cut(neighboursTogether(whole, count, hubs), hubs, new int[0]));
    return new Piece(all.vertices(), all.children(), count);
  }

  /** All but the hubs, breadth first: a file's own order may scatter neighbours over memory. */
  private static int[] neighboursTogether(Subgraph whole, int count, int[] hubs) {
    int[] hops = new int[whole.size()];
    Arrays.stream(hubs).forEach(hub -> hops[hub] = 1);
    Arrays.fill(hops, count, hops.length, 1);
    int[] order = new int[count - hubs.length];
    for (int v = 0, end = 0; v < hops.length; v++) {
      if (hops[v] == 0) {
        end = whole.flood(v, hops, order, end);
      }
    }
    return order;
  }

  private Piece dissect(Subgraph region) {
    if (region.size() <= leafSize) {
      placed.accept(region.size());
      return new Piece(region.vertices(), List.of(), region.size());
    }
    return divide(region, cut(region));
  }

  private Piece divide(Subgraph region, Cut cut) {
    placed.accept(cut.middle().length);
    Stream<int[]> sides = List.of(cut.left(), cut.right()).stream();
    List<Piece> children =
        (region.size() >= WORTH_A_THREAD ? sides.parallel() : sides)
            .filter(side -> side.length > 0)
            .map(side -> dissect(region.keep(side)))
            .toList();
    return new Piece(region.outside(cut.middle()), children, region.size());
  }

  private Cut cut(Subgraph region) {
    int size = region.size();
    int[] hops = new int[size];
    int[] order = new int[size];
    IntArrayList componentEnds = new IntArrayList();
    int largestStart = 0;
    int largest = 0;
    for (int v = 0, end = 0; v < size; v++) {
      if (hops[v] == 0) {
        int start = end;
        end = region.flood(v, hops, order, start);
        componentEnds.add(end);
        if (end - start > largest) {
          largestStart = start;
          largest = end - start;
        }
      }
    }
    // A few strays are not worth a cell of their own: they go along with a side of the cut.
    if (size - largest > leafSize / 4) {
      return region.hasCoordinates() && largest <= size / MANY_COMPONENTS
          ? betweenNeighbourhoods(region, order, componentEnds)
          : betweenComponents(order, componentEnds);
    }
    return leastCut(region, Directions.of(region, order[largestStart]));
  }

  /**
   * Parts many small components across the middle of their longer side. A cell of scraps from all
   * over the map would have a box as wide as the map, and every search by position would read it.
   */
  private static Cut betweenNeighbourhoods(Subgraph region, int[] order, IntArrayList ends) {
    int[] along = extent(region.x()) >= extent(region.y()) ? region.x() : region.y();
    long[] components = new long[ends.size()];
    Arrays.setAll(components, c -> (long) along[order[ends.get(c) - 1]] << 32 | c);
    Arrays.sort(components);
    IntArrayList left = new IntArrayList();
    IntArrayList right = new IntArrayList();
    for (long component : components) {
      int number = (int) component;
      int start = number == 0 ? 0 : ends.get(number - 1);
      (left.size() < order.length / 2 ? left : right).add(order, start, ends.get(number) - start);
    }
    return new Cut(left.toArray(), new int[0], right.toArray());
  }

  private static int extent(int[] positions) {
    IntSummaryStatistics all = Arrays.stream(positions).summaryStatistics();
    return all.getMax() - all.getMin();
  }

  /** Deals whole components to the smaller side, largest first. */
  private static Cut betweenComponents(int[] order, IntArrayList ends) {
    long[] components = new long[ends.size()];
    Arrays.setAll(
        components, c -> (long) (ends.get(c) - (c == 0 ? 0 : ends.get(c - 1))) << 32 | ends.get(c));
    Arrays.sort(components);
    IntArrayList left = new IntArrayList();
    IntArrayList right = new IntArrayList();
    for (int c = components.length - 1; c >= 0; c--) {
      int length = (int) (components[c] >>> 32);
      (left.size() <= right.size() ? left : right).add(order, (int) components[c] - length, length);
    }
    return new Cut(left.toArray(), new int[0], right.toArray());
  }

  private static Cut leastCut(Subgraph region, List<Supplier<int[]>> directions) {
    if (region.size() >= LARGE) {
      return directions.parallelStream()
          .map(direction -> new Flow(region, direction.get()).cut(Double.MAX_VALUE).orElseThrow())
          .min(Comparator.comparingDouble(Cut::cost))
          .orElseThrow();
    }
    Optional<Cut> best = Optional.empty();
    for (Supplier<int[]> direction : directions) {
      double toBeat = best.map(Cut::cost).orElse(Double.MAX_VALUE);
      Optional<Cut> next = new Flow(region, direction.get()).cut(toBeat);
      if (next.isPresent() && next.get().cost() < toBeat) {
        best = next;
      }
    }
    return best.orElseThrow();
  }
}
