package meridian.service;

import blackboard.web.HttpError;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/** The fields of an error on which a feed acts. */
final class RefusalFields {
  private static final String CAUSE = "cause";
  private static final String NO_ROOM = "no_room";
  private static final String LATE_MS = "late_ms";

  private RefusalFields() {}

  /** The cluster lacks room for a request, which no smaller one would change. */
  static HttpError noRoom(String message) {
    return HttpError.tooLarge(message).with(CAUSE, NO_ROOM);
  }

  static boolean lacksRoom(JsonNode error) {
    return error.path(CAUSE).asString("").equals(NO_ROOM);
  }

  /** A request is refused whole, because its date is so long ago. */
  static HttpError late(String message, long millis) {
    return HttpError.unavailable(message).with(CAUSE, "late").with(LATE_MS, Long.toString(millis));
  }

  static OptionalLong lateMillis(JsonNode error) {
    return error.path(LATE_MS).asLongOpt();
  }
}
