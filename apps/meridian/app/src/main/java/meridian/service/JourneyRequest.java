package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import java.util.List;
import java.util.Optional;
import meridian.transit.ServiceDays;
import meridian.transit.search.End;
import meridian.transit.search.Journey;
import meridian.transit.search.Planner;
import meridian.transit.street.Drives;

/** One request for journeys. */
final class JourneyRequest {
  static final RouteInput INPUT = Rider.INPUT.and("within_s", "geometry");

  private final Rider rider;
  private final Rider.Where from;
  private final Rider.Where to;
  private final int seconds;
  private final FirstDrive drive;
  private final boolean geometry;

  JourneyRequest(HttpCall call) {
    from = Rider.Where.of(call, true).orElseThrow(() -> Rider.Where.missing(true));
    to = Rider.Where.of(call, false).orElseThrow(() -> Rider.Where.missing(false));
    rider = Rider.of(call);
    seconds =
        (int)
            call.number("within_s", 1, 7 * ServiceDays.DAY_SECONDS).orElse(ServiceDays.DAY_SECONDS);
    drive = FirstDrive.of(call, from);
    geometry = call.flag("geometry");
  }

  boolean drives() {
    return drive.isAllowed();
  }

  Response answer(Surroundings around) {
    Planner planner = rider.planner(around);
    End start = rider.end(from, around);
    End finish = rider.end(to, around);
    Optional<Planner.Direct> direct = planner.direct(start, finish, rider.walkAloneMetres());
    Optional<Drives> drives = drive.offerTo(start, rider, around);
    List<Journey> journeys =
        planner.journeys(
            start, finish, direct, rider.when().isDeparture(), rider.when().second(), seconds);
    return new JourneyReply(around, drives, geometry)
        .response(journeys, start.spot(), finish.spot());
  }
}
