package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.reply.TableText;

/** Answers {@code /v1/table}. */
final class TableApi {
  private static final RouteInput OPTIONS = Service.AT_A_RUN.and("radius", "distances");
  private static final TableText.Matrix TIMES =
      TableText.Matrix.of("times", false, (json, row, column) -> json.number(row.times()[column]));

  private TableApi() {}

  static void addTo(Routes routes, TableReplies replies) {
    routes
        .get(
            "/v1/table",
            Need.READ,
            OPTIONS.and("from", "to"),
            call ->
                answer(
                    call, TableRequest.ofQuery(call).tripCount(), TableRequest::ofQuery, replies))
        .post("/v1/table", Need.READ, OPTIONS.andBody(), call -> post(call, replies));
  }

  /** Reading thousands of places would hold up the other connections of an HTTP thread. */
  private static CompletableFuture<Response> post(HttpCall call, TableReplies replies) {
    return CompletableFuture.supplyAsync(
            () -> TableRequest.ofBody(call.body()).tripCount(), Thread::startVirtualThread)
        .thenComposeAsync(
            trips -> answer(call, trips, it -> TableRequest.ofBody(it.body()), replies),
            call.executor());
  }

  /**
   * A request waits as its text, which is what it is charged for, and is read again in its turn.
   */
  private static CompletableFuture<Response> answer(
      HttpCall call, long trips, Function<HttpCall, TableRequest> reader, TableReplies replies) {
    int radius = Place.radius(call);
    boolean distances = call.flag("distances");
    return replies.send(
        call,
        trips,
        (index, run) -> {
          TableRequest asked = reader.apply(call);
          if (distances && index.bounds().isEmpty()) {
            throw Place.noCoordinates();
          }
          List<TripEnd> starts =
              index.forEachPlace(asked.from(), place -> place.snap(index, Snap.End.START, radius));
          List<TripEnd> finishes =
              index.forEachPlace(asked.to(), place -> place.snap(index, Snap.End.FINISH, radius));
          Map<String, Object> fields = new LinkedHashMap<>();
          fields.put("run", run);
          putSide(fields, "from", asked.from(), starts);
          putSide(fields, "to", asked.to(), finishes);
          return new TableText(
              fields,
              index.tripTable(starts, finishes),
              distances ? List.of(TIMES, TableText.Matrix.DISTANCES) : List.of(TIMES));
        });
  }

  /** Says where each place's trips to or from the rest of the map end, whatever else is asked. */
  private static void putSide(
      Map<String, Object> reply, String side, List<Place> places, List<TripEnd> ends) {
    List<Snap> snaps = ends.stream().map(TripEnd::onNetwork).toList();
    reply.put(side, snaps.stream().mapToLong(snap -> snap.at().id()).toArray());
    if (places.stream().anyMatch(Place.Position.class::isInstance)) {
      reply.put(
          side + "_snap_distances",
          snaps.stream().mapToDouble(snap -> Math.round(snap.metres() * 10) / 10.0).toArray());
    }
    if (snaps.stream().anyMatch(Snap::closed)) {
      reply.put(side + "_snap_closed", snaps.stream().map(Snap::closed).toList());
    }
  }
}
