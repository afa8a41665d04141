package meridian.index.position;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.position.Moves.Car;
import meridian.index.position.Trips.Side;
import meridian.index.position.Trips.Stop;
import meridian.index.position.Vicinity.Gates;
import meridian.rules.Times;

/**
 * The trips of which an end has a direction. Their routes have costs in place of times. It is for
 * one thread.
 */
final class DirectedTrips {
  private final Nodes nodes;
  private final Moves moves;

  DirectedTrips(Nodes nodes) {
    this.nodes = nodes;
    moves = new Moves(nodes);
  }

  Vicinity vicinity(Stop end) {
    Vicinity own = end.vicinity();
    return own == null ? Vicinity.of(end, moves) : own;
  }

  Route between(Stop start, Stop finish, Trips.Searches searches) {
    Route direct = direct(start, finish, true);
    List<Gates> exits = vicinity(start).gates();
    List<Gates> entrances = vicinity(finish).gates();
    // A path costs more than a search, so only the best pair of gates gets one.
    boolean hasChoice = exits.size() * entrances.size() > 1;
    long bound = direct.reachable() ? direct.time() : Times.NEVER;
    Supplier<Route> best = () -> direct;
    for (Gates out : exits) {
      for (Gates in : entrances) {
        Route found = searches.below(bound, !hasChoice).between(out.terminal(), in.terminal());
        if (found.reachable() && found.time() < bound) {
          bound = found.time();
          best = () -> extended(out, hasChoice ? again(out, found, in, searches) : found, in);
        }
      }
    }
    return best.get();
  }

  private static Route again(Gates out, Route found, Gates in, Trips.Searches searches) {
    return searches.below(found.time() + 1, true).between(out.terminal(), in.terminal());
  }

  /** The best route that needs no search of the index, with its length. */
  Route direct(Stop start, Stop finish, boolean withPath) {
    Route met =
        vicinity(start)
            .meet(vicinity(finish), moves.turningPlaces())
            .map(meeting ->
                (withPath ? through(meeting) : new Route(meeting.cost()))
                    .withMetres(meeting.metres()))
            .orElse(Route.NONE);
    return alongSegment(start, finish).orFaster(met);
  }

  private Route through(Vicinity.Meeting meeting) {
    Visit out = meeting.out();
    var there = new Route(meeting.cost(), new long[] {out.node()}, new long[] {out.vertex()});
    return joined(out, there, meeting.in());
  }

  private Route alongSegment(Stop start, Stop finish) {
    for (Side one : start.sides()) {
      for (Side other : finish.sides()) {
        if (one.leadsTo(other)) {
          long[] ids = {one.from(), one.to()};
          Located end = finish.snap().at();
          double metres = start.snap().at().metresTo(end.longitude(), end.latitude());
          return moves
              .costOnArrival(moves.leaving(start.pose(), one), finish.pose(), other.after())
              .map(cost -> new Route(cost, ids, vertices(ids), 0, metres))
              .orElse(Route.NONE);
        }
      }
    }
    return Route.NONE;
  }

  private Route extended(Gates out, Route found, Gates in) {
    if (found.path().length == 0) {
      return found;
    }
    Route route = new FreeLoops(nodes).droppedFrom(found, in.terminal());
    Visit first =
        out.visits().stream()
            .filter(gate -> gate.vertex() == route.vertices()[0])
            .findAny()
            .orElseThrow();
    int end = route.path().length - 1;
    var car = new Car(route.vertices()[end], 0);
    Visit last =
        in.visits().stream()
            .filter(gate -> gate.node() == route.path()[end])
            .min(Comparator.comparingLong(gate -> costVia(car, gate)))
            .orElseThrow();
    return joined(first, route, last);
  }

  /** A path names only the first of the copies that it passes at its last node. */
  private long costVia(Car car, Visit gate) {
    return moves.costTo(car, gate.node(), Gates.of(0, List.of(gate)).terminal());
  }

  private Route joined(Visit out, Route middle, Visit in) {
    long[] before = out.nodesTowardEnd().reverse().toArray();
    long[] after = in.nodesTowardEnd().toArray();
    return new Route(
        middle.time(),
        Trips.around(before, middle.path(), after),
        Trips.around(vertices(before), middle.vertices(), vertices(after)));
  }

  private long[] vertices(long[] ids) {
    return Arrays.stream(ids).map(nodes::end).toArray();
  }
}
