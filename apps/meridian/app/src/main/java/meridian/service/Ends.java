package meridian.service;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;

/**
 * Where a request's places are on the graph. Each position is at the nearest road, unless that
 * leaves some trip without a route: then those on scraps of road move to the connected network.
 */
record Ends(List<Snap> from, List<Snap> to) {
  static Ends of(RoadIndex index, List<Place> from, List<Place> to, int radius) {
    Ends nearest = of(index, from, to, radius, false);
    return nearest.isConnected() || nearest.hasEveryRoute(index)
        ? nearest
        : of(index, from, to, radius, true);
  }

  /** The same for the end of a trip from an origin. */
  static Snap from(String origin, RoadIndex index, Place to, int radius) {
    Snap nearest = to.snap(index, Snap.End.FINISH, radius, false);
    return nearest.connected() || index.route(origin, nearest, false).reachable()
        ? nearest
        : to.snap(index, Snap.End.FINISH, radius, true);
  }

  private static Ends of(
      RoadIndex index, List<Place> from, List<Place> to, int radius, boolean preferNetwork) {
    return new Ends(
        from.stream()
            .map(place -> place.snap(index, Snap.End.START, radius, preferNetwork))
            .toList(),
        to.stream()
            .map(place -> place.snap(index, Snap.End.FINISH, radius, preferNetwork))
            .toList());
  }

  private boolean isConnected() {
    return Stream.concat(from.stream(), to.stream()).allMatch(Snap::connected);
  }

  private boolean hasEveryRoute(RoadIndex index) {
    long[][] times =
        from.size() == 1 && to.size() == 1
            ? new long[][] {{index.route(from.getFirst(), to.getFirst(), false).time()}}
            : index.table(from, to);
    return Arrays.stream(times)
        .flatMapToLong(Arrays::stream)
        .noneMatch(time -> time == Route.UNREACHABLE);
  }
}
