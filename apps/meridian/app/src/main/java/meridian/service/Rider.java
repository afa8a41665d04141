package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.RouteInput;
import java.util.List;
import java.util.Optional;
import meridian.graph.Numbers;
import meridian.transit.ServiceDays;
import meridian.transit.network.Network;
import meridian.transit.network.Position;
import meridian.transit.search.End;
import meridian.transit.search.Planner;
import meridian.transit.search.Terms;

/** What a request for journeys or for their reach says of its rider. */
record Rider(
    TravelTime when, int changeSeconds, int walkMetres, int accessMetres, int mostChanges) {
  /** Those that only a rider gives. */
  static final List<String> PARAMETERS =
      List.of(
          "from_stop",
          "to_stop",
          "depart_at",
          "arrive_by",
          "change_s",
          "walk_m",
          "access_m",
          FirstDrive.PARAMETER,
          "max_changes");

  static final RouteInput INPUT =
      Service.FRESHNESS.and("from", "to").and(PARAMETERS.toArray(String[]::new));

  private static final int USUAL_CHANGE_SECONDS = 60;
  private static final int USUAL_WALK_METRES = 400;
  private static final int MOST_WALK_METRES = 2000;
  private static final int USUAL_ACCESS_METRES = 1000;
  private static final int MOST_ACCESS_METRES = 5000;
  private static final int USUAL_CHANGES = 12;
  private static final int MOST_CHANGES = 30;

  /** One end as a request names it: by a position, or else by a stop's id. */
  record Where(boolean isStart, Optional<Position> position, String stop) {
    static Optional<Where> of(HttpCall call, boolean isStart) {
      String side = isStart ? "from" : "to";
      Optional<String> stop = call.query(side + "_stop");
      Optional<String> place = call.query(side);
      if (place.isEmpty()) return stop.map(id -> new Where(isStart, Optional.empty(), id));
      if (stop.isEmpty()
          && place.get().contains(",")
          && Place.parse(place.get()) instanceof Place.Position at) {
        return Optional.of(
            new Where(isStart, Optional.of(new Position(at.longitude(), at.latitude())), ""));
      }
      throw missing(isStart);
    }

    static HttpError missing(boolean isStart) {
      return HttpError.badRequest(
          "give either %1$s_stop=ID or %1$s=LONGITUDE,LATITUDE".formatted(isStart ? "from" : "to"));
    }
  }

  static Rider of(HttpCall call) {
    return new Rider(
        TravelTime.of(call),
        (int) call.number("change_s", 0, ServiceDays.DAY_SECONDS).orElse(USUAL_CHANGE_SECONDS),
        (int) call.number("walk_m", 0, MOST_WALK_METRES).orElse(USUAL_WALK_METRES),
        (int) call.number("access_m", 0, MOST_ACCESS_METRES).orElse(USUAL_ACCESS_METRES),
        (int) call.number("max_changes", 0, MOST_CHANGES).orElse(USUAL_CHANGES));
  }

  /** A journey without a ride may be as long on foot as one with a walk at each end. */
  int walkAloneMetres() {
    return 2 * accessMetres;
  }

  private Terms terms(Surroundings around) {
    return new Terms(changeSeconds, walkMetres, mostChanges, around.footways());
  }

  Planner planner(Surroundings around) {
    return new Planner(around.live(), terms(around));
  }

  End end(Where where, Surroundings around) {
    Network network = around.live().network;
    if (where.position().isPresent()) {
      return End.onFoot(where.position().get(), accessMetres, network, around.footways());
    }
    int stop =
        network
            .stops
            .find(where.stop())
            .orElseThrow(() ->
                new HttpError(404, "unknown_stop", "unknown stop " + Numbers.shown(where.stop())));
    return End.atStop(stop, where.isStart(), network, terms(around));
  }
}
