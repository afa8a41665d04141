package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import meridian.graph.Numbers;

/**
 * A request's {@code depart_at} or {@code arrive_by}, in seconds since 1970. By default it is now.
 */
record TravelTime(boolean isDeparture, long second) {
  private static final int LAST_YEAR = 9998;

  static TravelTime of(HttpCall call) {
    Optional<String> departure = call.query("depart_at");
    Optional<String> arrival = call.query("arrive_by");
    if (arrival.isPresent() && departure.isPresent()) {
      throw HttpError.badRequest("give either depart_at or arrive_by");
    }
    if (arrival.isPresent()) {
      return new TravelTime(false, parse(arrival.get(), "arrive_by").getEpochSecond());
    }
    Instant instant = departure.map(text -> parse(text, "depart_at")).orElseGet(Instant::now);
    return new TravelTime(true, instant.getEpochSecond() + Integer.signum(instant.getNano()));
  }

  private static Instant parse(String text, String parameter) {
    try {
      // An offset's plus sign arrives as a space, unless it was escaped.
      var time = OffsetDateTime.parse(text.replace(' ', '+'));
      if (time.getYear() > 0 && time.getYear() <= LAST_YEAR) return time.toInstant();
    } catch (DateTimeParseException _) {
      // It gets the same advice.
    }
    throw HttpError.badRequest(
        "%s must be a time with an offset, such as 2027-03-01T08:00:00+01:00, not \"%s\""
            .formatted(parameter, Numbers.shown(text)));
  }
}
