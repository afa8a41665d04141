package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.rules.Shape;
import meridian.rules.Weights;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cube has cuts of hundreds of vertices, which roads have only at 100 million edges. */
class WideCellsTest {
  private static final int SIDE = 18;
  private static final int WIDEST = 480;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Interpreter space = new Interpreter();
  private final List<TrafficRow> undoing = new ArrayList<>();

  /** Weights below 3 make many ties. */
  @ParameterizedTest
  @ValueSource(ints = {3, 1000})
  void answersAreExactAfterFewChangesOrManyAndEveryArcComesBack(int bound) {
    Graph graph = cube(bound);
    var depots = new Origin("depots", new long[] {1, 2000, 5000}, OptionalLong.empty());
    space.load(graph, List.of(depots), new CellTree.Sizes(64, 3, WIDEST));
    assertThat(space.rows())
        .noneMatch(row -> row instanceof Shape shape && shape.open())
        .anyMatch(row ->
            row instanceof Shape shape
                && shape.own() > 128
                && shape.arcs().start()[shape.own()] > WIDEST * WIDEST / 2);
    List<long[]> loaded = arcs();
    var reference = new Reference(graph);

    for (int count : new int[] {1, 3, 10, 10, 30, 3000, 5}) {
      IntSupplier weight = () -> random.nextInt(5) == 0 ? TrafficRow.CLOSED : random.nextInt(bound);
      check(reference, depots, traffic(graph, count, weight));
    }
    check(reference, depots, traffic(graph, 300, () -> 1 << 29));
    for (int end = undoing.size(); end > 0; end /= 2) {
      check(reference, depots, undoing.subList(end / 2, end));
    }
    assertThat(arcs().toArray()).isEqualTo(loaded.toArray());

    check(reference, depots, List.of(new TrafficRow(1, graph.vertexCount(), 1)));
    check(reference, depots, traffic(graph, 5, () -> 0));
  }

  private Graph cube(int bound) {
    int size = SIDE * SIDE * SIDE;
    var edges = new EdgeList(6 * size);
    for (int v = 0; v < size; v++) {
      for (int step = 1; step < size; step *= SIDE) {
        if (v / step % SIDE < SIDE - 1) {
          edges.add(v, v + step, random.nextInt(bound));
          if (random.nextInt(10) > 0) {
            edges.add(v + step, v, random.nextInt(bound));
          }
        }
      }
    }
    int[] x = IntStream.range(0, size).map(v -> v % SIDE).toArray();
    int[] y = IntStream.range(0, size).map(v -> v / SIDE % SIDE).toArray();
    return edges.toGraph(size).withCoordinates(new Graph.Coordinates(x, y));
  }

  private List<TrafficRow> traffic(Graph graph, int count, IntSupplier weight) {
    List<TrafficRow> rows = new ArrayList<>();
    for (int edge : random.ints(count, 0, graph.edgeCount()).toArray()) {
      long from = graph.ids()[graph.tail(edge)];
      long to = graph.ids()[graph.heads()[edge]];
      rows.add(new TrafficRow(from, to, weight.getAsInt()));
      undoing.add(new TrafficRow(from, to, TrafficRow.RESET));
    }
    return rows;
  }

  private void check(Reference reference, Origin origin, List<TrafficRow> rows) {
    rows.forEach(reference::apply);
    var index = new RoadIndex(space);
    index.traffic(rows).tuples().forEach(space::write);
    space.runInStages();
    long[] ids = random.longs(20, 1, SIDE * SIDE * SIDE).toArray();
    Map<Long, Long> times = reference.times(Long.MAX_VALUE, ids[0]);
    Map<Long, Long> nearest = reference.times(Long.MAX_VALUE, origin.vertices());
    for (long to : ids) {
      reference.check(index.route(ids[0], to, true), Arrays.copyOf(ids, 1), to, times);
      reference.check(index.route(origin.name(), to, true), origin.vertices(), to, nearest);
    }
  }

  private List<long[]> arcs() {
    return space.rows().stream()
        .flatMap(row -> row instanceof Weights w ? Stream.of(w.up(), w.down()) : Stream.empty())
        .map(times -> IntStream.range(0, times.size()).mapToLong(times::get).toArray())
        .toList();
  }
}
