package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import org.jspecify.annotations.Nullable;

/** Lookups of one route. */
final class Lookups {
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

  CompletableFuture<Response> route(HttpCall call) {
    Trip trip =
        Trip.of(
            call.query("origin").orElse(null),
            call.query("from").orElse(null),
            call.query("to").orElse(null),
            Place.radius(call),
            call.flag("path"),
            call.flag("geometry"));
    count.increment();
    return link.profiles.on(call, own -> own.route(call, trip));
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
    // Other regions' services give the paths through their cells, but no lengths.
    boolean needsPath = trip.path() || trip.geometry() || index.far() != null;
    Route.Detail detail = needsPath ? Route.Detail.PATH : Route.Detail.LENGTH;
    Snap from = null;
    Snap to;
    Route route;
    if (origin == null) {
      TripEnd start = trip.from().snap(index, Snap.End.START, trip.radius());
      TripEnd finish = trip.to().snap(index, Snap.End.FINISH, trip.radius());
      from = start.startFor(finish);
      to = finish.finishFor(start);
      route = index.route(from, to, detail);
    } else {
      RoadIndex.Arrival arrival =
          index.route(origin, trip.to().snap(index, Snap.End.FINISH, trip.radius()), detail);
      to = arrival.at();
      route = arrival.route();
    }
    var reply = new RouteReply(run, route, trip.path(), trip.geometry());
    if (trip.hasPosition()) {
      reply.end("from", trip.from(), from);
      reply.end("to", trip.to(), to);
    }
    if (route.reachable() && !needsPath) {
      reply.length(route.metres());
    } else if (route.reachable()) {
      reply.line(index.line(route, from, to).orElseThrow(Place::noCoordinates));
    }
    return reply.response();
  }
}
