package meridian.osrm;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.directions.Drive;
import meridian.directions.Itinerary;
import meridian.directions.Onward;
import meridian.directions.Piece;
import meridian.directions.Step;
import meridian.index.RoadIndex;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.street.StreetView;

/** Asks for the route through some coordinates, in their order. */
public final class RouteQuery implements Query {
  private static final int MOST_STOPS = 500;
  private static final int FEW_STOPS = 3;

  private static final List<String> OPTIONS =
      List.of(
          "steps",
          "geometries",
          "overview",
          "annotations",
          "continue_straight",
          "waypoints",
          "alternatives");

  /** The way from one waypoint to the next. */
  record Leg(Stop from, Stop to, List<Piece> pieces) {}

  private final Request request;
  private final boolean withSteps;
  private final Geometry geometry;
  private final String overview;
  private final List<Annotation> annotations;
  private final String continueStraight;

  /** The stops at which legs begin or end. */
  private final int[] waypoints;

  public RouteQuery(HttpCall call) {
    request = new Request(call, OPTIONS, Refusal.INVALID_VALUE);
    Options options = request.options;
    withSteps = options.flag("steps", false);
    geometry =
        Geometry.valueOf(
            options
                .choice("geometries", "polyline", "polyline6", "geojson")
                .toUpperCase(Locale.ROOT));
    overview = options.choice("overview", "simplified", "full", "false", "by_legs");
    annotations = Annotation.parse(options.text("annotations").orElse("false"));
    continueStraight = options.choice("continue_straight", "default", "true", "false");
    String alternatives = options.text("alternatives").orElse("false");
    if (!alternatives.equals("true") && !alternatives.equals("false")) {
      var _ = Options.whole(alternatives, "alternatives");
    }
    int count = request.stops.size();
    if (count < 2 || count > MOST_STOPS) {
      throw (count < 2 ? Refusal.INVALID_OPTIONS : Refusal.TOO_BIG)
          .because("a route needs from 2 to " + MOST_STOPS + " coordinates");
    }
    waypoints = options.indexes("waypoints", count);
    if (waypoints[0] != 0
        || waypoints[waypoints.length - 1] != count - 1
        || IntStream.range(1, waypoints.length).anyMatch(i -> waypoints[i] <= waypoints[i - 1])) {
      throw Refusal.INVALID_VALUE.because(
          "waypoints must ascend from the first coordinate to the last");
    }
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public boolean isLong() {
    return request.stops.size() > FEW_STOPS;
  }

  @Override
  public Response answer(RoadIndex index, long run) {
    Request.requireStreets(index);
    List<Snap> points = points(index);
    Optional<Outline> outline =
        points.size() == 2 && overview.equals("false") && !withSteps && annotations.isEmpty()
            ? Outline.between(index, points.getFirst(), points.getLast())
            : Optional.empty();
    if (outline.isPresent()) {
      return answer(outline.get(), points, run);
    }
    List<Leg> legs = legs(index, points);
    StreetView streets = index.streets();
    var reply = new Reply(run);
    reply.objects("routes", List.of(legs), only -> writeRoute(reply, only, streets));
    return finish(reply, () -> ends(legs, streets));
  }

  private Response answer(Outline outline, List<Snap> points, long run) {
    var reply = new Reply(run);
    var totals = new Totals(outline.metres(), outline.millis());
    reply.name("routes").open('[').open('{');
    totals.write(reply);
    reply.name("weight_name").word("duration").name("legs").open('[').open('{');
    totals.write(reply);
    reply.name("summary").word("").name("steps").open('[').close(']');
    reply.close('}').close(']').close('}').close(']');
    return finish(
        reply,
        () ->
            List.of(
                request.waypoint(
                    request.stops.getFirst(), points.getFirst().at(), outline.firstStreet()),
                request.waypoint(
                    request.stops.getLast(), points.getLast().at(), outline.lastStreet())));
  }

  private Response finish(Reply reply, Supplier<List<Waypoint>> ends) {
    if (request.withWaypoints) {
      reply.name("waypoints").mapped(ends.get());
    }
    return reply.finish();
  }

  private List<Waypoint> ends(List<Leg> legs, StreetView streets) {
    List<Waypoint> ends = new ArrayList<>();
    for (Leg leg : legs) {
      Piece first = leg.pieces.getFirst();
      ends.add(request.waypoint(leg.from, first.from(), first.street(streets).name()));
    }
    Piece last = legs.getLast().pieces.getLast();
    ends.add(request.waypoint(legs.getLast().to, last.to(), last.street(streets).name()));
    return ends;
  }

  private List<Leg> legs(RoadIndex index, List<Snap> points) {
    List<Drive> drives;
    try {
      drives =
          through(index, points)
              .or(() -> byThroughRoads(index, points))
              .orElseThrow(() -> noRoute(points));
    } catch (Itinerary.TooLongException e) {
      throw Refusal.TOO_BIG.because(String.valueOf(e.getMessage()));
    }
    return IntStream.range(1, waypoints.length)
        .mapToObj(i ->
            new Leg(
                request.stops.get(waypoints[i - 1]),
                request.stops.get(waypoints[i]),
                Piece.of(index, drives.subList(waypoints[i - 1], waypoints[i]))))
        .toList();
  }

  /**
   * Trips may both end and begin at a point that no one car can pass, such as a bollard on a
   * one-way street. A stop there moves as one on a scrap does. One on a road that only enters or
   * leaves the map stays, or a closure would move it.
   */
  private Optional<List<Drive>> byThroughRoads(RoadIndex index, List<Snap> points) {
    List<Snap> moved = new ArrayList<>(points);
    for (int stop = 1; stop < points.size() - 1; stop++) {
      Snap point = points.get(stop);
      Stop asked = request.stops.get(stop);
      boolean endsAndBeginsTrips =
          Stream.of(Snap.End.values())
              .allMatch(end -> asked.snap(index, end).nearest().connected());
      if (endsAndBeginsTrips && !point.closed()) {
        moved.set(stop, asked.onThroughRoad(index).orElse(point));
      }
    }
    return moved.equals(points) ? Optional.empty() : through(index, moved);
  }

  /** By default only those who drive go straight on at a stop. */
  private Optional<List<Drive>> through(RoadIndex index, List<Snap> points) {
    return Itinerary.through(
        index,
        points,
        stop ->
            (continueStraight.equals("default")
                    ? index.streets().at(points.get(stop)).isDriven()
                    : continueStraight.equals("true"))
                ? Onward.STRAIGHT
                : Onward.EITHER_WAY);
  }

  private List<Snap> points(RoadIndex index) {
    List<Stop> stops = request.stops;
    int legs = stops.size() - 1;
    List<TripEnd> starts =
        stops.stream().limit(legs).map(stop -> stop.snap(index, Snap.End.START)).toList();
    List<TripEnd> finishes =
        stops.stream().skip(1).map(stop -> stop.snap(index, Snap.End.FINISH)).toList();
    BitSet moved = offScraps(starts, finishes);
    // Stops that repeat the start or the finish need no more of a road than it does.
    int first = 0;
    while (first < legs && staysPut(starts.get(first), finishes.get(first))) {
      first++;
    }
    int last = legs;
    while (last > first + 1 && staysPut(starts.get(last - 1), finishes.get(last - 1))) {
      last--;
    }
    List<Snap> points = new ArrayList<>();
    for (int stop = 0; stop <= legs; stop++) {
      if (stop >= last || stop <= first) {
        TripEnd end = stop >= last ? finishes.getLast() : starts.getFirst();
        points.add(moved.get(stop >= last ? last : first) ? end.onNetwork() : end.nearest());
        continue;
      }
      Snap nearest = starts.get(stop).nearest();
      points.add(moved.get(stop) ? stops.get(stop).onThroughRoad(index).orElse(nearest) : nearest);
    }
    return points;
  }

  private static boolean staysPut(TripEnd start, TripEnd finish) {
    return start.nearest().isSameStop(finish.nearest());
  }

  /**
   * The stops that leave their scraps of road. Each leg must begin where the last one ends, so a
   * stop that moves takes with it any neighbour that only its scrap joined it to.
   */
  private static BitSet offScraps(List<TripEnd> starts, List<TripEnd> finishes) {
    var moved = new BitSet();
    int before;
    do {
      before = moved.cardinality();
      for (int leg = 0; leg < starts.size(); leg++) {
        TripEnd start = starts.get(leg);
        TripEnd finish = finishes.get(leg);
        Snap from = moved.get(leg + 1) ? start.onNetwork() : start.startFor(finish);
        Snap to = moved.get(leg) ? finish.onNetwork() : finish.finishFor(start);
        if (!from.equals(start.nearest())) moved.set(leg);
        if (!to.equals(finish.nearest())) moved.set(leg + 1);
      }
    } while (moved.cardinality() > before);
    return moved;
  }

  private static RuntimeException noRoute(List<Snap> points) {
    return Refusal.NO_ROUTE.because(
        IntStream.range(0, points.size())
            .filter(i -> points.get(i).closed())
            .mapToObj("there is no route, because the road at coordinate %d is closed"::formatted)
            .findFirst()
            .orElse("no open roads lead through these coordinates"));
  }

  private void writeRoute(Reply reply, List<Leg> legs, StreetView streets) {
    List<Piece> all = new ArrayList<>();
    legs.forEach(leg -> all.addAll(leg.pieces));
    Totals.of(all).write(reply);
    reply.name("weight_name").word("duration");
    if (overview.equals("simplified") || overview.equals("full")) {
      var line = Geometry.lineOf(all);
      geometry.write(reply, overview.equals("full") ? line : Geometry.simplified(line));
    }
    reply.objects("legs", legs, leg -> writeLeg(reply, leg, streets));
  }

  private void writeLeg(Reply reply, Leg leg, StreetView streets) {
    Totals.of(leg.pieces).write(reply);
    if (overview.equals("by_legs")) {
      geometry.write(reply, Geometry.lineOf(leg.pieces));
    }
    new StepWriter(reply, geometry, leg)
        .write(withSteps ? Step.along(streets, leg.pieces) : List.of());
    if (!annotations.isEmpty()) {
      reply.name("annotation");
      reply.object(() -> annotations.forEach(annotation -> annotation.write(reply, leg.pieces)));
    }
  }
}
