package meridian.index.position;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.position.Moves.Car;
import meridian.index.position.Stretch.Path;
import meridian.index.position.Trips.Side;
import meridian.index.position.Trips.Stop;

/**
 * The routes from one start that stay on the two ends' {@link Stretch stretches}. Those pass no
 * junction, so all that begin alike share one drive, however many finishes a table has along the
 * road. It is for one thread.
 */
final class DirectRoutes {
  /** The car at a node of its drive, unless it could not come there, and the way so far. */
  private record Passage(Optional<Car> car, Located at, double metres) {}

  private final Nodes nodes;
  private final Moves moves;
  private final Stop start;
  private final boolean withPaths;
  private final Map<Long, List<Passage>> drivesBySecondNode = new HashMap<>();

  DirectRoutes(Nodes nodes, Stop start, boolean withPaths) {
    this.nodes = nodes;
    this.moves = new Moves(nodes);
    this.start = start;
    this.withPaths = withPaths;
  }

  Route to(Stop finish) {
    Route best = Route.NONE;
    for (Side side : start.sides()) {
      if (finish.sides().stream().anyMatch(side::leadsTo)) {
        best = best.orFaster(along(side.asStretch().upTo(2), finish));
      }
    }
    for (Stretch first : start.stretches()) {
      for (Stretch last : finish.stretches()) {
        best = best.orFaster(first.into(last).map(path -> along(path, finish)).orElse(Route.NONE));
      }
    }
    return best;
  }

  private Route along(Path path, Stop finish) {
    List<Passage> drive = drive(path);
    int last = path.size() - 1;
    long spared = finish.snap().isNode() ? 0 : finish.sideToward(path.node(last)).after();
    Optional<Long> cost =
        drive.get(last).car.flatMap(car -> moves.costOnArrival(car, finish.pose(), spared));
    if (cost.isEmpty()) {
      return Route.NONE;
    }
    Snap place = finish.pose().place();
    double metres = metresTo(drive.get(last - 1), place.isNode() ? drive.get(last).at : place.at());
    long[] ids = new long[withPaths ? path.size() : 0];
    Arrays.setAll(ids, path::node);
    return new Route(cost.get(), ids, Arrays.stream(ids).map(nodes::end).toArray(), 0, metres);
  }

  private List<Passage> drive(Path path) {
    List<Passage> drive = drivesBySecondNode.computeIfAbsent(path.node(1), _ -> new ArrayList<>());
    if (drive.isEmpty()) {
      Snap place = start.pose().place();
      var car = new Car(nodes.start(path.node(0)), 0);
      drive.add(new Passage(Optional.of(car), place.isNode() ? spot(path.node(0)) : place.at(), 0));
    }
    for (int i = drive.size(); i < path.size(); i++) {
      long from = path.node(i - 1);
      long to = path.node(i);
      Optional<Car> car =
          i == 1 && !start.snap().isNode()
              ? Optional.of(moves.leaving(start.pose(), start.sideToward(to)))
              : drive.getLast().car.flatMap(behind -> moves.step(behind, from, to));
      Located at = spot(to);
      drive.add(new Passage(car, at, metresTo(drive.getLast(), at)));
    }
    return drive;
  }

  private static double metresTo(Passage behind, Located next) {
    return behind.metres + behind.at.metresTo(next.longitude(), next.latitude());
  }

  private Located spot(long node) {
    return new Atlas(nodes.tables(), nodes.catalog().root()).spot(nodes.end(node));
  }
}
