package meridian.index.position;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Set;
import meridian.index.Adjacency;
import meridian.index.Homes;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.position.Moves.Car;
import meridian.index.position.Trips.Side;
import meridian.index.street.StreetView;
import meridian.rules.Names;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * Finds the {@link Vicinity} of an end that has a direction, by a search that turns round only at
 * {@link TurningPlaces}. Its words are those for a start; from a finish it runs backwards.
 *
 * <p>All that a car gains by swinging round is to pass its start the other way. So a junction is a
 * gate once a lawful way to do that is known which beats swinging round there. The end of a one-way
 * segment is a gate at once (journal/turning-round.md).
 */
final class VicinitySearch {
  /** No real map needs so many visits. After them every junction is a gate. */
  private static final int MOST_VISITS = 20_000;

  private record Edge(long vertex, long node, long cost) {}

  private record Arrival(long vertex, long neighbour) {}

  private final Tables tables;
  private final Moves moves;
  private final TurningPlaces turns;
  private final StreetView streets;
  private final Homes homes;
  private final Adjacency adjacency;
  private final Pose pose;
  private final Side side;
  private final boolean forward;

  private final LongObjectHashMap<List<Edge>> edgesByVertex = new LongObjectHashMap<>();
  private final PriorityQueue<Visit> queue =
      new PriorityQueue<>(Comparator.comparingLong(Visit::cost));

  /** The least known cost of passing the start the other way, by the vertex that this leads to. */
  private final LongLongHashMap lawfulReturns = new LongLongHashMap();

  VicinitySearch(Nodes nodes, Pose pose, Side side, Snap.End end) {
    this.pose = pose;
    this.side = side;
    forward = end == Snap.End.START;
    tables = nodes.tables();
    moves = new Moves(nodes);
    turns = moves.turningPlaces();
    streets = new StreetView(nodes);
    homes = new Homes(tables);
    adjacency = new Adjacency(tables, forward);
  }

  Vicinity run() {
    begin();
    List<Visit> visits = new ArrayList<>();
    Set<Arrival> settled = new HashSet<>();
    Map<Long, List<Visit>> gatesByCell = new LinkedHashMap<>();
    var gates = new LongHashSet();
    while (!queue.isEmpty()) {
      Visit visit = queue.remove();
      if (!settled.add(new Arrival(visit.vertex(), visit.neighbour()))) {
        continue;
      }
      visits.add(visit);
      boolean isFree = visit.endsSegment() && (!pose.keepsOn() || !isTwoWay(visit));
      OptionalInt turn = isFree ? OptionalInt.empty() : turningMillis(visit);
      if (!isFree && !stopsAt(visit, turn, visits.size() > MOST_VISITS)) {
        goOn(visit, turn);
      } else if (gates.add(visit.vertex())) {
        gatesByCell.computeIfAbsent(cellOf(visit), _ -> new ArrayList<>()).add(visit);
      }
    }
    return new Vicinity(
        visits,
        gatesByCell.entrySet().stream()
            .map(cell -> Vicinity.Gates.of(cell.getKey(), cell.getValue()))
            .toList());
  }

  private void begin() {
    if (forward) {
      Car car = moves.leaving(pose, side);
      queue.add(first(car.copy(), side.to(), side.from(), car.cost()));
      return;
    }
    for (long copy : side.edges().tails()) {
      moves
          .step(new Car(copy, 0), side.from(), side.to())
          .flatMap(car -> moves.costOnArrival(car, pose, side.after()))
          .ifPresent(cost -> queue.add(first(copy, side.from(), side.to(), cost)));
    }
  }

  private Visit first(long vertex, long node, long neighbour, long cost) {
    Located at = pose.place().isNode() ? streets.spot(pose.place().to()) : pose.place().at();
    double metres = homes.metres(vertex, at.longitude(), at.latitude());
    return new Visit(vertex, node, neighbour, cost, metres, null);
  }

  private long cellOf(Visit gate) {
    Visit nearer = gate.nearer();
    return nearer == null ? side.edges().cell() : Names.entry(nearer.vertex(), gate.vertex());
  }

  /**
   * Whether a visit on a two-way road is a gate. This also notes the lawful return that it offers.
   */
  private boolean stopsAt(Visit visit, OptionalInt turn, boolean isFarEnough) {
    if (!visit.endsSegment()) {
      return false;
    }
    if (visit.neighbour() == (forward ? side.to() : side.from())
        && visit.node() == (forward ? side.from() : side.to())) {
      noteLawful(new Car(visit.vertex(), visit.cost()), 0);
    }
    boolean mayBeGate = streets.junctionAt(visit.vertex()).branches() && maySwing(visit);
    if (!mayBeGate && turn.isEmpty()) {
      return false;
    }
    if (isFarEnough) {
      return mayBeGate;
    }
    List<Car> returns = returns(visit);
    turn.ifPresent(millis -> returns.forEach(car -> noteLawful(car, millis)));
    return mayBeGate
        && returns.stream()
            .allMatch(car -> lawfulReturns.getOrDefault(car.copy(), Times.NEVER) < car.cost());
  }

  private OptionalInt turningMillis(Visit visit) {
    return maySwing(visit) ? turns.millis(visit.neighbour(), visit.node()) : OptionalInt.empty();
  }

  private boolean isTwoWay(Visit visit) {
    return maySwing(visit)
        || (forward
            ? moves.isOpen(visit.node(), visit.neighbour())
            : moves.isOpen(visit.neighbour(), visit.node()));
  }

  /** Where a copy may not swing round, its returns say nothing of those from the next junction. */
  private boolean maySwing(Visit visit) {
    for (Edge edge : edges(visit.vertex())) {
      if (edge.node == visit.neighbour()) {
        return true;
      }
    }
    return false;
  }

  private void noteLawful(Car car, int turnMillis) {
    long known = lawfulReturns.getOrDefault(car.copy(), Times.NEVER);
    lawfulReturns.put(car.copy(), Math.min(known, car.cost() + turnMillis));
  }

  /** The cars that swing round at a visit, and drive back the same way to beyond the start. */
  private List<Car> returns(Visit visit) {
    List<Car> cars = List.of(new Car(visit.vertex(), visit.cost()));
    for (Visit at = visit; at != null; at = at.nearer()) {
      if (at.endsSegment()) {
        List<Car> next = new ArrayList<>(2);
        for (Car car : cars) {
          step(car, at.node(), at.neighbour(), next);
        }
        cars = next;
      }
    }
    return cars;
  }

  /** Keeps the cheapest car at each copy of the next node. */
  private void step(Car car, long node, long next, List<Car> arrived) {
    for (Edge edge : edges(car.copy())) {
      var moved = new Car(edge.vertex, car.cost() + edge.cost);
      if (edge.node == node) {
        step(moved, node, next, arrived);
      } else if (edge.node == next) {
        keepCheaper(arrived, moved);
      }
    }
  }

  private static void keepCheaper(List<Car> cars, Car car) {
    for (int i = 0; i < cars.size(); i++) {
      if (cars.get(i).copy() == car.copy()) {
        cars.set(i, car.cost() < cars.get(i).cost() ? car : cars.get(i));
        return;
      }
    }
    cars.add(car);
  }

  private void goOn(Visit visit, OptionalInt turningRound) {
    for (Edge edge : edges(visit.vertex())) {
      OptionalInt turn = edge.node == visit.neighbour() ? turningRound : OptionalInt.of(0);
      if (turn.isPresent()) {
        double metres =
            homes.metres(visit.vertex(), homes.longitude(edge.vertex), homes.latitude(edge.vertex));
        queue.add(
            new Visit(
                edge.vertex,
                edge.node,
                edge.node == visit.node() ? visit.neighbour() : visit.node(),
                visit.cost() + turn.getAsInt() + edge.cost,
                visit.metres() + metres,
                visit));
      }
    }
  }

  /** The open edges that lead the search on. */
  private List<Edge> edges(long vertex) {
    List<Edge> known = edgesByVertex.get(vertex);
    if (known != null) {
      return known;
    }
    List<Edge> edges = new ArrayList<>(4);
    adjacency.forEachStep(
        vertex,
        other -> {
          int weight =
              Moves.weightOfEdge(tables, forward ? vertex : other, forward ? other : vertex);
          if (weight >= 0 || weight == Weights.CROSSING) {
            // This search charges for turning round by itself.
            long time = homes.id(other) == homes.id(vertex) ? 0 : weight;
            edges.add(new Edge(other, homes.id(other), weight < 0 ? Times.CROSSING : time));
          }
        });
    edgesByVertex.put(vertex, edges);
    return edges;
  }
}
