package meridian.index.position;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.position.Moves.Car;
import meridian.index.position.Trips.Side;
import meridian.index.position.Trips.Stop;
import meridian.index.position.Vicinity.Gates;
import meridian.index.search.Search;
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

  /** {@code searches} gives a search for the costs below a bound. */
  Route between(Stop start, Stop finish, LongFunction<Search> searches) {
    Route best = direct(start, finish, true);
    List<Gates> entrances = vicinity(finish).gates();
    for (Gates out : vicinity(start).gates()) {
      for (Gates in : entrances) {
        long bound = best.reachable() ? best.time() : Times.NEVER;
        Route found = searches.apply(bound).between(out.terminal(), in.terminal());
        best = best.orFaster(found.path().length == 0 ? found : extended(out, found, in));
      }
    }
    return best;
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
