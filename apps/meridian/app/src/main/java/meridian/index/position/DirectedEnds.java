package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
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
            .drive(moves.leaving(pose, side), path, 1)
            .filter(_ -> stretch.joinsRoads())
            .map(car ->
                new Terminal(
                    moves.cell(path[last - 1], path[last]),
                    new long[] {car.copy()},
                    new long[] {car.cost()},
                    new double[] {metres(path, pose.place(), Snap.node(path[last]))}))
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
          .flatMap(car -> moves.costOnArrival(car, pose, side.after()))
          .ifPresent(cost -> {
            copies.add(copy);
            costs.add(cost);
          });
    }
    double[] metres = new double[copies.size()];
    Arrays.fill(metres, metres(path, Snap.node(path[0]), pose.place()));
    Terminal terminal =
        copies.isEmpty()
            ? Terminal.NONE
            : new Terminal(moves.cell(path[0], path[1]), copies.toArray(), costs.toArray(), metres);
    return new Stop(pose, List.of(side), terminal, stretch);
  }

  private double metres(long[] path, Snap from, Snap to) {
    var route = new Route(0, path, Arrays.stream(path).map(nodes::end).toArray());
    return Line.of(nodes.tables(), route, from, to).metres();
  }
}
