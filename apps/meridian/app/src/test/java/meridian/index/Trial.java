package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.traffic.ChangePage;

/** A small awkward graph from a seed, changes to it, and checks of every kind of answer. */
final class Trial {
  private static final List<String> ORIGIN_NAMES = List.of("a", "b", "c");

  final SplittableRandom random;
  final Graph graph;
  final CellTree.Sizes sizes;
  final Map<String, Origin> origins = new TreeMap<>();
  private final Reference reference;
  private final int weightKind;
  private final double newEdgeShare;
  private final List<TrafficRow> earlier = new ArrayList<>();

  Trial(long seed) {
    random = new SplittableRandom(seed);
    weightKind = random.nextInt(5);
    newEdgeShare = random.nextInt(3) * 0.15;
    graph = drawGraph(1 + random.nextInt(random.nextBoolean() ? 20 : 150));
    sizes =
        new CellTree.Sizes(
            2 + random.nextInt(12),
            2 + random.nextInt(3),
            random.nextBoolean() ? 1000 : random.nextInt(16));
    reference = new Reference(graph);
    origins.put("a", drawOrigin("a"));
    origins.put("b", drawOrigin("b"));
  }

  private Graph drawGraph(int size) {
    EdgeList edges = new EdgeList(4 * size);
    int width = 1 + random.nextInt(12);
    double density = 0.3 + random.nextDouble() * 0.7;
    double farShare = random.nextInt(4) * 0.05;
    for (int v = 0; v < size; v++) {
      for (int other : new int[] {v + 1, v + width, v - 1, v - width}) {
        if (other >= 0 && other < size && random.nextDouble() < density) {
          edges.add(v, other, drawWeight());
        }
      }
      if (random.nextDouble() < farShare) {
        edges.add(v, random.nextBoolean() ? 0 : random.nextInt(size), drawWeight());
      }
    }
    long[] ids =
        random.nextBoolean()
            ? LongStream.range(0, size).toArray()
            : random.longs(0, Long.MAX_VALUE).distinct().limit(size).sorted().toArray();
    int[] x = IntStream.range(0, size).map(v -> v % width * 1000).toArray();
    int[] y = IntStream.range(0, size).map(v -> v / width * 1000).toArray();
    return edges
        .toGraph(ids)
        .withCoordinates(random.nextBoolean() ? new Graph.Coordinates(x, y) : null);
  }

  private int drawWeight() {
    return switch (weightKind) {
      case 0 -> random.nextInt(2);
      case 1 -> random.nextInt(4);
      case 2 -> Integer.MAX_VALUE - random.nextInt(3);
      case 3 -> random.nextInt(8) == 0 ? Integer.MAX_VALUE : random.nextInt(100);
      default -> random.nextInt(1000);
    };
  }

  private long drawId() {
    return graph.ids()[random.nextInt(graph.vertexCount())];
  }

  private Origin drawOrigin(String name) {
    long[] members =
        LongStream.generate(this::drawId).limit(1 + random.nextInt(4)).distinct().toArray();
    OptionalLong limit =
        random.nextBoolean()
            ? OptionalLong.empty()
            : OptionalLong.of((long) drawWeight() + drawWeight() + drawWeight());
    return new Origin(name, members, limit);
  }

  /** The tuples of some traffic and of some changes to origins, which the checks then expect. */
  List<Record> change(RoadIndex index) {
    List<Record> tuples = new ArrayList<>();
    for (int request = random.nextInt(3); request >= 0; request--) {
      List<TrafficRow> rows =
          IntStream.range(0, random.nextInt(8)).mapToObj(_ -> drawRow()).toList();
      rows.forEach(reference::apply);
      tuples.addAll(index.traffic(rows).tuples());
    }
    while (random.nextInt(3) == 0) {
      String name = ORIGIN_NAMES.get(random.nextInt(ORIGIN_NAMES.size()));
      if (random.nextInt(3) == 0) {
        origins.remove(name);
        tuples.add(index.remove(name));
      } else {
        origins.put(name, drawOrigin(name));
        tuples.add(index.define(origins.get(name)));
      }
    }
    return tuples;
  }

  private TrafficRow drawRow() {
    int weight =
        switch (random.nextInt(6)) {
          case 0 -> TrafficRow.CLOSED;
          case 1 -> TrafficRow.RESET;
          default -> drawWeight();
        };
    TrafficRow row;
    if (!earlier.isEmpty() && random.nextInt(3) == 0) {
      TrafficRow old = earlier.get(random.nextInt(earlier.size()));
      row =
          random.nextInt(4) == 0 && newEdgeShare > 0
              ? new TrafficRow(old.to(), old.from(), weight)
              : new TrafficRow(old.from(), old.to(), weight);
    } else if (graph.edgeCount() == 0 || random.nextDouble() < newEdgeShare) {
      row = new TrafficRow(drawId(), drawId(), weight);
    } else {
      int edge = random.nextInt(graph.edgeCount());
      row = new TrafficRow(graph.ids()[graph.tail(edge)], graph.ids()[graph.heads()[edge]], weight);
    }
    earlier.add(row);
    return row;
  }

  void check(RoadIndex index) {
    long[] from = {drawId(), drawId()};
    long[] to = LongStream.generate(this::drawId).limit(12).toArray();
    long[][] table = index.table(from, to);
    for (int i = 0; i < from.length; i++) {
      Map<Long, Long> times = reference.times(Long.MAX_VALUE, from[i]);
      for (int j = 0; j < to.length; j++) {
        reference.check(index.route(from[i], to[j], true), new long[] {from[i]}, to[j], times);
        assertThat(table[i][j]).isEqualTo(times.getOrDefault(to[j], Route.UNREACHABLE));
      }
    }
    for (String name : ORIGIN_NAMES) {
      if (!origins.containsKey(name)) {
        assertThatThrownBy(() -> index.route(name, to[0], false))
            .hasMessageContaining("unknown origin");
      }
    }
    origins.values().forEach(origin -> checkOrigin(index, origin, to));
  }

  private void checkOrigin(RoadIndex index, Origin origin, long[] targets) {
    Map<Long, Long> times =
        reference.times(origin.limit().orElse(Long.MAX_VALUE), origin.vertices());
    for (long to : targets) {
      reference.check(index.route(origin.name(), to, true), origin.vertices(), to, times);
    }
    // By now the origin counts as busy, and its times are found in another way.
    for (long to : targets) {
      assertThat(index.route(origin.name(), to, false).time())
          .isEqualTo(times.getOrDefault(to, Route.UNREACHABLE));
    }
    Map<Long, Long> reached = new HashMap<>();
    int most = 1 + random.nextInt(60);
    OptionalLong next = OptionalLong.empty();
    do {
      ReachPage page = index.reach(origin.name(), next, most);
      for (int i = 0; i < page.vertices().length; i++) {
        assertThat(reached.put(page.vertices()[i], page.times()[i])).isNull();
      }
      next = page.next();
    } while (next.isPresent());
    assertThat(reached).isEqualTo(times);
  }

  /** Checks that the listed changes, applied to the loaded graph, give the graph as it is now. */
  void checkChanges(RoadIndex index) {
    Reference replayed = new Reference(graph);
    OptionalLong next = OptionalLong.empty();
    do {
      ChangePage page = index.changes(next, 3);
      page.rows().forEach(replayed::apply);
      next = page.next();
    } while (next.isPresent());
    for (long id : graph.ids()) {
      assertThat(replayed.edgesOf(id)).isEqualTo(reference.edgesOf(id));
    }
  }
}
