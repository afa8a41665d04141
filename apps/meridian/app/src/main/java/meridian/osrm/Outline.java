package meridian.osrm;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * All that a reply with no line says of a trip, found from the lengths that lookups keep and
 * without its path.
 *
 * @param firstStreet the name of the street by which it leaves
 * @param lastStreet that of the one by which it arrives
 */
record Outline(long millis, double metres, String firstStreet, String lastStreet) {
  /** Empty unless there is a route, and its ends have the same names whichever way it goes. */
  static Optional<Outline> between(RoadIndex index, Snap from, Snap to) {
    // Other regions' services give paths, but no lengths.
    if (index.far() != null || !isPlain(from) || !isPlain(to) || from.isAt(to)) {
      return Optional.empty();
    }
    List<String> first = names(index, from, Snap.End.START);
    List<String> last = names(index, to, Snap.End.FINISH);
    if (!areOne(first) || !areOne(last)) {
      return Optional.empty();
    }
    return Optional.of(index.route(from, to, Route.Detail.LENGTH))
        .filter(Route::reachable)
        .map(route -> new Outline(route.time(), route.metres(), first.getFirst(), last.getFirst()));
  }

  /** A trip from the very end of a segment may drive none of it. */
  private static boolean isPlain(Snap point) {
    return !point.isDirected() && (point.isNode() || (point.share() > 0 && point.share() < 1));
  }

  private static boolean areOne(List<String> names) {
    return !names.isEmpty() && names.stream().allMatch(names.getFirst()::equals);
  }

  /** Those of all the segments that a trip might drive at that end. */
  private static List<String> names(RoadIndex index, Snap point, Snap.End end) {
    StreetView streets = index.streets();
    if (!point.isNode()) {
      return List.of(
          name(streets, point.from(), point.to()), name(streets, point.to(), point.from()));
    }
    long node = point.to();
    return Arrays.stream(index.moves().neighbours(node))
        .mapToObj(other ->
            end == Snap.End.START ? name(streets, node, other) : name(streets, other, node))
        .toList();
  }

  private static String name(StreetView streets, long from, long to) {
    Junction junction = streets.junction(from);
    return junction.street(junction.armAlong(to)).name();
  }
}
