package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.Homes;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.search.Search;
import meridian.index.search.Terminal;
import meridian.index.traffic.Segment;
import meridian.rules.Names;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * Lookups whose ends may lie partway along segments. Such an end is a {@link Terminal} with each
 * vertex by which a car can leave it or come to it. A path lists both nodes of a segment that is
 * driven only in part.
 */
public record Trips(Tables tables, Nodes nodes) {
  private static final long[] NO_NODES = {};

  /** The weight of every segment where only the order of points along it matters. */
  private static final int NOMINAL_WEIGHT = 1 << 30;

  /** One open direction of an end's segment, and the time from its first node to the end. */
  record Side(long from, long to, Segment edges, int weight, long before) {
    long after() {
      return weight - before;
    }

    boolean leadsTo(Side other) {
      return from == other.from && to == other.to && before <= other.before;
    }
  }

  /** An end with a direction has a vicinity, whose gates take the place of its terminal. */
  record Stop(Pose pose, List<Side> sides, Terminal terminal, @Nullable Vicinity vicinity) {
    Snap snap() {
      return pose.facing();
    }

    long[] vertices() {
      return terminal.vertices();
    }

    boolean isDirected() {
      return vicinity != null;
    }

    /** Where the index is searched from, or to. */
    List<Terminal> terminals() {
      return vicinity == null
          ? List.of(terminal)
          : vicinity.gates().stream().map(Vicinity.Gates::terminal).toList();
    }
  }

  /** Makes the searches of one lookup. */
  public interface Searches {
    /** For the costs below a bound. Without detail, it finds only the cost. */
    Search below(long bound, boolean withDetail);
  }

  /** Remembers the ends of trips, for a caller that tries each with several others. */
  public static final class KnownEnds {
    private final Map<Pose, Stop> starts = new HashMap<>();
    private final Map<Pose, Stop> finishes = new HashMap<>();
  }

  /** The cheapest route, with its cost in place of its time. */
  public Route between(Pose from, Pose to, Searches searches) {
    return between(stop(from, Snap.End.START), stop(to, Snap.End.FINISH), searches);
  }

  public Route between(Pose from, Pose to, Searches searches, KnownEnds known) {
    return between(
        known.starts.computeIfAbsent(from, _ -> stop(from, Snap.End.START)),
        known.finishes.computeIfAbsent(to, _ -> stop(to, Snap.End.FINISH)),
        searches);
  }

  private Route between(Stop start, Stop finish, Searches searches) {
    if (start.isDirected() || finish.isDirected()) {
      return standing(start, finish)
          .orFaster(new DirectedTrips(nodes).between(start, finish, searches));
    }
    Route found = searches.below(Times.NEVER, true).between(start.terminal, finish.terminal);
    return direct(start, finish).orFaster(extended(start, found, finish));
  }

  /**
   * The best route to an end, given the routes from somewhere to any terminal that is not empty.
   */
  public Route to(Snap to, Function<Terminal, Route> search) {
    Stop finish = stop(Pose.at(to), Snap.End.FINISH);
    return finish.terminal.isEmpty()
        ? Route.NONE
        : extended(null, search.apply(finish.terminal), finish);
  }

  /** A trip that goes nowhere needs no open road. */
  Route standing(Stop start, Stop finish) {
    return start.sides().isEmpty() && start.snap().isAt(finish.snap())
        ? through(0, start.snap().share() <= 0.5 ? start.snap().from() : start.snap().to())
        : Route.NONE;
  }

  /** The route between two ends without directions that passes neither terminal, if any. */
  Route direct(Stop start, Stop finish) {
    if (start.sides().isEmpty()) {
      return standing(start, finish);
    }
    Route best = Route.NONE;
    for (Side one : start.sides()) {
      for (Side other : finish.sides()) {
        if (one.leadsTo(other)) {
          best = best.orFaster(through(other.before() - one.before(), one.from(), one.to()));
        }
      }
    }
    Located end = finish.snap().at();
    return best.reachable()
        ? best.withMetres(start.snap().at().metresTo(end.longitude(), end.latitude()))
        : best;
  }

  private Route through(long time, long... ids) {
    return new Route(time, ids, verticesOf(ids));
  }

  /** An end as it would be if no road were closed. Its times mean nothing. */
  Stop ignoringClosures(Snap snap, Snap.End end) {
    return stop(snap, end, this::nominalWeight);
  }

  /** The vertices at the ends of a point's own segment. */
  public Terminal terminal(Snap snap, Snap.End end) {
    return stop(snap, end, this::liveWeight).terminal;
  }

  Stop stop(Pose pose, Snap.End end) {
    Stop plain = stop(pose.facing(), end, this::liveWeight);
    if (!pose.facing().isDirected() || plain.sides.isEmpty()) {
      return plain;
    }
    Vicinity around = new VicinitySearch(nodes, pose, plain.sides.getFirst(), end).run();
    return new Stop(pose, plain.sides, Terminal.NONE, around);
  }

  /** {@code weights} gives an edge's weight by its ends, or -1 if it is not to be used. */
  private Stop stop(Snap snap, Snap.End end, LongBinaryOperator weights) {
    if (snap.isNode()) {
      long vertex = end == Snap.End.START ? nodes.start(snap.from()) : nodes.end(snap.from());
      return new Stop(Pose.at(snap), List.of(), Terminal.of(vertex), null);
    }
    List<Side> sides = new ArrayList<>(2);
    if (snap.mayFace(snap.to())) {
      side(snap.from(), snap.to(), snap.share(), weights).ifPresent(sides::add);
    }
    if (snap.mayFace(snap.from())) {
      side(snap.to(), snap.from(), 1 - snap.share(), weights).ifPresent(sides::add);
    }
    Terminal terminal = sides.isEmpty() ? Terminal.NONE : legs(snap.at(), sides, end, weights);
    return new Stop(Pose.at(snap), sides, terminal, null);
  }

  private Terminal legs(Located at, List<Side> sides, Snap.End end, LongBinaryOperator weights) {
    var homes = new Homes(tables);
    var vertices = new LongArrayList();
    var times = new LongArrayList();
    for (Side side : sides) {
      long[] tails = side.edges.tails();
      long[] heads = side.edges.heads();
      if (end == Snap.End.START) {
        vertices.add(departure(side.edges));
        times.add(side.after());
        continue;
      }
      for (int edge = 0; edge < tails.length; edge++) {
        boolean exists = side.edges.loaded() || weights.applyAsLong(tails[edge], heads[edge]) >= 0;
        if (exists && !Copy.has(homes.label(heads[edge]), Copy.BY_DETOUR)) {
          vertices.add(tails[edge]);
          times.add(side.before);
        }
      }
    }
    double[] metres = new double[vertices.size()];
    Arrays.setAll(metres, i -> homes.metres(vertices.get(i), at.longitude(), at.latitude()));
    return new Terminal(sides.getFirst().edges.cell(), vertices.toArray(), times.toArray(), metres);
  }

  /** A car that starts has no past, like the first copy, but may have a copy of its own. */
  private long departure(Segment edges) {
    for (int edge = 1; edge < edges.tails().length; edge++) {
      if (Copy.has(tables.label(edges.tails()[edge]), Copy.PARTWAY)) {
        return edges.heads()[edge];
      }
    }
    return edges.heads()[0];
  }

  private Optional<Side> side(long from, long to, double share, LongBinaryOperator weights) {
    Segment edges = nodes.segment(from, to);
    int weight = edges == null ? -1 : (int) weights.applyAsLong(edges.tails()[0], edges.heads()[0]);
    return edges == null || weight < 0
        ? Optional.empty()
        : Optional.of(new Side(from, to, edges, weight, Math.round(share * weight)));
  }

  private int liveWeight(long tail, long head) {
    return Moves.weightOfEdge(tables, tail, head);
  }

  private int nominalWeight(long tail, long head) {
    long cell = Names.entry(tail, head);
    return Adjacency.hasEdge(tables.shape(cell), tables.weights(cell), tail, head)
        ? NOMINAL_WEIGHT
        : -1;
  }

  /** Adds the nodes that lie between each end and its terminal, and the one beyond the end. */
  private Route extended(@Nullable Stop start, Route found, Stop finish) {
    if (found.path().length == 0) {
      return found;
    }
    Route route = nodes.isMap() ? new FreeLoops(nodes).droppedFrom(found, finish.terminal) : found;
    long[] path = route.path();
    long[] before = start == null ? NO_NODES : beyond(start, path[0]);
    long[] after = beyond(finish, path[path.length - 1]);
    return before.length + after.length == 0
        ? route
        : new Route(
            route.time(),
            around(before, path, after),
            around(verticesOf(before), route.vertices(), verticesOf(after)));
  }

  private static long[] beyond(Stop stop, long passed) {
    Snap point = stop.snap();
    return point.isNode()
        ? NO_NODES
        : new long[] {passed == point.from() ? point.to() : point.from()};
  }

  private long[] verticesOf(long[] ids) {
    return Arrays.stream(ids).map(nodes::end).toArray();
  }

  static long[] around(long[] before, long[] middle, long[] after) {
    long[] all = Arrays.copyOf(before, before.length + middle.length + after.length);
    System.arraycopy(middle, 0, all, before.length, middle.length);
    System.arraycopy(after, 0, all, before.length + middle.length, after.length);
    return all;
  }
}
