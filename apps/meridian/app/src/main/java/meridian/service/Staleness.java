package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;

/** The values of {@code stale}: whether a read may leave out writes that are acknowledged. */
public enum Staleness {
  OK,
  NO;

  /** What a call asks for, where this is the service's default. */
  Staleness askedBy(HttpCall call) {
    return switch (call.query("stale").orElse(null)) {
      case null -> this;
      case "ok" -> OK;
      case "no" -> NO;
      default -> throw HttpError.badRequest("stale must be ok or no, or left out");
    };
  }
}
