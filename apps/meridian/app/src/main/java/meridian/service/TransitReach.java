package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.JsonBytes;
import blackboard.web.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.index.isochrone.Discs;
import meridian.index.position.Located;
import meridian.transit.network.Footways;
import meridian.transit.network.Position;
import meridian.transit.search.End;

/** Answers {@code /v1/isochrone?mode=transit}. */
final class TransitReach {
  /** Where a last walk may begin, and when. */
  private record Landing(Position position, int seconds, int mostMetres) {}

  private final Rider rider;
  private final Rider.Where where;
  private final FirstDrive drive;
  private final List<Long> limits;

  TransitReach(HttpCall call) {
    Optional<Rider.Where> from = Rider.Where.of(call, true);
    Optional<Rider.Where> to = Rider.Where.of(call, false);
    if (from.isPresent() == to.isPresent()
        || call.query(to.isEmpty() ? "arrive_by" : "depart_at").isPresent()) {
      throw HttpError.badRequest(
          "give either from or from_stop, with depart_at, or else to or to_stop, with arrive_by");
    }
    where = from.orElseGet(to::orElseThrow);
    rider = Rider.of(call);
    drive = FirstDrive.of(call, where);
    limits = IsochroneApi.limits(call);
  }

  boolean drives() {
    return drive.isAllowed();
  }

  Response answer(Surroundings around) {
    End end = rider.end(where, around);
    var _ = drive.offerTo(end, rider, around);
    Map<Integer, Integer> reached =
        rider
            .planner(around)
            .reach(end, where.isStart(), rider.when().second(), limits.getFirst().intValue());
    int alone = end.spot().isStop() ? rider.accessMetres() : rider.walkAloneMetres();
    List<Landing> landings = new ArrayList<>(List.of(new Landing(end.spot().position(), 0, alone)));
    reached.forEach((stop, seconds) ->
        landings.add(
            new Landing(
                around.live().network.stops.position(stop), seconds, rider.accessMetres())));
    var grid = new Discs(located(end.spot().position()), discs(landings, limits.getFirst()));
    var json = new JsonBytes(64 << 10);
    json.raw("{\"type\":\"FeatureCollection\",\"run\":").number(around.live().run);
    return IsochroneApi.finish(
        json, grid.resolutionMetres(), limits, limit -> grid.coveredBy(discs(landings, limit)));
  }

  private List<Discs.Disc> discs(List<Landing> landings, long limit) {
    return landings.stream()
        .filter(it -> it.seconds() <= limit)
        .map(it ->
            new Discs.Disc(
                located(it.position()),
                Math.min(it.mostMetres(), Footways.metresIn((int) limit - it.seconds()))))
        .toList();
  }

  private static Located located(Position position) {
    return new Located(0, position.longitude(), position.latitude());
  }
}
