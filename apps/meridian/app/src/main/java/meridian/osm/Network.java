package meridian.osm;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.stream.LongStream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Earth;
import meridian.graph.RecordList;
import meridian.graph.ReversedLinks;
import meridian.graph.SpatialGraph;
import meridian.graph.StoredGraph;
import meridian.graph.StoredStreets;
import meridian.graph.Street;
import meridian.graph.StreetMap;

/**
 * A map's nodes and directed segments, outside the heap. Every node of a road is a vertex, so that
 * segment speeds can name it.
 */
final class Network {
  private static final int LOCAL = 1;
  private static final int FERRY = 2;
  private static final int PRIVATE = 4;
  private static final int MAIN = 8;
  private static final int RING = 16;

  /** Is shown one direction of a segment. */
  private interface Steps {
    void accept(int from, int to, boolean forward);
  }

  final SpatialGraph graph;
  final StoredStreets streets;

  private final NumberedRoads numbered;

  /** For each segment, its street as in {@link StoredStreets}, and the flags above. */
  private final Column owners;

  private final Column flags;
  private boolean hasZones;

  /** Uses up the list of roads. */
  Network(NumberedRoads numbered, Columns columns) {
    this.numbered = numbered;
    RecordList<Road> roads = numbered.byDistrict(numbered.roads, Road::someNode, columns);
    int count = numbered.order.count();
    Column first = columns.longs(count + 1L);
    Column wayIds = columns.longs(roads.size());
    var named = new RecordList<>(Street.class, columns);
    for (int index = 0; index < roads.size(); index++) {
      Road road = roads.get(index);
      named.add(road.street());
      wayIds.setLong(index, road.street().way());
      forEachStep(road, (from, _, _) -> first.addToLong(from, 1));
    }
    long steps = first.sumUpLongs(count + 1L);
    graph = new SpatialGraph(numbered.order, first, columns.longs(steps));
    owners = columns.ints(steps);
    flags = columns.bytes(steps);
    for (int index = 0; index < roads.size(); index++) {
      addSteps(roads.get(index), index);
    }
    roads.discard();
    long kept = 0;
    for (int node = 0; node < count; node++) {
      kept = keepBestSteps(node, kept, wayIds);
    }
    first.setLong(count, kept);
    wayIds.discard();
    streets =
        new StoredStreets(
            named,
            owners,
            numbered.ways,
            new ReversedLinks(graph, columns),
            numbered.turningCircles);
  }

  /** Whether a segment is only for local traffic. */
  boolean isLocal(long segment) {
    return (flags.byteAt(segment) & LOCAL) != 0;
  }

  /** Such a segment is local too. */
  boolean isPrivate(long segment) {
    return (flags.byteAt(segment) & PRIVATE) != 0;
  }

  void makePrivate(long segment) {
    flags.setByte(segment, flags.byteAt(segment) | LOCAL | PRIVATE);
    hasZones = true;
  }

  boolean isRing(long segment) {
    return (flags.byteAt(segment) & RING) != 0;
  }

  /** Whether a node is on a main road or a roundabout. */
  boolean isBusy(int node) {
    return LongStream.concat(
            LongStream.range(graph.first(node), graph.first(node + 1)), segmentsTo(node))
        .anyMatch(segment -> (flags.byteAt(segment) & (MAIN | RING)) != 0);
  }

  /** The segments after one, but for the way back. */
  LongStream waysOn(long arrival) {
    int node = graph.head(arrival);
    int previous = graph.tail(arrival);
    return LongStream.range(graph.first(node), graph.first(node + 1))
        .filter(next -> graph.head(next) != previous);
  }

  LongStream segmentsTo(int node) {
    return streets.incoming().headsOf(node).mapToLong(tail -> graph.edge(tail, node));
  }

  boolean isTurningCircle(int node) {
    return numbered.turningCircles.get(node);
  }

  boolean isFerry(long segment) {
    return (flags.byteAt(segment) & FERRY) != 0;
  }

  /** A turning circle, or anything but a node in the middle of a road that goes on. */
  boolean isTurningPlace(int node) {
    return graph.degree(node) != 2
        || isTurningCircle(node)
        || streets.incoming().headsOf(node).anyMatch(tail -> graph.edge(node, tail) < 0);
  }

  /** Whether a car may reach a node but not pass it. */
  boolean isBarrier(int node) {
    return numbered.barriers.get(node);
  }

  boolean hasZones() {
    return hasZones;
  }

  /** Frees what the finished map does not keep. */
  void discard() {
    flags.discard();
  }

  private static void forEachStep(Road road, Steps out) {
    for (int i = 1; i < road.nodes().length; i++) {
      if (road.hasSegmentTo(i) && road.isOpen(true)) {
        out.accept(road.node(i - 1), road.node(i), true);
      }
      if (road.hasSegmentTo(i) && road.isOpen(false)) {
        out.accept(road.node(i), road.node(i - 1), false);
      }
    }
  }

  /** Each node's steps are filled in from the last place to the first. */
  private void addSteps(Road road, int index) {
    OptionalDouble timed = crossingSpeed(road);
    int traits =
        (road.use().ferry() ? FERRY : 0)
            | (road.street().isMain() ? MAIN : 0)
            | (road.street().is(Street.ROUNDABOUT) ? RING : 0);
    forEachStep(
        road,
        (from, to, forward) -> {
          WayUse.Direction direction = road.direction(forward);
          RoadNodes.Passage passage = numbered.passage(to);
          double metres = graph.order().plane().metres(from, to);
          long millis = Earth.millis(metres, timed.orElse(direction.kilometresPerHour()));
          millis += passage.light().map(light -> light.waitMillis(forward)).orElse(0);
          boolean local =
              direction.verdict().access() != Access.OPEN
                  || passage.verdict().access() == Access.LOCAL;
          long step = graph.firstArc().addToLong(from, -1);
          graph.arcs().setLong(step, StoredGraph.arc(to, Math.clamp(millis, 0, Integer.MAX_VALUE)));
          owners.setInt(step, StreetMap.owner(index, forward));
          flags.setByte(
              step, traits | (local ? LOCAL : 0) | (direction.verdict().isPublic() ? 0 : PRIVATE));
        });
  }

  /** A duration is that of the whole crossing, whose length is unknown if the extract cuts it. */
  private OptionalDouble crossingSpeed(Road road) {
    long seconds = road.use().crossingSeconds();
    if (seconds == 0 || Arrays.stream(road.nodes()).anyMatch(node -> node < 0)) {
      return OptionalDouble.empty();
    }
    double metres = 0;
    for (int i = 1; i < road.nodes().length; i++) {
      metres += graph.order().plane().metres(road.node(i - 1), road.node(i));
    }
    return metres > 0 ? OptionalDouble.of(metres * 3.6 / seconds) : OptionalDouble.empty();
  }

  /**
   * Makes a node's steps into its segments, and returns where those end. Ways may share a segment.
   * It belongs to the fastest of the most open, and of equals to the greatest id.
   */
  private long keepBestSteps(int node, long start, Column wayIds) {
    long from = graph.first(node);
    int count = graph.degree(node);
    long[] arcs = graph.arcs().longs(from, count);
    int[] ways = owners.ints(from, count);
    byte[] marks = flags.bytes(from, count);
    long[] byHead = new long[count];
    Arrays.setAll(byHead, i -> (long) graph.order().rank(graph.head(from + i)) << 32 | i);
    Arrays.sort(byHead);
    graph.firstArc().setLong(node, start);
    long edge = start - 1;
    for (int i = 0; i < count; i++) {
      int step = (int) byHead[i];
      boolean shared = i > 0 && byHead[i] >>> 32 == byHead[i - 1] >>> 32;
      edge += shared ? 0 : 1;
      int ferry = (marks[step] | (shared ? flags.byteAt(edge) : 0)) & FERRY;
      if (!shared || beats(marks[step], (int) arcs[step], ways[step], edge, wayIds)) {
        graph.arcs().setLong(edge, arcs[step]);
        owners.setInt(edge, ways[step]);
        flags.setByte(edge, marks[step]);
      }
      flags.setByte(edge, flags.byteAt(edge) | ferry);
    }
    for (long kept = start; kept <= edge; kept++) {
      hasZones |= isLocal(kept);
    }
    return edge + 1;
  }

  private boolean beats(int marks, int weight, int owner, long edge, Column wayIds) {
    int limits = marks & (LOCAL | PRIVATE);
    int rivalsLimits = flags.byteAt(edge) & (LOCAL | PRIVATE);
    if (limits != rivalsLimits) {
      return limits < rivalsLimits;
    }
    if (weight != graph.weight(edge)) {
      return weight < graph.weight(edge);
    }
    int rival = owners.intAt(edge);
    return wayIds.longAt(Math.max(owner, ~owner)) > wayIds.longAt(Math.max(rival, ~rival));
  }
}
