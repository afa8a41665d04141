package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import java.util.List;
import java.util.Optional;
import meridian.index.position.Snap;
import meridian.transit.ServiceDays;
import meridian.transit.network.Position;
import meridian.transit.search.End;
import meridian.transit.search.Journey;
import meridian.transit.search.Planner;
import meridian.transit.street.Drives;

/** One request for journeys. */
final class JourneyRequest {
  static final RouteInput INPUT = Rider.INPUT.and("within_s", "drive_m", "geometry");

  private static final int MOST_DRIVE_METRES = 20_000;

  private final Rider rider;
  private final Rider.Where from;
  private final Rider.Where to;
  private final int seconds;
  private final int driveMetres;
  private final boolean geometry;

  JourneyRequest(HttpCall call) {
    from = Rider.Where.of(call, true).orElseThrow(() -> Rider.Where.missing(true));
    to = Rider.Where.of(call, false).orElseThrow(() -> Rider.Where.missing(false));
    rider = Rider.of(call);
    seconds =
        (int)
            call.number("within_s", 1, 7 * ServiceDays.DAY_SECONDS).orElse(ServiceDays.DAY_SECONDS);
    driveMetres = (int) call.number("drive_m", 0, MOST_DRIVE_METRES).orElse(0);
    geometry = call.flag("geometry");
    if (drives() && from.position().isEmpty()) {
      throw HttpError.badRequest("a drive begins at a position; give from=LONGITUDE,LATITUDE");
    }
  }

  boolean drives() {
    return driveMetres > 0;
  }

  Response answer(Surroundings around) {
    Planner planner = rider.planner(around);
    End start = rider.end(from, around);
    End finish = rider.end(to, around);
    Optional<Planner.Direct> direct = planner.direct(start, finish, rider.walkAloneMetres());
    Optional<Drives> drives = drives() ? Optional.of(drivesFrom(start, around)) : Optional.empty();
    drives.ifPresent(
        it -> it.offerTo(start, driveMetres, rider.changeSeconds(), around.live().network.stops));
    List<Journey> journeys =
        planner.journeys(
            start, finish, direct, rider.when().isDeparture(), rider.when().second(), seconds);
    return new JourneyReply(around, drives, geometry)
        .response(journeys, start.spot(), finish.spot());
  }

  private static Drives drivesFrom(End start, Surroundings around) {
    Position at = start.spot().position();
    var place = new Place.Position(at.longitude(), at.latitude());
    return new Drives(
        around.map(), place.snap(around.map(), Snap.End.START, Place.USUAL_RADIUS_METRES));
  }
}
