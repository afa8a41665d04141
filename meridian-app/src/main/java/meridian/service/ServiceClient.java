package meridian.service;

import blackboard.net.Credentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import meridian.graph.BadInputException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls a service and waits, for the shell's commands. Any failure is worded for the user. */
public final class ServiceClient {
  private static final int WRITE_ATTEMPTS = 5;

  /** Over a minute in all, since a long file can be sent faster than it is applied. */
  private static final int BUSY_ATTEMPTS = 25;

  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final URI url;
  private final Optional<Credentials> credentials;
  private final HttpClient http;

  /** The credentials are used only with an https URL. */
  public ServiceClient(URI url, Optional<Credentials> credentials) {
    if (url.getHost() == null
        || !Set.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new BadInputException("a service's URL looks like http://127.0.0.1:7080, not " + url);
    }
    this.url = url;
    this.credentials = credentials.filter(_ -> url.getScheme().equals("https"));
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    this.credentials.ifPresent(c -> builder.sslContext(c.sslContext()));
    http = builder.build();
  }

  public URI url() {
    return url;
  }

  public Optional<Credentials> credentials() {
    return credentials;
  }

  public JsonNode get(String target) {
    return call(request(target).build(), 1);
  }

  /** Sends a change, and repeats it under one key while its outcome is unknown. */
  public JsonNode post(String target, String body) {
    return call(
        request(target)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        WRITE_ATTEMPTS);
  }

  private HttpRequest.Builder request(String target) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(target)).timeout(TIMEOUT);
    credentials.ifPresent(c -> request.header("Authorization", "Bearer " + c.token()));
    return request;
  }

  private JsonNode call(HttpRequest request, int attempts) {
    String failure = "";
    try {
      for (int attempt = 0, most = attempts; attempt < most; attempt++) {
        Thread.sleep(attempt * 250L);
        try {
          HttpResponse<byte[]> reply = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
          JsonNode json = JsonMapper.shared().readTree(reply.body());
          if (reply.statusCode() == 200) {
            return json;
          }
          failure = json.path("message").asString("status " + reply.statusCode());
          if (reply.statusCode() == 429) {
            most = BUSY_ATTEMPTS;
          } else if (reply.statusCode() != 503) {
            break;
          }
        } catch (ConnectException _) {
          failure = "nothing answers at " + url + "; start 'meridian serve', or correct the URL";
        } catch (IOException e) {
          failure = "no reply from " + url + ": " + e.getMessage();
        }
      }
    } catch (JacksonException _) {
      failure = url + " is not a Meridian service";
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      failure = "interrupted";
    }
    throw new BadInputException(failure);
  }
}
