package meridian.service;

import blackboard.web.HttpError;
import blackboard.wire.FormatChange;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The fields of an error on which a feed acts. A service from before {@link
 * FormatChange#REFUSAL_CODES} has only its message to say the same.
 */
final class RefusalFields {
  private static final String CAUSE = "cause";
  private static final String NO_ROOM = "no_room";
  private static final String LATE_MS = "late_ms";

  private static final String WORDS_FOR_NO_ROOM = "nodes or memory";
  private static final Pattern WORDS_FOR_LATE =
      Pattern.compile("sent_at is (\\d{1,12}) s behind .*");

  private RefusalFields() {}

  /** The cluster lacks room for a request, which no smaller one would change. */
  static HttpError noRoom(String message) {
    return HttpError.tooLarge(message).with(CAUSE, NO_ROOM);
  }

  static boolean lacksRoom(JsonNode error) {
    return error.has(CAUSE)
        ? error.path(CAUSE).asString("").equals(NO_ROOM)
        : error.path("message").asString("").contains(WORDS_FOR_NO_ROOM);
  }

  /** A request is refused whole, because its date is so long ago. */
  static HttpError late(String message, long millis) {
    return HttpError.unavailable(message).with(CAUSE, "late").with(LATE_MS, Long.toString(millis));
  }

  static OptionalLong lateMillis(JsonNode error) {
    if (error.has(CAUSE)) return error.path(LATE_MS).asLongOpt();
    var late = WORDS_FOR_LATE.matcher(error.path("message").asString(""));
    return late.matches()
        ? OptionalLong.of(1000 * Long.parseLong(late.group(1)))
        : OptionalLong.empty();
  }
}
