package meridian.osm;

import blackboard.api.Packed;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Plane;
import meridian.graph.RecordList;
import meridian.graph.SortedIds;
import meridian.graph.SpatialOrder;
import meridian.graph.StoredStreets;
import meridian.graph.Street;
import meridian.rules.WayPage;

/**
 * An extract's roads, with each node that has a segment numbered as a vertex. A map's ids say when
 * an element was drawn and little of where, so this is the last step that goes by them. It jumps
 * about in at most 12 bytes for each node at a time, and later steps go from place to place
 * (journal/a-map-in-columns.md).
 */
final class NumberedRoads {
  /** Work goes through the map by so many districts, so that few pages are in use at once. */
  private static final int DISTRICTS = 256;

  private record Line(@Packed long[] vertices) {}

  final SpatialOrder order;

  /** Both have the ways in the order of their ids: with vertices, and as they are published. */
  final RecordList<Road> roads;

  final RecordList<StoredStreets.Way> ways;

  /** The vertices that a car may reach but not pass. */
  final BitSet barriers = new BitSet();

  /** Those of the barriers that some may pass. */
  final BitSet privateGates = new BitSet();

  final BitSet turningCircles = new BitSet();

  private final Report report;
  private final Column wayIds;
  private final RecordList<Line> lines;
  private final List<RoadNodes.Passage> passages;
  private final Column passageIndexes;

  /** Uses up the extract's roads and nodes. */
  NumberedRoads(Extract extract, int blockSize, Columns columns, Report report) {
    this.report = report;
    RoadNodes nodes = extract.nodes;
    ways = new RecordList<>(StoredStreets.Way.class, columns);
    wayIds = columns.empty();
    var byPlaces = new RecordList<>(Road.class, columns);
    var used = new BitSet();
    var sides = new DrivingSides(nodes.positions);
    extract.roads.forEach((road, _) -> {
      Road placed = road.renumbered(road.isPath() ? nodes::placeOnPath : nodes::placeOf);
      byPlaces.add(placed);
      sides.vote(placed);
      noteSegments(road, placed, used, nodes);
      list(road, placed);
    });
    extract.roads.discard();

    order = order(nodes, used, blockSize, columns);
    passages = nodes.passages;
    passageIndexes = columns.ints(order.count());
    Column vertices = verticesByPlace(nodes, used, columns);
    roads = new RecordList<>(Road.class, columns);
    lines = new RecordList<>(Line.class, columns);
    for (int index = 0; index < byPlaces.size(); index++) {
      Road placed = byPlaces.get(index);
      Road road =
          placed
              .with(sides.keepsLeft(placed) ? Street.KEEP_LEFT : 0)
              .renumbered(place -> place < 0 ? -1 : vertices.intAt(place));
      roads.add(road);
      lines.add(new Line(road.nodes()));
    }
    byPlaces.discard();
    vertices.discard();
    nodes.discard();
  }

  /** An extract's ways may run past its border, to nodes that it lacks. */
  private void noteSegments(Road road, Road placed, BitSet used, RoadNodes nodes) {
    for (int i = 1; i < road.nodes().length; i++) {
      if (placed.hasSegmentTo(i)) {
        used.set(placed.node(i - 1));
        used.set(placed.node(i));
      } else if (placed.node(i) < 0 || placed.node(i - 1) < 0) {
        long missing = road.nodes()[placed.node(i) < 0 ? i : i - 1];
        report.leftOut(
            nodes.placeOf(missing) < 0
                ? "segments with a node that the file lacks"
                : "segments of paths at a crossing that is closed to walkers",
            "node " + missing + " of way " + road.street().way());
      }
    }
  }

  private void list(Road road, Road placed) {
    long[] ids = new long[road.nodes().length];
    Arrays.setAll(ids, i -> placed.node(i) < 0 ? WayPage.GAP : RoadNodes.vertexId(road.nodes()[i]));
    int directions =
        (road.isOpen(true) ? WayPage.FORWARD : 0) | (road.isOpen(false) ? WayPage.BACKWARD : 0);
    wayIds.putLong(ways.size(), road.street().way());
    ways.add(new StoredStreets.Way(road.street().way(), (byte) directions, ids));
  }

  private static SpatialOrder order(RoadNodes nodes, BitSet used, int blockSize, Columns columns) {
    int count = used.cardinality();
    Column ids = columns.longs(count);
    var positions = new Plane(columns, count);
    for (int rank = 0, place = -1; rank < count; rank++) {
      place = used.nextSetBit(place + 1);
      ids.setLong(rank, nodes.ids.at(place));
      positions.set(rank, nodes.positions.x().intAt(place), nodes.positions.y().intAt(place));
    }
    var order = new SpatialOrder(new SortedIds(ids, count), positions, blockSize, columns);
    positions.discard();
    return order;
  }

  /** Gives each place its vertex or -1, and each vertex its passage. */
  private Column verticesByPlace(RoadNodes nodes, BitSet used, Columns columns) {
    Column vertices = columns.ints(nodes.ids.count());
    for (int place = 0, rank = 0; place < nodes.ids.count(); place++) {
      int vertex = used.get(place) ? order.vertexAt(rank++) : -1;
      vertices.setInt(place, vertex);
      if (vertex >= 0 && nodes.passageIndexes.intAt(place) != 0) {
        passageIndexes.setInt(vertex, nodes.passageIndexes.intAt(place));
        turningCircles.set(vertex, passage(vertex).turningCircle());
        noteBarrier(vertex, nodes.nodeAt(place));
      }
    }
    return vertices;
  }

  private void noteBarrier(int vertex, long node) {
    Verdict verdict = passage(vertex).verdict();
    privateGates.set(vertex, verdict.access() == Access.PRIVATE);
    barriers.set(vertex, verdict.isClosed() || privateGates.get(vertex));
    if (verdict.isClosed()) {
      reportBarrier(vertex, node);
    }
  }

  /** The other private gates stay barriers. */
  void passGates(BitSet opened) {
    barriers.andNot(opened);
    privateGates.stream()
        .filter(barriers::get)
        .forEach(gate -> reportBarrier(gate, order.id(gate)));
  }

  private void reportBarrier(int vertex, long node) {
    Verdict verdict = passage(vertex).verdict();
    report.leftOut(
        "passages through nodes " + verdict.why(), "node %d (%s)".formatted(node, verdict.tag()));
  }

  RoadNodes.Passage passage(int vertex) {
    return passages.get(passageIndexes.intAt(vertex));
  }

  /** The vertex of a node, or -1. */
  int vertexOf(long node) {
    return order.vertexOf(RoadNodes.vertexId(node));
  }

  /** The vertices of a way, with -1 for a node that is none; empty if it is no road. */
  List<Integer> vertices(long way) {
    int index = new SortedIds(wayIds, ways.size()).rankOf(way);
    return index < 0
        ? List.of()
        : Arrays.stream(lines.get(index).vertices()).mapToObj(vertex -> (int) vertex).toList();
  }

  /** Uses up a list, and returns its records by the district of a vertex that each has. */
  <T extends Record> RecordList<T> byDistrict(
      RecordList<T> records, ToIntFunction<T> vertexOf, Columns columns) {
    Column districts = columns.bytes(records.size());
    IntStream.range(0, records.size())
        .parallel()
        .forEach(index -> {
          long vertex = vertexOf.applyAsInt(records.get(index));
          districts.setByte(index, (int) (vertex * DISTRICTS / (order.count() + 1L)));
        });
    RecordList<T> grouped = records.grouped(DISTRICTS, districts::byteAt, columns);
    districts.discard();
    records.discard();
    return grouped;
  }

  /** Frees what the finished map does not keep. */
  void discard() {
    lines.discard();
    wayIds.discard();
    passageIndexes.discard();
  }
}
