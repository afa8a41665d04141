package meridian.index.position;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.search.ManyToMany;
import meridian.index.traffic.Segment;
import meridian.rules.Names;
import meridian.rules.Shape;

/**
 * Lookups whose ends may lie partway along segments. Such an end has a leg to each vertex by which
 * a car can leave it or come to it, and the answer is the best over all pairs of legs. A path lists
 * both nodes of a segment that is driven only in part.
 */
public record Trips(Tables tables, Nodes nodes) {
  private static final long NO_NODE = -1;

  /** The weight of every segment where only the order of points along it matters. */
  private static final int NOMINAL_WEIGHT = 1 << 30;

  /**
   * The part of a segment between an end and a vertex.
   *
   * @param beyond the segment's node on the far side of the end, or {@link #NO_NODE}
   */
  record Leg(long vertex, long time, long beyond) {}

  /** One open direction of an end's segment, and the time from its first node to the end. */
  record Side(long from, long to, Segment edges, int weight, long before) {}

  record Stop(Snap snap, List<Side> sides, List<Leg> legs) {
    long[] vertices() {
      return legs.stream().mapToLong(Leg::vertex).toArray();
    }
  }

  public interface Searcher {
    Route between(long from, long to);
  }

  public Route between(Snap from, Snap to, Searcher searcher) {
    Stop start = start(from);
    Stop finish = finish(to);
    Route best = direct(start, finish);
    for (Leg leg : start.legs()) {
      Route onward = arrive(finish, vertex -> searcher.between(leg.vertex(), vertex));
      if (onward.reachable()) {
        best = better(best, joined(leg.beyond(), onward, NO_NODE, leg.time()));
      }
    }
    return best;
  }

  /** The best route to an end, given the routes from somewhere to any vertex. */
  public Route to(Snap to, LongFunction<Route> routes) {
    return arrive(finish(to), routes);
  }

  private Route arrive(Stop finish, LongFunction<Route> routes) {
    Route best = Route.NONE;
    for (Leg leg : finish.legs()) {
      Route route = routes.apply(leg.vertex());
      if (route.reachable()) {
        best = better(best, joined(NO_NODE, route, leg.beyond(), leg.time()));
      }
    }
    return best;
  }

  public long[][] table(List<Snap> from, List<Snap> to) {
    List<Stop> starts = from.stream().map(this::start).toList();
    List<Stop> finishes = to.stream().map(this::finish).toList();
    long[][] inner =
        ManyToMany.times(tables, vertices(starts), vertices(finishes), ManyToMany.BLOCK_BYTES);
    long[][] times = new long[starts.size()][];
    int row = 0;
    for (int i = 0; i < times.length; i++) {
      Stop start = starts.get(i);
      times[i] = finishes.stream().mapToLong(finish -> direct(start, finish).time()).toArray();
      for (Leg leg : start.legs()) {
        lower(times[i], leg.time(), inner[row++], finishes);
      }
    }
    return times;
  }

  private static void lower(long[] times, long first, long[] inner, List<Stop> finishes) {
    int column = 0;
    for (int j = 0; j < times.length; j++) {
      for (Leg last : finishes.get(j).legs()) {
        long middle = inner[column++];
        long time = first + middle + last.time();
        if (middle != Route.UNREACHABLE && (times[j] == Route.UNREACHABLE || time < times[j])) {
          times[j] = time;
        }
      }
    }
  }

  private static long[] vertices(List<Stop> stops) {
    return stops.stream().map(Stop::vertices).flatMapToLong(Arrays::stream).toArray();
  }

  /** The route that stays within one segment, if there is one. */
  Route direct(Stop start, Stop finish) {
    if (start.sides().isEmpty() && start.snap().isAt(finish.snap())) {
      // A trip that goes nowhere needs no open road.
      return through(0, start.snap().at().id());
    }
    Route best = Route.NONE;
    for (Side one : start.sides()) {
      for (Side other : finish.sides()) {
        if (one.from() == other.from()
            && one.to() == other.to()
            && one.before() <= other.before()) {
          best = better(best, through(other.before() - one.before(), one.from(), one.to()));
        }
      }
    }
    return best;
  }

  private Route through(long time, long... ids) {
    return new Route(time, ids, Arrays.stream(ids).map(nodes::end).toArray(), 0);
  }

  /** An end as it would be if no road were closed. Its times mean nothing. */
  Stop ignoringClosures(Snap snap, Snap.End end) {
    List<Side> sides = sides(snap, this::nominalWeight);
    return end == Snap.End.START ? start(snap, sides) : finish(snap, sides);
  }

  private Stop start(Snap snap) {
    return start(snap, sides(snap, this::liveWeight));
  }

  private Stop start(Snap snap, List<Side> sides) {
    if (snap.isNode()) {
      return new Stop(snap, sides, List.of(new Leg(nodes.start(snap.from()), 0, NO_NODE)));
    }
    return new Stop(
        snap,
        sides,
        sides.stream()
            .map(side ->
                new Leg(departure(side.edges()), side.weight() - side.before(), side.from()))
            .toList());
  }

  /** A car that starts has no past, like the first copy, but may have a copy of its own. */
  private long departure(Segment edges) {
    int edge =
        IntStream.range(1, edges.tails().length)
            .filter(one -> Copy.has(tables.label(edges.tails()[one]), Copy.PARTWAY))
            .findFirst()
            .orElse(0);
    return edges.heads()[edge];
  }

  private Stop finish(Snap snap) {
    return finish(snap, sides(snap, this::liveWeight));
  }

  private Stop finish(Snap snap, List<Side> sides) {
    if (snap.isNode()) {
      return new Stop(snap, sides, List.of(new Leg(nodes.end(snap.from()), 0, NO_NODE)));
    }
    return new Stop(
        snap,
        sides,
        sides.stream()
            .flatMap(side ->
                approaches(side.edges()).mapToObj(tail -> new Leg(tail, side.before(), side.to())))
            .toList());
  }

  /** The vertices from which a trip may end partway along a segment. */
  private LongStream approaches(Segment edges) {
    return IntStream.range(0, edges.tails().length)
        .filter(edge -> !Copy.has(tables.label(edges.heads()[edge]), Copy.BY_DETOUR))
        .mapToLong(edge -> edges.tails()[edge]);
  }

  /** {@code weights} gives an edge's weight by its ends, or -1 if it is not to be used. */
  private List<Side> sides(Snap snap, LongBinaryOperator weights) {
    return snap.isNode()
        ? List.of()
        : Stream.concat(
                side(snap.from(), snap.to(), snap.share(), weights),
                side(snap.to(), snap.from(), 1 - snap.share(), weights))
            .filter(side -> snap.mayFace(side.to()))
            .toList();
  }

  private Stream<Side> side(long from, long to, double share, LongBinaryOperator weights) {
    Segment edges = nodes.segment(from, to);
    int weight = edges == null ? -1 : (int) weights.applyAsLong(edges.tails()[0], edges.heads()[0]);
    return edges == null || weight < 0
        ? Stream.empty()
        : Stream.of(new Side(from, to, edges, weight, Math.round(share * weight)));
  }

  private int liveWeight(long tail, long head) {
    Shape shape = tables.shape(Names.entry(tail, head));
    int slot = shape.slot(tail, head);
    return slot < 0 ? -1 : tables.weights(shape.cell()).edges()[slot];
  }

  private int nominalWeight(long tail, long head) {
    long cell = Names.entry(tail, head);
    return Adjacency.hasEdge(tables.shape(cell), tables.weights(cell), tail, head)
        ? NOMINAL_WEIGHT
        : -1;
  }

  private Route joined(long before, Route route, long after, long extraTime) {
    if (route.path().length == 0) {
      return new Route(route.time() + extraTime);
    }
    return new Route(
        route.time() + extraTime,
        around(before, route.path(), after),
        around(vertexOf(before), route.vertices(), vertexOf(after)),
        0);
  }

  private long vertexOf(long id) {
    return id == NO_NODE ? NO_NODE : nodes.end(id);
  }

  private static long[] around(long before, long[] middle, long after) {
    int first = before == NO_NODE ? 0 : 1;
    long[] all = new long[first + middle.length + (after == NO_NODE ? 0 : 1)];
    all[0] = before;
    all[all.length - 1] = after;
    System.arraycopy(middle, 0, all, first, middle.length);
    return all;
  }

  private static Route better(Route one, Route other) {
    return !one.reachable() || (other.reachable() && other.time() < one.time()) ? other : one;
  }
}
