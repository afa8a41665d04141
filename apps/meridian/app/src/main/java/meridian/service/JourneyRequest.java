package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import java.util.List;
import meridian.graph.Numbers;
import meridian.transit.ServiceDays;
import meridian.transit.network.Footways;
import meridian.transit.network.Live;
import meridian.transit.search.End;
import meridian.transit.search.Journey;
import meridian.transit.search.Planner;
import meridian.transit.search.Terms;

/** One request for journeys. */
final class JourneyRequest {
  static final RouteInput INPUT =
      Service.AT_A_RUN.and(
          "from_stop",
          "to_stop",
          "depart_at",
          "arrive_by",
          "change_s",
          "walk_m",
          "max_changes",
          "within_s");

  private static final int USUAL_CHANGE_SECONDS = 60;
  private static final int USUAL_WALK_METRES = 400;
  private static final int MOST_WALK_METRES = 2000;
  private static final int USUAL_CHANGES = 12;
  private static final int MOST_CHANGES = 30;

  private final String from;
  private final String to;
  private final TravelTime when;
  private final int seconds;
  private final Terms terms;

  JourneyRequest(HttpCall call) {
    from = Place.required(call, "from_stop");
    to = Place.required(call, "to_stop");
    when = TravelTime.of(call);
    seconds =
        (int)
            call.number("within_s", 1, 7 * ServiceDays.DAY_SECONDS).orElse(ServiceDays.DAY_SECONDS);
    terms =
        new Terms(
            (int) call.number("change_s", 0, ServiceDays.DAY_SECONDS).orElse(USUAL_CHANGE_SECONDS),
            (int) call.number("walk_m", 0, MOST_WALK_METRES).orElse(USUAL_WALK_METRES),
            (int) call.number("max_changes", 0, MOST_CHANGES).orElse(USUAL_CHANGES),
            Footways.STRAIGHT);
  }

  Response answer(Live live) {
    End start = end(from, true, live);
    End finish = end(to, false, live);
    List<Journey> journeys =
        new Planner(live, terms)
            .journeys(
                start,
                finish,
                Planner.direct(start, finish),
                when.isDeparture(),
                when.second(),
                seconds);
    return new JourneyReply(live).response(journeys, start.spot(), finish.spot());
  }

  private End end(String id, boolean isStart, Live live) {
    int stop =
        live.network
            .stops
            .find(id)
            .orElseThrow(
                () -> new HttpError(404, "unknown_stop", "unknown stop " + Numbers.shown(id)));
    return End.atStop(stop, isStart, live.network, terms);
  }
}
