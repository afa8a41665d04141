package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GzipBodyTest {
  private static final int MAX_BODY = 1000;

  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private WebServer server;

  @BeforeEach
  void start() throws IOException {
    Routes.Handler note =
        call -> {
          String text = new String(call.body(), UTF_8);
          if (text.equals("deep")) throw new StackOverflowError();
          return Response.json(bodies.add(text)).now();
        };
    server =
        WebServer.start(
            new WebServer.Options("127.0.0.1", 0, 1, MAX_BODY, Optional.empty()),
            new Routes().post("/note", Need.ANY_TOKEN, RouteInput.BODY, note));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void itIsReadAsIfPlainWithinTheSameLimit() throws Exception {
    String longest = "x".repeat(MAX_BODY);
    assertThat(post(packed("one ", "", "two"))).isEqualTo(200);
    assertThat(post(packed(longest))).isEqualTo(200);
    assertThat(post(packed(longest, "x"))).isEqualTo(413);
    assertThat(bodies).containsExactly("one two", longest);
  }

  @Test
  void anUnforeseenFailureIsNotTakenForLackOfMemory() throws Exception {
    assertThat(post(packed("deep"))).isEqualTo(500);
  }

  @Test
  void anyNumberOfEmptyMembersIsPassedOver() throws Exception {
    var body = new ByteArrayOutputStream();
    byte[] empty = packed("");
    for (int i = 0; i < 100_000; i++) body.writeBytes(empty);
    body.writeBytes(packed("last"));
    var reply =
        new GzipBody(MAX_BODY, new AtomicLong(MAX_BODY))
            .answer(
                body.toByteArray(), Runnable::run, plain -> Response.of("text/plain", plain).now());

    assertThat(reply.get().body()).asString(UTF_8).isEqualTo("last");
  }

  @Test
  void oneThatIsCutShortOrDamagedReachesNoHandler() throws Exception {
    byte[] whole = packed("one ", "two");
    for (int length = 0; length <= whole.length + 3; length++) {
      if (length != packed("one ").length && length != whole.length) {
        assertThat(post(Arrays.copyOf(whole, length))).as("%d bytes", length).isEqualTo(400);
      }
    }
    whole[whole.length - 6]++;
    assertThat(post(whole)).isEqualTo(400);
    assertThat(bodies).isEmpty();
  }

  private static byte[] packed(String... members) throws IOException {
    var all = new ByteArrayOutputStream();
    for (String text : members) {
      try (var member = new GZIPOutputStream(all)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    return all.toByteArray();
  }

  private int post(byte[] body) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(server.url() + "/note"))
            .header("Content-Encoding", "gzip")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
