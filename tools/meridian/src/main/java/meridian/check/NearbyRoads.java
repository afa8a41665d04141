package meridian.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.Street;
import meridian.graph.StreetMap;
import meridian.index.position.Located;
import meridian.index.position.Projection;
import meridian.index.position.Snap;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * Where some positions snap, by a look at every segment of a map. Of the index's code it uses only
 * the arithmetic that puts a position on one segment.
 */
final class NearbyRoads {
  private static final double ON_MOTORWAY_METRES = 25;
  private static final double OFF_MOTORWAY_METRES = 1000;

  private final Graph map;
  private final Map<Answer.Asked, Queue<Integer>> edgesByPosition = new HashMap<>();

  /** Gathers the edges that are no farther from each position than the service says it moved. */
  NearbyRoads(Graph map, List<Answer.Asked> positions) {
    this.map = map;
    var searched = new STRtree();
    for (Answer.Asked position : Set.copyOf(positions)) {
      double reach = (position.snapMetres() + 1) / Earth.METRES_PER_DEGREE * 1e6;
      var around =
          new Envelope(
              position.longitude(), position.longitude(), position.latitude(), position.latitude());
      around.expandBy(reach / Earth.eastScale(Math.abs(position.latitude()) + reach), reach);
      edgesByPosition.put(position, new ConcurrentLinkedQueue<>());
      searched.insert(around, position);
    }
    searched.build();
    IntStream.range(0, positions.isEmpty() ? 0 : map.vertexCount())
        .parallel()
        .forEach(tail -> offerEdges(tail, searched));
  }

  private void offerEdges(int tail, STRtree searched) {
    Located from = spot(tail);
    for (int edge = map.firstEdge()[tail]; edge < map.firstEdge()[tail + 1]; edge++) {
      Located to = spot(map.heads()[edge]);
      var box = new Envelope(from.longitude(), to.longitude(), from.latitude(), to.latitude());
      for (Object position : searched.query(box)) {
        Objects.requireNonNull(edgesByPosition.get((Answer.Asked) position)).add(edge);
      }
    }
  }

  /** Where a place stops among the edges that pass a test: off a motorway, unless it is on one. */
  Optional<Snap> snap(Answer.Asked position, IntPredicate edges) {
    Optional<Snap> nearest = nearest(position, edges);
    return nearest
        .filter(point -> point.metres() > ON_MOTORWAY_METRES)
        .flatMap(
            _ -> nearest(position, edges.and(edge -> street(edge).kind() != Street.Kind.MOTORWAY)))
        .filter(point -> point.metres() <= OFF_MOTORWAY_METRES)
        .or(() -> nearest);
  }

  private Optional<Snap> nearest(Answer.Asked position, IntPredicate edges) {
    var projection = new Projection(position.longitude(), position.latitude());
    return Objects.requireNonNull(edgesByPosition.get(position)).stream()
        .filter(edge -> isOnGround(edge) && edges.test(edge))
        .map(edge -> projection.onto(spot(map.tail(edge)), spot(map.heads()[edge])).orItsNode())
        .min(Snap.NEAREST_FIRST);
  }

  private boolean isOnGround(int edge) {
    return !street(edge).is(Street.TUNNEL | Street.FERRY);
  }

  private Street street(int edge) {
    StreetMap streets = Objects.requireNonNull(map.streets());
    int owner = streets.owners()[edge];
    return streets.ways().get(Math.max(owner, ~owner)).street();
  }

  private Located spot(int node) {
    Graph.Coordinates at = Objects.requireNonNull(map.coordinates());
    return new Located(map.ids()[node], at.longitudes()[node], at.latitudes()[node]);
  }
}
