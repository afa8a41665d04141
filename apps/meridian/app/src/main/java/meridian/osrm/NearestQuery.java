package meridian.osrm;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import java.util.List;
import meridian.index.RoadIndex;
import meridian.index.position.Snap;

/** Asks for the segments that are nearest to one coordinate. */
public final class NearestQuery implements Query {
  private static final int MOST_SEGMENTS = 1000;
  private static final int FEW_SEGMENTS = 20;

  private final Request request;
  private final int number;

  public NearestQuery(HttpCall call) {
    request = new Request(call, List.of("number"), Refusal.INVALID_OPTIONS);
    number = Options.whole(request.options.text("number").orElse("1"), "number");
    if (request.stops.size() != 1 || number == 0) {
      throw Refusal.INVALID_OPTIONS.because("nearest takes one coordinate, and a number from 1");
    }
    if (number > MOST_SEGMENTS) {
      throw Refusal.TOO_BIG.because("nearest gives at most " + MOST_SEGMENTS + " segments");
    }
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public boolean isLong() {
    return number > FEW_SEGMENTS;
  }

  @Override
  public Response answer(RoadIndex index, long run) {
    Request.requireStreets(index);
    Stop stop = request.stops.getFirst();
    List<Snap> found = stop.nearest(index, number);
    var reply = new Reply(run);
    if (request.withWaypoints) {
      reply.json.writePOJOProperty(
          "waypoints",
          found.stream()
              .map(point ->
                  request
                      .waypoint(stop, point.at(), index.streets().at(point))
                      .between(point.behind(), point.ahead()))
              .toList());
    }
    return reply.finish();
  }
}
