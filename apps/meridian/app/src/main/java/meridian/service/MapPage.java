package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.index.Road;
import meridian.index.RoadIndex;
import meridian.index.position.Atlas;
import meridian.index.position.Box;

/** The map's files, and the roads that it draws. */
final class MapPage {
  private static final int MAX_ROADS = 100_000;

  private MapPage() {}

  static void addTo(Routes routes, SpaceLink link) {
    serve(routes, "/", "map.html");
    for (String file :
        List.of(
            "map.css",
            "map.js",
            "closures.js",
            "directions.js",
            "journeys.js",
            "problems.js",
            "service.js",
            "staleness.js")) {
      serve(routes, "/" + file, file);
    }
    routes.get(
        "/v1/roads",
        Need.READ,
        Service.AT_A_RUN.and("box", "most", "closed"),
        call -> roads(call, link));
  }

  private static void serve(Routes routes, String path, String file) {
    Response response = Response.page(MapPage.class, file);
    routes.get(path, Need.ANY_TOKEN, RouteInput.ANY_PARAMETERS, _ -> response.now());
  }

  private static CompletableFuture<Response> roads(HttpCall call, SpaceLink link) {
    String[] sides = Place.required(call, "box").split(",", -1);
    if (sides.length != 4) {
      throw HttpError.badRequest("box must be WEST,SOUTH,EAST,NORTH in degrees");
    }
    var box =
        new Box(
            Place.longitude(sides[0]),
            Place.latitude(sides[1]),
            Place.longitude(sides[2]),
            Place.latitude(sides[3]));
    int most = (int) call.number("most", 1, MAX_ROADS).orElse(10_000);
    boolean onlyClosed = call.flag("closed");
    return link.profiles.longJob(
        call,
        view -> {
          RoadIndex index = RoadIndex.of(view);
          if (!onlyClosed) {
            return Response.json(
                Map.of("run", view.version(), "roads", rows(index.roads(box, most))));
          }
          Atlas.Closures closed = index.closures(box, most);
          return Response.json(
              Map.of(
                  "run",
                  view.version(),
                  "roads",
                  rows(closed.roads()),
                  "more",
                  closed.mayBeMore()));
        });
  }

  private static List<List<Object>> rows(List<Road> roads) {
    return roads.stream().map(MapPage::columns).toList();
  }

  /** Ids are strings, because JavaScript's numbers have only 53 bits. */
  private static List<Object> columns(Road road) {
    return List.of(
        Long.toString(road.from().id()),
        Long.toString(road.to().id()),
        road.from().longitude() / 1e6,
        road.from().latitude() / 1e6,
        road.to().longitude() / 1e6,
        road.to().latitude() / 1e6,
        road.weight(),
        road.loaded());
  }
}
