package blackboard.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A reply.
 *
 * @param rest what follows its body, if it is too long to be held whole
 */
public record Response(
    int status, String contentType, byte[] body, Map<String, String> headers, @Nullable Rest rest) {
  static final String JSON = "application/json";

  /** Gives the further pieces of a body as its client reads them, one at a time. */
  public interface Rest {
    /** Empty at the end. A failure breaks the reply off. It must neither block nor throw. */
    CompletableFuture<Optional<byte[]>> next();
  }

  public Response(int status, String contentType, byte[] body, Map<String, String> headers) {
    this(status, contentType, body, headers, null);
  }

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
    return new Response(status, contentType, body, more, rest);
  }

  /** Its call's {@link HttpCall#charge} stays as it is until the last piece has been sent. */
  public Response followedBy(Rest pieces) {
    return new Response(status, contentType, body, headers, pieces);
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
