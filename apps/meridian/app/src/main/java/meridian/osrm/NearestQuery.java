package meridian.osrm;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import java.util.List;
import java.util.Optional;
import meridian.index.RoadIndex;

/** Asks for the segments that are nearest to each of some coordinates. */
public final class NearestQuery implements Query {
  private static final int MOST_STOPS = 1000;
  private static final int MOST_SEGMENTS = 1000;
  private static final int MOST_IN_ALL = 10_000;
  private static final int FEW_SEGMENTS = 20;

  /** What one of several coordinates gets in place of its segments. */
  private record Miss(String code, String message) {}

  private final Request request;
  private final int number;

  public NearestQuery(HttpCall call) {
    request = new Request(call, List.of("number"), Refusal.INVALID_OPTIONS);
    number = Options.whole(request.options.text("number").orElse("1"), "number");
    if (request.stops.isEmpty() || number == 0) {
      throw Refusal.INVALID_OPTIONS.because("nearest needs a coordinate, and a number from 1");
    }
    if (number > MOST_SEGMENTS
        || request.stops.size() > MOST_STOPS
        || segmentCount() > MOST_IN_ALL) {
      throw Refusal.TOO_BIG.because(
          "nearest takes at most %d coordinates, and gives at most %d segments for each and %d in all"
              .formatted(MOST_STOPS, MOST_SEGMENTS, MOST_IN_ALL));
    }
  }

  private long segmentCount() {
    return (long) number * request.stops.size();
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public boolean isLong() {
    return segmentCount() > FEW_SEGMENTS;
  }

  @Override
  public Response answer(RoadIndex index, long run) {
    Request.requireStreets(index);
    Object waypoints =
        request.stops.size() == 1
            ? around(index, request.stops.getFirst()).orElseThrow(request.stops.getFirst()::noRoad)
            : request.stops.stream().map(stop -> group(index, stop)).toList();
    var reply = new Reply(run);
    if (request.withWaypoints) {
      reply.name("waypoints").mapped(waypoints);
    }
    return reply.finish();
  }

  private Object group(RoadIndex index, Stop stop) {
    return around(index, stop)
        .<Object>map(found -> found)
        .orElseGet(
            () -> new Miss(Refusal.NO_SEGMENT.code, String.valueOf(stop.noRoad().getMessage())));
  }

  private Optional<List<Waypoint>> around(RoadIndex index, Stop stop) {
    List<Waypoint> found =
        stop.nearest(index, number).stream()
            .map(point ->
                request
                    .waypoint(stop, point.at(), index.streets().at(point).name())
                    .between(point.behind(), point.ahead()))
            .toList();
    return found.isEmpty() ? Optional.empty() : Optional.of(found);
  }
}
