package blackboard.web;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Thrown by a handler, or failing its future, to send an error as JSON. */
public final class HttpError extends RuntimeException {
  private final int status;
  private final String code;
  private final TreeMap<String, String> fields;
  private long retrySeconds = 1;

  public HttpError(int status, String code, String message) {
    this(status, code, Map.of("error", code, "message", message));
  }

  private HttpError(int status, String code, Map<String, String> fields) {
    super(fields.get("message"), null, false, false);
    this.status = status;
    this.code = code;
    this.fields = new TreeMap<>(fields);
  }

  /** The same error with one more field in its JSON, unless it has that field already. */
  public HttpError with(String field, String value) {
    var fuller = new HttpError(status, code, fields);
    fuller.fields.putIfAbsent(field, value);
    fuller.retrySeconds = retrySeconds;
    return fuller;
  }

  /** The same error, with a time for {@code Retry-After}. That counts whole seconds, from 1. */
  public HttpError retryingAfter(Duration time) {
    var later = new HttpError(status, code, fields);
    later.retrySeconds = Math.max(1, Math.ceilDiv(time.toMillis(), 1000));
    return later;
  }

  public static HttpError badRequest(String message) {
    return new HttpError(400, "bad_request", message);
  }

  public static HttpError forbidden(String message) {
    return new HttpError(403, "forbidden", message);
  }

  public static HttpError notFound(String message) {
    return new HttpError(404, "not_found", message);
  }

  public static HttpError tooLarge(String message) {
    return new HttpError(413, "too_large", message);
  }

  public static HttpError busy(String message) {
    return new HttpError(429, "busy", message);
  }

  public static HttpError unavailable(String message) {
    return new HttpError(503, "unavailable", message);
  }

  /** Whether it tells its client to send the request again. */
  public boolean mayPass() {
    return status == 429 || status == 503;
  }

  public String code() {
    return code;
  }

  /** The reply, noted as overload if it is that. */
  Response response(Capacity capacity) {
    if (status == 429) capacity.refused(this);
    return response();
  }

  Response response() {
    Response response = Response.json(status, fields);
    return switch (status) {
      case 401 -> response.with("www-authenticate", "Basic realm=\"blackboard\"");
      case 429, 503 -> response.with("retry-after", Long.toString(retrySeconds));
      default -> response;
    };
  }
}
