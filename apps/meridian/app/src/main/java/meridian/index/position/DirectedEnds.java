package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.position.Moves.Car;
import meridian.index.position.Trips.Side;
import meridian.index.position.Trips.Stop;
import meridian.index.search.Terminal;

/** Drives the {@link Stretch} at each end of a trip that has a direction. It is for one thread. */
final class DirectedEnds {
  private final Nodes nodes;
  private final Moves moves;

  DirectedEnds(Nodes nodes) {
    this.nodes = nodes;
    moves = new Moves(nodes);
  }

  Stop start(Pose pose, Side side) {
    Stretch stretch =
        pose.keepsOn() ? Stretch.after(moves, side.from(), side.to()) : side.asStretch();
    long[] path = stretch.nodes();
    int last = path.length - 1;
    Terminal terminal =
        moves
            .drive(leaving(pose, side), path, 1)
            .filter(_ -> stretch.joinsRoads())
            .map(car ->
                new Terminal(
                    moves.cell(path[last - 1], path[last]),
                    new long[] {car.copy()},
                    new long[] {car.cost()},
                    new double[] {route(0, path, pose.place(), Snap.node(path[last])).metres()}))
            .orElse(Terminal.NONE);
    return new Stop(pose, List.of(side), terminal, stretch);
  }

  Stop finish(Pose pose, Side side) {
    Stretch stretch =
        pose.keepsOn() ? Stretch.before(moves, side.from(), side.to()) : side.asStretch();
    long[] path = stretch.nodes();
    var copies = new LongArrayList();
    var costs = new LongArrayList();
    for (long copy : stretch.joinsRoads() ? moves.tails(path[0], path[1]) : new long[0]) {
      moves
          .drive(new Car(copy, 0), path, 0)
          .flatMap(car -> costOnArrival(car, pose, side.after()))
          .ifPresent(cost -> {
            copies.add(copy);
            costs.add(cost);
          });
    }
    double[] metres = new double[copies.size()];
    Arrays.fill(metres, route(0, path, Snap.node(path[0]), pose.place()).metres());
    Terminal terminal =
        copies.isEmpty()
            ? Terminal.NONE
            : new Terminal(moves.cell(path[0], path[1]), copies.toArray(), costs.toArray(), metres);
    return new Stop(pose, List.of(side), terminal, stretch);
  }

  /** The route that stays on the two ends' stretches, if there is one. */
  Route direct(Stop start, Stop finish) {
    Route best = Route.NONE;
    for (Side side : start.sides()) {
      if (finish.sides().stream().anyMatch(side::leadsTo)) {
        best = best.orFaster(along(side.asStretch().nodes(), start, finish));
      }
    }
    for (Stretch first : start.stretches()) {
      for (Stretch last : finish.stretches()) {
        best =
            best.orFaster(
                first.into(last).map(path -> along(path, start, finish)).orElse(Route.NONE));
      }
    }
    return best;
  }

  private Route along(long[] path, Stop start, Stop finish) {
    Optional<Car> arrived =
        start.snap().isNode()
            ? moves.drive(new Car(nodes.start(path[0]), 0), path, 0)
            : moves.drive(leaving(start.pose(), start.sideToward(path[1])), path, 1);
    long spared = finish.snap().isNode() ? 0 : finish.sideToward(path[path.length - 1]).after();
    return arrived
        .flatMap(car -> costOnArrival(car, finish.pose(), spared))
        .map(cost -> route(cost, path, start.pose().place(), finish.pose().place()))
        .orElse(Route.NONE);
  }

  /** The car at the first node that it comes to. */
  private Car leaving(Pose pose, Side side) {
    return new Car(
        pose.copy() == Pose.ANY_COPY ? moves.firstHead(side.from(), side.to()) : pose.copy(),
        side.after());
  }

  /** The car has been driven to the end of the last segment, which is so much too far. */
  private Optional<Long> costOnArrival(Car car, Pose pose, long spared) {
    if (pose.copy() != Pose.ANY_COPY && pose.copy() != car.copy()) {
      return Optional.empty();
    }
    Snap place = pose.place();
    return Optional.of(place.isNode() ? moves.costToEnd(car, place.to()) : car.cost() - spared);
  }

  private Route route(long cost, long[] path, Snap from, Snap to) {
    var route = new Route(cost, path, Arrays.stream(path).map(nodes::end).toArray());
    return route.withMetres(Line.of(nodes.tables(), route, from, to).metres());
  }
}
