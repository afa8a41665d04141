package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.JsonBytes;
import blackboard.web.Response;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import meridian.graph.Numbers;
import meridian.index.RoadIndex;
import meridian.index.isochrone.Isochrones;
import meridian.index.position.Snap;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygon;

/** Answers {@code /v1/isochrone} with GeoJSON. */
final class IsochroneApi {
  private static final int MAX_LIMITS = 10;
  private static final int MAX_SECONDS = 24 * 60 * 60;
  private static final int MILLIS_PER_SECOND = 1000;

  private final String side;
  private final Snap.End end;
  private final Place place;
  private final int radius;
  private final List<Long> seconds;

  private IsochroneApi(HttpCall call) {
    boolean isStart = call.query("from").isPresent();
    if (isStart == call.query("to").isPresent()) {
      throw HttpError.badRequest("give either from=PLACE or to=PLACE, with seconds=300,600");
    }
    side = isStart ? "from" : "to";
    end = isStart ? Snap.End.START : Snap.End.FINISH;
    place = Place.parse(Place.required(call, side));
    radius = Place.radius(call);
    seconds = limits(call);
  }

  /** The largest first, so that a map which draws them in order hides none. */
  static List<Long> limits(HttpCall call) {
    String[] limits = Place.required(call, "seconds").split(",", -1);
    if (limits.length > MAX_LIMITS) {
      throw HttpError.badRequest("seconds may list at most " + MAX_LIMITS + " limits");
    }
    return Arrays.stream(limits)
        .map(limit -> Numbers.whole(limit, "limit in seconds", 1, MAX_SECONDS))
        .distinct()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  static void addTo(Routes routes, SpaceLink link, TransitApi transit) {
    routes.get(
        "/v1/isochrone",
        Need.READ,
        Rider.INPUT.and("mode", "seconds", "radius", Profiles.PARAMETER),
        call ->
            isByTransit(call)
                ? transit.reach(call)
                : link.profiles.longJob(call, new IsochroneApi(call)::answer));
  }

  private static boolean isByTransit(HttpCall call) {
    String mode = call.query("mode").orElse("car");
    if (!mode.equals("car") && !mode.equals("transit")) {
      throw HttpError.badRequest("mode must be car or transit");
    }
    for (String other :
        mode.equals("car") ? Rider.PARAMETERS : List.of("radius", Profiles.PARAMETER)) {
      if (call.query(other).isPresent()) {
        throw HttpError.badRequest(other + " does not go with mode=" + mode);
      }
    }
    return mode.equals("transit");
  }

  private Response answer(MirrorView view) {
    RoadIndex index = RoadIndex.of(view);
    Snap snap = place.snap(index, end, radius).onNetwork();
    Isochrones areas =
        index
            .isochrones(snap, end, seconds.getFirst() * MILLIS_PER_SECOND)
            .orElseThrow(Place::noCoordinates);
    var json = new JsonBytes(64 << 10);
    json.raw("{\"type\":\"FeatureCollection\",\"run\":").number(view.version());
    RouteReply.end(json, side, place, snap);
    return finish(
        json, areas.resolutionMetres(), seconds, limit -> areas.within(limit * MILLIS_PER_SECOND));
  }

  /** Ends a reply with the area within each limit. */
  static Response finish(
      JsonBytes json, double resolution, List<Long> seconds, LongFunction<MultiPolygon> areas) {
    json.raw(",\"resolution\":").number((long) resolution).raw(",\"features\":[");
    for (int i = 0; i < seconds.size(); i++) {
      json.beforeItem(i).raw("{\"type\":\"Feature\",\"properties\":{\"seconds\":");
      json.number(seconds.get(i)).raw("},\"geometry\":");
      write(areas.apply(seconds.get(i)), json);
      json.raw('}');
    }
    return Response.encodedJson(json.raw("]}").take());
  }

  private static void write(MultiPolygon area, JsonBytes json) {
    json.raw("{\"type\":\"MultiPolygon\",\"coordinates\":[");
    for (int i = 0; i < area.getNumGeometries(); i++) {
      var polygon = (Polygon) area.getGeometryN(i);
      write(polygon.getExteriorRing(), true, json.beforeItem(i).raw('['));
      for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
        write(polygon.getInteriorRingN(hole), false, json.raw(','));
      }
      json.raw(']');
    }
    json.raw("]}");
  }

  /** In GeoJSON, outer rings run anticlockwise and holes clockwise. */
  private static void write(LinearRing ring, boolean isOuter, JsonBytes json) {
    boolean isRightWay = Orientation.isCCW(ring.getCoordinates()) == isOuter;
    Coordinate[] points = (isRightWay ? ring : ring.reverse()).getCoordinates();
    json.raw('[');
    for (int i = 0; i < points.length; i++) {
      RouteReply.position(
          json.beforeItem(i),
          (int) Math.round(points[i].x * 1e6),
          (int) Math.round(Math.clamp(points[i].y, -90, 90) * 1e6));
    }
    json.raw(']');
  }
}
