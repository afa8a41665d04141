package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.net.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import meridian.graph.BadInputException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Calls a service and waits, for the shell's commands. Any failure is worded for the user. */
public final class ServiceClient {
  private static final int WRITE_ATTEMPTS = 5;

  /** Over a minute in all, since a long file can be sent faster than it is applied. */
  private static final int BUSY_ATTEMPTS = 25;

  private static final int TIMEOUT_MILLIS = 90_000;

  /** The request is over a limit, and its halves may not be. */
  public static final class TooLargeException extends BadInputException {
    private final boolean lacksRoom;

    private TooLargeException(String message, boolean lacksRoom) {
      super(message);
      this.lacksRoom = lacksRoom;
    }

    /** False if it is the cluster that lacks room, which no smaller request would change. */
    public boolean fitsInParts() {
      return !lacksRoom;
    }
  }

  /** The same request may succeed later. A change may or may not have happened. */
  public static final class UnavailableException extends BadInputException {
    private final boolean isBusy;
    private final transient OptionalLong lateMillis;

    private UnavailableException(String message) {
      this(message, false, OptionalLong.empty());
    }

    private UnavailableException(String message, boolean isBusy, OptionalLong lateMillis) {
      super(message);
      this.isBusy = isBusy;
      this.lateMillis = lateMillis;
    }

    /** The request's age, if it was refused whole for that. */
    public OptionalLong lateMillis() {
      return lateMillis;
    }
  }

  private record Change(String key, byte[] body) {}

  private record Reply(int status, byte[] body) {}

  private final URI url;
  private final String basePath;
  private final Optional<Credentials> credentials;
  private final Optional<String> token;

  /** The credentials are used only with an https URL. */
  public ServiceClient(URI url, Optional<Credentials> credentials) {
    this(url, credentials, Optional.empty());
  }

  ServiceClient(URI url, Optional<Credentials> credentials, Optional<String> ownToken) {
    if (url.getHost() == null
        || url.getRawQuery() != null
        || !Set.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new BadInputException("a service's URL looks like http://127.0.0.1:7080, not " + url);
    }
    this.url = url;
    this.credentials = credentials.filter(_ -> url.getScheme().equals("https"));
    token = this.credentials.map(Credentials::token).or(() -> ownToken);
    basePath = url.getRawPath().replaceFirst("/$", "");
  }

  public URI url() {
    return url;
  }

  /** What goes before each request's target, since a proxy may serve each map under a path. */
  public String basePath() {
    return basePath;
  }

  public Optional<Credentials> credentials() {
    return credentials;
  }

  public JsonNode get(String target) {
    return call(target, null, 1);
  }

  /** Sends a change, and repeats it under one key while its outcome is unknown. */
  public JsonNode post(String target, String body) {
    return post(target, body.getBytes(UTF_8));
  }

  public JsonNode post(String target, byte[] body) {
    return call(target, new Change(UUID.randomUUID().toString(), body), WRITE_ATTEMPTS);
  }

  /** One attempt at a change, for a caller that repeats it under this key. */
  public JsonNode postOnce(String target, String key, String body) {
    return attempt(target, new Change(key, body.getBytes(UTF_8)));
  }

  /** Not with HttpClient, whose start and whose thread at exit add half a second to a command. */
  private Reply send(String target, @Nullable Change change) throws IOException {
    var http = (HttpURLConnection) url.resolve(basePath + target).toURL().openConnection();
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    http.setInstanceFollowRedirects(false);
    if (credentials.isPresent() && http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(credentials.get().sslContext().getSocketFactory());
    }
    token.ifPresent(it -> http.setRequestProperty("Authorization", "Bearer " + it));
    if (change != null) {
      http.setRequestProperty("Idempotency-Key", change.key());
      http.setDoOutput(true);
      http.getOutputStream().write(change.body());
    }
    int status = http.getResponseCode();
    try (InputStream body = status < 400 ? http.getInputStream() : http.getErrorStream()) {
      byte[] bytes = body == null ? new byte[0] : body.readAllBytes();
      if (status == 200 && bytes.length < http.getContentLengthLong()) {
        throw new IOException("the reply was cut short");
      }
      return new Reply(status, bytes);
    }
  }

  private JsonNode call(String target, @Nullable Change change, int attempts) {
    for (int attempt = 1, most = attempts; ; attempt++) {
      try {
        return attempt(target, change);
      } catch (UnavailableException e) {
        most = e.isBusy ? BUSY_ATTEMPTS : most;
        if (attempt >= most) {
          throw e;
        }
      }
      try {
        Thread.sleep(attempt * 250L);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new BadInputException("interrupted");
      }
    }
  }

  private JsonNode attempt(String target, @Nullable Change change) {
    try {
      return read(send(target, change));
    } catch (ConnectException _) {
      throw new UnavailableException(
          "nothing answers at " + url + "; start 'meridian serve', or correct the URL");
    } catch (IOException e) {
      // A handshake also fails if the service dies in the middle of it.
      if (e instanceof SSLHandshakeException && !(e.getCause() instanceof IOException)) {
        throw new BadInputException(
            "cannot trust %s; give its cluster's --credentials (%s)"
                .formatted(url, e.getMessage()));
      }
      throw new UnavailableException("no reply from " + url + ": " + e.getMessage());
    }
  }

  private JsonNode read(Reply reply) {
    String failure;
    JsonNode json = MissingNode.getInstance();
    try {
      json = JsonMapper.shared().readTree(reply.body());
      if (reply.status() == 200) {
        return json;
      }
      failure = json.path("message").asString("status " + reply.status());
    } catch (JacksonException _) {
      failure =
          reply.status() > 500
              ? url + " answers with status " + reply.status()
              : url + " is not a Meridian service";
    }
    throw switch (reply.status()) {
      case 413 -> new TooLargeException(failure, RefusalFields.lacksRoom(json));
      case 408, 429, 502, 503, 504 ->
          new UnavailableException(failure, reply.status() == 429, RefusalFields.lateMillis(json));
      default -> new BadInputException(failure);
    };
  }
}
