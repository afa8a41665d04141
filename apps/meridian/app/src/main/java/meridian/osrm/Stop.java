package meridian.osrm;

import blackboard.web.HttpError;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import meridian.graph.Earth;
import meridian.graph.Street;
import meridian.index.RoadIndex;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.street.Junction;

/**
 * One of a request's coordinates, in millionths of a degree, and how it is to snap.
 *
 * @param radius in metres, or infinite
 * @param filter empty for the roads that any place snaps to
 */
record Stop(
    int number,
    int longitude,
    int latitude,
    double radius,
    Optional<RoadFilter> filter,
    Approach approach) {
  /** The side of the car on which the coordinate must lie. */
  enum Approach {
    UNRESTRICTED,
    CURB,
    OPPOSITE
  }

  /**
   * A place moves this far off a scrap of road, as it does by default in Meridian's own API. It
   * also bounds the search for a bearing, which no road of the whole map might have.
   */
  private static final double SEARCH_METRES = 10_000;

  static double radius(String text) {
    double metres =
        text.isEmpty() || text.equals("unlimited")
            ? Double.POSITIVE_INFINITY
            : Options.decimal(text, "a radius");
    if (metres < 0) {
      throw Refusal.INVALID_OPTIONS.because("a radius cannot be negative");
    }
    return metres;
  }

  /** A coordinate with a bearing is a moving car's, which may be in a tunnel. */
  static Optional<RoadFilter> filter(String bearing, boolean anyRoad) {
    if (bearing.isEmpty()) {
      return anyRoad ? Optional.of(RoadFilter.ANY) : Optional.empty();
    }
    double[] degrees = Options.pair(bearing, "a bearing");
    if (degrees[0] < 0 || degrees[0] > 360 || degrees[1] < 0 || degrees[1] > 180) {
      throw Refusal.INVALID_OPTIONS.because(
          "a bearing is from 0 to 360 degrees, and its range from 0 to 180");
    }
    // Clients send the widest range for a car whose heading they do not know.
    return degrees[1] == 180
        ? filter("", anyRoad)
        : Optional.of(RoadFilter.heading(degrees[0], degrees[1]));
  }

  static Approach approach(String text) {
    List<String> choices = List.of("unrestricted", "curb", "opposite");
    return text.isEmpty()
        ? Approach.UNRESTRICTED
        : Approach.valueOf(Options.oneOf(text, "an approach", choices).toUpperCase(Locale.ROOT));
  }

  TripEnd snap(RoadIndex index, Snap.End end) {
    double metres = Math.min(radius, SEARCH_METRES);
    Optional<TripEnd> found =
        filter.isEmpty() && approach == Approach.UNRESTRICTED
            ? index.tripEnd(longitude, latitude, end, metres)
            : index.tripEnd(longitude, latitude, end, metres, roads(index));
    return found.filter(place -> place.nearest().metres() <= radius).orElseThrow(this::noRoad);
  }

  /** A stop along a route needs both a way there and a way on, which a road off the map lacks. */
  Optional<Snap> onThroughRoad(RoadIndex index) {
    RoadFilter roads = index.streets().connectedBothWays().and(roads(index));
    return index
        .tripEnd(longitude, latitude, Snap.End.START, Math.min(radius, SEARCH_METRES), roads)
        .map(TripEnd::nearest);
  }

  List<Snap> nearest(RoadIndex index, int most) {
    RoadFilter roads = roads(index);
    double metres = roads.fixesDirection() ? Math.min(radius, SEARCH_METRES) : radius;
    return index.nearest(longitude, latitude, most, metres, roads);
  }

  private RoadFilter roads(RoadIndex index) {
    RoadFilter roads = filter.orElseGet(index::aboveGround);
    return approach == Approach.UNRESTRICTED ? roads : roads.and(new Kerbside(this, index));
  }

  /** Admits the direction of a two-way road that has a stop on the wanted side. */
  private record Kerbside(Stop stop, RoadIndex index) implements RoadFilter {
    @Override
    public boolean admits(long tail, long head, Located from, Located to) {
      Junction junction = index.streets().junctionAt(tail);
      double bearing =
          Earth.bearing(from.longitude(), from.latitude(), to.longitude(), to.latitude());
      boolean wantsLeft =
          junction.is(junction.armAlong(to.id()), Street.KEEP_LEFT)
              == (stop.approach == Approach.CURB);
      double toTheRight = stop.metresRightOf(from, bearing);
      boolean isTwoWay =
          (junction.armFrom(to.id()) != Junction.NO_ARM
                  && junction.armTo(to.id()) != Junction.NO_ARM)
              || index.moves().isOpen(to.id(), from.id());
      return !isTwoWay || Math.abs(toTheRight) < 0.5 || (toTheRight < 0) == wantsLeft;
    }

    @Override
    public boolean fixesDirection() {
      return true;
    }
  }

  double metresFrom(Located point) {
    return point.metresTo(longitude, latitude);
  }

  /** How far it lies to the right of a car at a point. To the left is negative. */
  double metresRightOf(Located point, double heading) {
    double bearing = Earth.bearing(point.longitude(), point.latitude(), longitude, latitude);
    return metresFrom(point) * Math.sin(Math.toRadians(bearing - heading));
  }

  HttpError noRoad() {
    return Refusal.NO_SEGMENT.because(
        "no road suits coordinate %d; widen its radius or its bearing's range".formatted(number));
  }
}
