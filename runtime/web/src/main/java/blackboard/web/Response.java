package blackboard.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** A whole reply. */
public record Response(int status, String contentType, byte[] body, Map<String, String> headers) {
  private static final String JSON = "application/json";

  /** Replies 200 with a value, such as a record or a map, written as JSON. */
  public static Response json(Object value) {
    return json(200, value);
  }

  public static Response json(int status, Object value) {
    return new Response(status, JSON, JsonMapper.shared().writeValueAsBytes(value), Map.of());
  }

  /** Replies 200 with JSON that is already encoded. */
  public static Response encodedJson(byte[] json) {
    return of(JSON, json);
  }

  public static Response of(String contentType, byte[] body) {
    return new Response(200, contentType, body, Map.of());
  }

  public Response with(String header, String value) {
    var more = new HashMap<>(headers);
    more.put(header, value);
    return new Response(status, contentType, body, more);
  }

  /** This reply, for a handler that has no need to wait. */
  public CompletableFuture<Response> now() {
    return CompletableFuture.completedFuture(this);
  }

  /** A file of a web page, kept beside a class. The page may load nothing from other sites. */
  public static Response page(Class<?> beside, String file) {
    String type = URLConnection.guessContentTypeFromName(file);
    try (InputStream in = Objects.requireNonNull(beside.getResourceAsStream(file), file)) {
      return of(type + "; charset=utf-8", in.readAllBytes())
          .with(
              "content-security-policy",
              "default-src 'self'; img-src data:; frame-ancestors 'none'");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
