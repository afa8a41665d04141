package meridian.service;

import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import org.jspecify.annotations.Nullable;

/** Routes and tables of times. */
final class Lookups {
  private static final int MAX_TABLE_SIDE = 1000;
  private static final int MAX_TABLE_CELLS = 10_000;

  /** A trip from an origin if it is named, and otherwise from a place. */
  record Trip(
      @Nullable String origin, Place from, Place to, int radius, boolean path, boolean geometry) {
    static Trip of(
        @Nullable String origin,
        @Nullable String from,
        @Nullable String to,
        int radius,
        boolean path,
        boolean geometry) {
      if ((origin == null) == (from == null)) {
        throw HttpError.badRequest("give either origin=NAME or from=VERTEX, with to=VERTEX");
      }
      if (to == null) {
        throw HttpError.badRequest("the parameter to is missing");
      }
      Place end = Place.parse(to);
      return new Trip(origin, from == null ? end : Place.parse(from), end, radius, path, geometry);
    }

    boolean hasPosition() {
      return from instanceof Place.Position || to instanceof Place.Position;
    }
  }

  private final SpaceLink link;
  final LongAdder count = new LongAdder();

  Lookups(SpaceLink link) {
    this.link = link;
  }

  CompletableFuture<Response> route(Call call) {
    Trip trip =
        Trip.of(
            call.query("origin").orElse(null),
            call.query("from").orElse(null),
            call.query("to").orElse(null),
            Place.radius(call),
            call.flag("path"),
            call.flag("geometry"));
    count.increment();
    return link.route(call, trip);
  }

  static Response answer(Trip trip, RoadIndex index, long run) {
    String origin = trip.origin();
    boolean measured = trip.hasPosition() || trip.geometry() || (trip.path() && index.isMap());
    if (!measured
        && trip.from() instanceof Place.Vertex from
        && trip.to() instanceof Place.Vertex to) {
      Route route =
          origin == null
              ? index.route(from.id(), to.id(), trip.path())
              : index.route(origin, to.id(), trip.path());
      return new RouteReply(run, route, trip.path(), false).response();
    }
    Snap from = null;
    Snap to;
    Route route;
    if (origin == null) {
      TripEnd start = trip.from().snap(index, Snap.End.START, trip.radius());
      TripEnd finish = trip.to().snap(index, Snap.End.FINISH, trip.radius());
      from = start.startFor(finish);
      to = finish.finishFor(start);
      route = index.route(from, to, true);
    } else {
      to = index.finishFor(origin, trip.to().snap(index, Snap.End.FINISH, trip.radius()));
      route = index.route(origin, to, true);
    }
    var reply = new RouteReply(run, route, trip.path(), trip.geometry());
    if (trip.hasPosition()) {
      reply.end("from", trip.from(), from);
      reply.end("to", trip.to(), to);
    }
    if (route.reachable()) {
      reply.line(index.line(route, from, to).orElseThrow(Place::noCoordinates));
    }
    return reply.response();
  }

  CompletableFuture<Response> table(Call call) {
    List<Place> from = places(call, "from");
    List<Place> to = places(call, "to");
    int radius = Place.radius(call);
    if (Math.max(from.size(), to.size()) > MAX_TABLE_SIDE
        || from.size() * to.size() > MAX_TABLE_CELLS) {
      throw HttpError.tooLarge(
          "a table has at most %d places a side and %d times in all; ask for it in parts"
              .formatted(MAX_TABLE_SIDE, MAX_TABLE_CELLS));
    }
    return link.longJob(
        call,
        view -> {
          RoadIndex index = RoadIndex.of(view);
          List<TripEnd> starts = snap(index, from, Snap.End.START, radius);
          List<TripEnd> finishes = snap(index, to, Snap.End.FINISH, radius);
          Map<String, Object> reply = new LinkedHashMap<>();
          reply.put("run", view.version());
          putSide(reply, "from", from, starts);
          putSide(reply, "to", to, finishes);
          long[][] times = TripEnd.table(starts, finishes, index::table);
          reply.put("times", Arrays.stream(times).map(Lookups::withNulls).toList());
          return Response.json(reply);
        });
  }

  private static List<TripEnd> snap(RoadIndex index, List<Place> places, Snap.End end, int radius) {
    return places.stream().map(place -> place.snap(index, end, radius)).toList();
  }

  /** Says where each place's trips to or from the rest of the map end, whatever else is asked. */
  private static void putSide(
      Map<String, Object> reply, String side, List<Place> places, List<TripEnd> ends) {
    List<Snap> snaps = ends.stream().map(TripEnd::onNetwork).toList();
    reply.put(side, snaps.stream().map(snap -> snap.at().id()).toList());
    if (places.stream().anyMatch(Place.Position.class::isInstance)) {
      reply.put(
          side + "_snap_distances",
          snaps.stream().map(snap -> RouteReply.rounded(snap.metres())).toList());
    }
    if (snaps.stream().anyMatch(Snap::closed)) {
      reply.put(side + "_snap_closed", snaps.stream().map(Snap::closed).toList());
    }
  }

  private static List<@Nullable Long> withNulls(long[] times) {
    return Arrays.stream(times).<@Nullable Long>mapToObj(time -> time < 0 ? null : time).toList();
  }

  /** Ids joined by commas, or positions joined by bars. */
  private static List<Place> places(Call call, String parameter) {
    String list = Place.required(call, parameter);
    String separator = list.contains("|") || list.contains(".") ? "\\|" : ",";
    return Arrays.stream(list.split(separator, -1)).map(Place::parse).toList();
  }
}
