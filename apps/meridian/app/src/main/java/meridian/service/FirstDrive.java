package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.Optional;
import meridian.index.position.Snap;
import meridian.transit.network.Position;
import meridian.transit.search.End;
import meridian.transit.street.Drives;

/** How far a rider may drive to the first stop, if at all. */
record FirstDrive(int metres) {
  static final String PARAMETER = "drive_m";

  private static final int MOST_METRES = 20_000;

  static FirstDrive of(HttpCall call, Rider.Where end) {
    var drive = new FirstDrive((int) call.number(PARAMETER, 0, MOST_METRES).orElse(0));
    if (drive.isAllowed() && (!end.isStart() || end.position().isEmpty())) {
      throw HttpError.badRequest("a drive begins at a position; give from=LONGITUDE,LATITUDE");
    }
    return drive;
  }

  boolean isAllowed() {
    return metres > 0;
  }

  /** Adds the stops that it reaches to a start. */
  Optional<Drives> offerTo(End start, Rider rider, Surroundings around) {
    if (!isAllowed()) return Optional.empty();
    Position at = start.spot().position();
    var place = new Place.Position(at.longitude(), at.latitude());
    var drives =
        new Drives(
            around.map(), place.snap(around.map(), Snap.End.START, Place.USUAL_RADIUS_METRES));
    drives.offerTo(start, metres, rider.changeSeconds(), around.live().network.stops);
    return Optional.of(drives);
  }
}
