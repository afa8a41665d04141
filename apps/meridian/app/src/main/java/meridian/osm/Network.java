package meridian.osm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Street;
import meridian.graph.StreetMap;
import meridian.rules.WayPage;

/**
 * A map's nodes and directed segments. Every node of a road is a vertex, so that segment speeds can
 * name it.
 *
 * @param local the segments that are only for local traffic
 * @param ferries the segments of ferries
 * @param barriers the nodes that a car may reach but not pass
 */
record Network(Graph graph, BitSet local, BitSet ferries, BitSet barriers, StreetMap streets) {
  /** An editor's new node -n gets this id plus n, far above real ids and exact in JavaScript. */
  static final long NEW_IDS = 1_000_000_000_000_000L;

  /** One direction of a segment, between places in the extract. */
  private record Step(int from, int to, int weight, Access access, boolean forward) {}

  static long vertexId(long node) {
    if (node <= -NEW_IDS || node > NEW_IDS) {
      throw new BadInputException(
          "node " + node + " has an id beyond 10^15; use 'osmium renumber'");
    }
    return node < 0 ? NEW_IDS - node : node;
  }

  static Network of(Extract extract, Report report) {
    var edges = new EdgeList(2 * extract.ids.length);
    var used = new BitSet();
    extract.ways.forEach((id, way) -> {
      noteGaps(extract, id, way.value().nodes(), report);
      steps(
          extract,
          way.value(),
          step -> {
            edges.add(step.from(), step.to(), step.weight());
            used.set(step.from());
            used.set(step.to());
          });
    });
    long[] ids = used.stream().mapToLong(place -> vertexId(extract.ids[place])).sorted().toArray();
    int[] vertices = new int[extract.ids.length];
    var at = new Graph.Coordinates(new int[ids.length], new int[ids.length]);
    used.stream()
        .forEach(place -> {
          vertices[place] = Arrays.binarySearch(ids, vertexId(extract.ids[place]));
          at.longitudes()[vertices[place]] = extract.positions.longitudes()[place];
          at.latitudes()[vertices[place]] = extract.positions.latitudes()[place];
        });
    edges.renumber(place -> vertices[place]);
    Graph graph = edges.toGraph(ids).withCoordinates(at);
    var sides = new DrivingSides(extract);
    var streets =
        new StreetMap(
            extract.ways.values().stream().map(way -> listed(extract, way.value(), sides)).toList(),
            new int[graph.edgeCount()]);
    var network = new Network(graph, new BitSet(), new BitSet(), new BitSet(), streets);
    network.markSegments(extract, vertices);
    extract.barriers.forEach((place, verdict) -> {
      if (verdict.isClosed() && used.get(place)) {
        network.barriers.set(vertices[place]);
        report.leftOut(
            "passages through nodes " + verdict.why(),
            "node %d (%s)".formatted(extract.ids[place], verdict.tag()));
      }
    });
    return network;
  }

  private static StreetMap.Way listed(Extract extract, Extract.Way way, DrivingSides sides) {
    return new StreetMap.Way(
        sides.keepsLeft(way) ? way.street().with(Street.KEEP_LEFT) : way.street(),
        (way.profile().forward().verdict().isClosed() ? 0 : WayPage.FORWARD)
            | (way.profile().backward().verdict().isClosed() ? 0 : WayPage.BACKWARD),
        Arrays.stream(way.nodes())
            .map(node -> extract.placeOf(node) < 0 ? WayPage.GAP : vertexId(node))
            .toArray());
  }

  /** Ways may share a segment. It belongs to the fastest open one, or else to the fastest. */
  private void markSegments(Extract extract, int[] vertices) {
    local.set(0, graph.edgeCount());
    int[] weights = graph.weights();
    int count = 0;
    for (Extract.Kept<Extract.Way> way : extract.ways.values()) {
      int index = count++;
      steps(
          extract,
          way.value(),
          step -> {
            int edge = graph.edge(vertices[step.from()], vertices[step.to()]);
            Access gate = extract.barriers.getOrDefault(step.to(), Verdict.OPEN).access();
            boolean isLocal = step.access() != Access.OPEN || gate == Access.LOCAL;
            if (isLocal == local.get(edge) ? step.weight() <= weights[edge] : !isLocal) {
              weights[edge] = step.weight();
              local.set(edge, isLocal);
              streets.owners()[edge] = StreetMap.owner(index, step.forward());
            }
            if (way.value().profile().ferry()) {
              ferries.set(edge);
            }
          });
    }
  }

  /** An extract's ways may run past its border, to nodes that it lacks. */
  private static void noteGaps(Extract extract, long way, long[] nodes, Report report) {
    for (int i = 1; i < nodes.length; i++) {
      long missing = extract.placeOf(nodes[i]) < 0 ? nodes[i] : nodes[i - 1];
      if (extract.placeOf(missing) < 0) {
        report.leftOut(
            "segments with a node that the file lacks", "node " + missing + " of way " + way);
      }
    }
  }

  private static void steps(Extract extract, Extract.Way way, Consumer<Step> out) {
    int[] places = Arrays.stream(way.nodes()).mapToInt(extract::placeOf).toArray();
    List<int[]> segments = new ArrayList<>();
    double wholeMetres = 0;
    for (int i = 1; i < places.length; i++) {
      if (places[i - 1] >= 0 && places[i] >= 0 && places[i - 1] != places[i]) {
        segments.add(new int[] {places[i - 1], places[i]});
        wholeMetres += Earth.metres(extract.positions, places[i - 1], places[i]);
      }
    }
    CarProfile profile = way.profile();
    // A duration is that of the whole crossing, whose length is unknown if the extract cuts it.
    boolean timed =
        profile.crossingSeconds() > 0
            && wholeMetres > 0
            && Arrays.stream(places).allMatch(place -> place >= 0);
    for (int[] ends : segments) {
      double metres = Earth.metres(extract.positions, ends[0], ends[1]);
      for (int side = 0; side < 2; side++) {
        CarProfile.Direction direction = side == 0 ? profile.forward() : profile.backward();
        double speed =
            timed ? wholeMetres * 3.6 / profile.crossingSeconds() : direction.kilometresPerHour();
        if (!direction.verdict().isClosed()) {
          TrafficLight light = extract.lights.get(ends[1 - side]);
          long waitMillis = light == null ? 0 : light.waitMillis(side == 0);
          out.accept(
              new Step(
                  ends[side],
                  ends[1 - side],
                  (int) Math.min(Integer.MAX_VALUE, Earth.millis(metres, speed) + waitMillis),
                  direction.verdict().access(),
                  side == 0));
        }
      }
    }
  }

  /** The vertex of a node, or -1. */
  int vertexOf(long node) {
    return graph.vertexOf(vertexId(node));
  }
}
