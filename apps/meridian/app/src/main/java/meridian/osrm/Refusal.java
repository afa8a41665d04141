package meridian.osrm;

import blackboard.web.HttpError;

/** OSRM's codes for a request that gets no answer. */
public enum Refusal {
  INVALID_URL("InvalidUrl"),
  INVALID_SERVICE("InvalidService"),
  INVALID_VERSION("InvalidVersion"),
  INVALID_METHOD("InvalidMethod"),

  /** Something cannot be parsed. */
  INVALID_QUERY("InvalidQuery"),

  /** The options do not fit the coordinates, or are out of range. */
  INVALID_OPTIONS("InvalidOptions"),
  INVALID_VALUE("InvalidValue"),
  NO_SEGMENT("NoSegment"),
  NO_ROUTE("NoRoute"),
  TOO_BIG("TooBig"),
  NOT_IMPLEMENTED("NotImplemented"),
  DISABLED_DATASET("DisabledDataset");

  final String code;

  Refusal(String code) {
    this.code = code;
  }

  public HttpError because(String message) {
    return HttpError.badRequest(message).with("code", code);
  }

  /** Gives a code to one of the service's own errors, since clients read that from every reply. */
  public static HttpError coded(HttpError error) {
    return error.with(
        "code",
        switch (error.code()) {
          case "bad_request" -> INVALID_QUERY.code;
          case "not_found" -> INVALID_URL.code;
          case "wrong_method" -> INVALID_METHOD.code;
          case "unauthorized", "forbidden" -> "NotAllowed";
          case "too_large" -> TOO_BIG.code;
          case "busy" -> "TooManyRequests";
          default -> "ServiceUnavailable";
        });
  }
}
