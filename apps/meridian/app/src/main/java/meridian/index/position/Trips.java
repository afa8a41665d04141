package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.CellRows;
import meridian.index.Homes;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.search.Terminal;
import meridian.index.traffic.Segment;
import meridian.rules.Names;
import org.jspecify.annotations.Nullable;

/**
 * Lookups whose ends may lie partway along segments. Such an end is a {@link Terminal} with each
 * vertex by which a car can leave it or come to it. A path lists both nodes of a segment that is
 * driven only in part.
 */
public record Trips(Tables tables, Nodes nodes) {
  private static final long NO_NODE = -1;

  /** The weight of every segment where only the order of points along it matters. */
  private static final int NOMINAL_WEIGHT = 1 << 30;

  /** One open direction of an end's segment, and the time from its first node to the end. */
  record Side(long from, long to, Segment edges, int weight, long before) {}

  record Stop(Snap snap, List<Side> sides, Terminal terminal) {
    long[] vertices() {
      return terminal.vertices();
    }
  }

  public Route between(Snap from, Snap to, BiFunction<Terminal, Terminal, Route> search) {
    Stop start = stop(from, Snap.End.START);
    Stop finish = stop(to, Snap.End.FINISH);
    return direct(start, finish)
        .orFaster(extended(from, search.apply(start.terminal, finish.terminal), to));
  }

  /**
   * The best route to an end, given the routes from somewhere to any terminal that is not empty.
   */
  public Route to(Snap to, Function<Terminal, Route> search) {
    Terminal finish = stop(to, Snap.End.FINISH).terminal;
    return finish.isEmpty() ? Route.NONE : extended(null, search.apply(finish), to);
  }

  /** The route that stays within one segment, if there is one. */
  Route direct(Stop start, Stop finish) {
    if (start.sides().isEmpty() && start.snap().isAt(finish.snap())) {
      // A trip that goes nowhere needs no open road.
      return through(0, start.snap.share() <= 0.5 ? start.snap.from() : start.snap.to());
    }
    Route best = Route.NONE;
    for (Side one : start.sides()) {
      for (Side other : finish.sides()) {
        if (one.from() == other.from()
            && one.to() == other.to()
            && one.before() <= other.before()) {
          best = best.orFaster(through(other.before() - one.before(), one.from(), one.to()));
        }
      }
    }
    Located end = finish.snap.at();
    return best.reachable()
        ? best.withMetres(start.snap.at().metresTo(end.longitude(), end.latitude()))
        : best;
  }

  private Route through(long time, long... ids) {
    return new Route(time, ids, Arrays.stream(ids).map(nodes::end).toArray());
  }

  /** An end as it would be if no road were closed. Its times mean nothing. */
  Stop ignoringClosures(Snap snap, Snap.End end) {
    return stop(snap, end, this::nominalWeight);
  }

  public Terminal terminal(Snap snap, Snap.End end) {
    return stop(snap, end).terminal;
  }

  Stop stop(Snap snap, Snap.End end) {
    return stop(snap, end, this::liveWeight);
  }

  /** {@code weights} gives an edge's weight by its ends, or -1 if it is not to be used. */
  private Stop stop(Snap snap, Snap.End end, LongBinaryOperator weights) {
    if (snap.isNode()) {
      long vertex = end == Snap.End.START ? nodes.start(snap.from()) : nodes.end(snap.from());
      return new Stop(snap, List.of(), Terminal.of(vertex));
    }
    List<Side> sides = new ArrayList<>(2);
    if (snap.mayFace(snap.to())) {
      side(snap.from(), snap.to(), snap.share(), weights).ifPresent(sides::add);
    }
    if (snap.mayFace(snap.from())) {
      side(snap.to(), snap.from(), 1 - snap.share(), weights).ifPresent(sides::add);
    }
    return new Stop(
        snap, sides, sides.isEmpty() ? Terminal.NONE : legs(snap.at(), sides, end, weights));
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
        times.add(side.weight - side.before);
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
    CellRows rows = tables.cell(Names.entry(tail, head));
    int slot = rows.shape.slot(tail, head);
    return slot < 0 ? -1 : rows.weights.edges()[slot];
  }

  private int nominalWeight(long tail, long head) {
    long cell = Names.entry(tail, head);
    return Adjacency.hasEdge(tables.shape(cell), tables.weights(cell), tail, head)
        ? NOMINAL_WEIGHT
        : -1;
  }

  /** Adds the node beyond each end that lies along a segment. */
  private Route extended(@Nullable Snap from, Route route, Snap to) {
    long[] path = route.path();
    if (path.length == 0) {
      return route;
    }
    long before = from == null ? NO_NODE : beyond(from, path[0]);
    long after = beyond(to, path[path.length - 1]);
    return before == NO_NODE && after == NO_NODE
        ? route
        : new Route(
            route.time(),
            around(before, path, after),
            around(vertexOf(before), route.vertices(), vertexOf(after)));
  }

  private static long beyond(Snap end, long passed) {
    if (end.isNode()) {
      return NO_NODE;
    }
    return passed == end.from() ? end.to() : end.from();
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
}
