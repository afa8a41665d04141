package meridian.index.position;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.CellRows;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.search.Terminal;
import meridian.index.traffic.Segment;
import meridian.rules.Names;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * Follows a car over a map's copies, a segment at a time. It takes the same edges as a search, so
 * it obeys the same restrictions, barriers and zones. It is for one thread.
 */
public final class Moves {
  /** The vertex that a car has come to, and its time plus its crossings of zones. */
  record Car(long copy, long cost) {}

  private record Ends(long from, long to) {}

  private final Nodes nodes;
  private final Tables tables;
  private final Adjacency outward;
  private final Adjacency inward;
  private final Map<Ends, Segment> segments = new HashMap<>();

  public Moves(Nodes nodes) {
    this.nodes = nodes;
    tables = nodes.tables();
    outward = new Adjacency(tables, true);
    inward = new Adjacency(tables, false);
  }

  /** An edge's entry in {@link Weights#edges}, or -1 if it is closed or absent. */
  static int weightOfEdge(Tables tables, long tail, long head) {
    CellRows rows = tables.cell(Names.entry(tail, head));
    int slot = rows.shape.slot(tail, head);
    return slot < 0 ? -1 : rows.weights.edges()[slot];
  }

  private Segment segment(long from, long to) {
    return segments.computeIfAbsent(
        new Ends(from, to), _ -> Objects.requireNonNull(nodes.segment(from, to)));
  }

  public boolean isOpen(long from, long to) {
    return weight(from, to) >= 0;
  }

  /** A segment's time, or -1 if it is closed or absent. */
  public int weight(long from, long to) {
    Segment edges = segment(from, to);
    return edges.tails().length == 0
        ? -1
        : weightOfEdge(tables, edges.tails()[0], edges.heads()[0]);
  }

  /** Whether traffic has added a segment that the map lacks, and it is open. */
  boolean isAdded(long from, long to) {
    return !segment(from, to).loaded() && isOpen(from, to);
  }

  /** The copies that a segment leads to. */
  public LongStream heads(long from, long to) {
    return Arrays.stream(segment(from, to).heads()).distinct();
  }

  /** Where an open segment leads a car that has no past. */
  public long firstHead(long from, long to) {
    return segment(from, to).heads()[0];
  }

  public long vertex(long node) {
    return nodes.end(node);
  }

  /**
   * Whether a car in a zone may drive a path from its second node on, and crosses no other zone.
   */
  public boolean crossesOnlyOwnZone(long copy, long[] path, Pose end) {
    return drive(new Car(copy, 0), path, 1)
        .flatMap(car -> costOnArrival(car, end.withCopy(Pose.ANY_COPY), 0))
        .filter(cost -> cost < 2 * Times.CROSSING)
        .isPresent();
  }

  long node(long vertex) {
    return tables.id(vertex);
  }

  public TurningPlaces turningPlaces() {
    return new TurningPlaces(nodes, this);
  }

  /** The nodes that a loaded or added segment joins to this one, be it open or closed. */
  public long[] neighbours(long node) {
    LongStream.Builder vertices = LongStream.builder();
    outward.forEachStep(nodes.start(node), vertices);
    LongStream.concat(LongStream.of(nodes.end(node)), LongStream.of(nodes.copies(nodes.end(node))))
        .distinct()
        .forEach(vertex -> inward.forEachStep(vertex, vertices));
    return vertices.build().map(tables::id).filter(id -> id != node).distinct().sorted().toArray();
  }

  /** Whether a car at this copy has come into a zone from an open road. */
  public boolean isInZone(long copy) {
    return Copy.has(tables.label(copy), Copy.FROM_ZONE);
  }

  /** Drives from the node at {@code first} to the end of a path, if the car may. */
  Optional<Car> drive(Car start, long[] path, int first) {
    Optional<Car> car = Optional.of(start);
    for (int i = first + 1; i < path.length && car.isPresent(); i++) {
      car = step(car.get(), path[i - 1], path[i]);
    }
    return car;
  }

  /** The car at the first node that it comes to. */
  Car leaving(Pose pose, Trips.Side side) {
    return new Car(
        pose.copy() == Pose.ANY_COPY ? firstHead(side.from(), side.to()) : pose.copy(),
        side.after());
  }

  /** The car has been driven to the end of the last segment, which is so much too far. */
  Optional<Long> costOnArrival(Car car, Pose pose, long spared) {
    if (pose.copy() != Pose.ANY_COPY && pose.copy() != car.copy) {
      return Optional.empty();
    }
    Snap place = pose.place();
    return Optional.of(place.isNode() ? costToEnd(car, place.to()) : car.cost - spared);
  }

  Optional<Car> step(Car car, long from, long to) {
    Segment edges = segment(from, to);
    for (int edge = 0; edge < edges.tails().length; edge++) {
      if (edges.tails()[edge] == car.copy) {
        long head = edges.heads()[edge];
        int weight = weightOfEdge(tables, car.copy, head);
        return weight < 0 ? Optional.empty() : Optional.of(new Car(head, car.cost + weight));
      }
    }
    return turnedSlowly(car, from)
        .flatMap(next -> step(next, from, to))
        .or(() ->
            turnedRound(car, from)
                .or(() -> outOfZone(car, from))
                .flatMap(next -> step(next, from, to)));
  }

  /** The car after it has turned round, if its copy is charged for that. */
  private Optional<Car> turnedSlowly(Car car, long node) {
    return Arrays.stream(nodes.copies(nodes.end(node)))
        .filter(copy -> copy != car.copy && weightOfEdge(tables, car.copy, copy) > 0)
        .mapToObj(copy -> new Car(copy, car.cost + weightOfEdge(tables, car.copy, copy)))
        .findAny();
  }

  /** The car after it has turned round, if its copy may do so only at a closure and faces one. */
  private Optional<Car> turnedRound(Car car, long node) {
    return Arrays.stream(nodes.copies(nodes.end(node)))
        .filter(copy -> copy < car.copy && weightOfEdge(tables, car.copy, copy) == 0)
        .mapToObj(copy -> new Car(copy, car.cost))
        .findAny();
  }

  private Optional<Car> outOfZone(Car car, long node) {
    return Arrays.stream(nodes.copies(nodes.end(node)))
        .filter(copy -> copy != car.copy)
        .filter(copy -> weightOfEdge(tables, car.copy, copy) == Weights.CROSSING)
        .mapToObj(copy -> new Car(copy, car.cost + Times.CROSSING))
        .findAny();
  }

  /**
   * The cost of a trip that ends at the car's node, which may lie beyond the zone that it is in.
   */
  private long costToEnd(Car car, long node) {
    boolean crosses = isInZone(car.copy) && weightOfEdge(tables, car.copy, nodes.end(node)) < 0;
    return car.cost + (crosses ? Times.CROSSING : 0);
  }

  /** The least cost at which a car comes to a terminal without leaving its node, if it can. */
  long costTo(Car car, long node, Terminal end) {
    long least =
        turnedRound(car, node)
            .or(() -> outOfZone(car, node))
            .map(next -> costTo(next, node, end))
            .orElse(Times.NEVER);
    least =
        Math.min(least, turnedSlowly(car, node).map(next -> costTo(next, node, end)).orElse(least));
    for (int i = 0; i < end.vertices().length; i++) {
      long vertex = end.vertices()[i];
      if (vertex == car.copy
          || (vertex == nodes.end(node) && weightOfEdge(tables, car.copy, vertex) == 0)) {
        least = Math.min(least, car.cost + end.times()[i]);
      }
    }
    return least;
  }

  /** The copy at the next node, unless the car may not go there. */
  public Optional<Long> next(long copy, long node, long next) {
    return step(new Car(copy, 0), node, next).map(Car::copy);
  }

  /**
   * The same for a car that has stopped at the node. It may turn round in mid-road, although after
   * a restriction copies lack that way back.
   */
  public Optional<Long> turn(long copy, long previous, long node, long next) {
    Optional<Long> onward = next(copy, node, next);
    return (onward.isEmpty() && next == previous && isMidRoad(node))
        ? next(firstHead(previous, node), node, next)
        : onward;
  }

  private boolean isMidRoad(long node) {
    long[] neighbours = neighbours(node);
    return neighbours.length == 2
        && !isBarrier(node)
        && Arrays.stream(neighbours).allMatch(other -> segment(node, other).loaded());
  }

  private boolean isBarrier(long node) {
    return Copy.has(tables.label(nodes.start(node)), Copy.BARRIER);
  }
}
