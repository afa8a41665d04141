package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Need;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients that close their sending side and go on reading. The server's clock stands still, so a
 * hang-up is as prompt on a busy machine as on an idle one.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HalfCloseTest {
  @Parameter boolean isSecure;
  @TempDir Path folder;

  private final AtomicInteger changes = new AtomicInteger();
  private final CompletableFuture<Void> asked = new CompletableFuture<>();
  private final CompletableFuture<HttpCall> waiting = new CompletableFuture<>();
  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final CompletableFuture<Void> halfClosed = new CompletableFuture<>();
  private volatile long nowNanos = 1;
  private String token = "";
  private WebServer.Threads threads;
  private WebServer server;

  private static CompletableFuture<Response> later(Object body) {
    return new CompletableFuture<Response>()
        .completeOnTimeout(Response.json(body), 50, MILLISECONDS);
  }

  private CompletableFuture<Response> never(HttpCall call) {
    call.onAbandoned(() -> abandoned.complete(null));
    asked.complete(null);
    waiting.complete(call);
    return new CompletableFuture<>();
  }

  private CompletableFuture<Response> holdingTheThread(HttpCall call) {
    asked.complete(null);
    halfClosed.join();
    nowNanos = SECONDS.toNanos(1);
    return call.whileConnected(later("held"));
  }

  private Socket connect() throws Exception {
    Routes routes =
        new Routes()
            .get("/read", Need.ANY_TOKEN, call -> call.whileConnected(later("read")))
            .get("/held", Need.ANY_TOKEN, this::holdingTheThread)
            .get("/wait", Need.ANY_TOKEN, this::never)
            .get("/large", Need.ANY_TOKEN, _ -> Response.json("x".repeat(20 << 20) + "end").now())
            .post("/write", Need.ANY_TOKEN, _ -> later("change " + changes.incrementAndGet()))
            .post("/wait", Need.ANY_TOKEN, this::never)
            .post(
                "/take",
                Need.ANY_TOKEN,
                call -> {
                  call.probeClient();
                  return never(call);
                });
    Optional<Credentials> credentials = Optional.empty();
    if (isSecure) {
      Authority.issue(folder, List.of("127.0.0.1"));
      credentials = Optional.of(Credentials.load(folder));
      token = "Authorization: Bearer " + credentials.get().token() + "\r\n";
    }
    threads = new WebServer.Threads(1, Capacity.alone(), () -> nowNanos);
    var options =
        new WebServer.Options("127.0.0.1", 0, 1, 10, credentials.map(WebServer.Security::of));
    server = WebServer.start(options, routes, threads);
    return isSecure
        ? credentials.get().sslContext().getSocketFactory().createSocket("127.0.0.1", server.port())
        : new Socket(InetAddress.getLoopbackAddress(), server.port());
  }

  @AfterEach
  void stop() {
    server.close();
    threads.close();
  }

  private void send(Socket client, String... requests) throws IOException {
    var text = new StringBuilder();
    for (String request : requests) {
      text.append(request + " HTTP/1.1\r\nHost: 127.0.0.1\r\n" + token + "\r\n");
    }
    client.getOutputStream().write(text.toString().getBytes(US_ASCII));
  }

  private static String halfCloseAndRead(Socket client) throws IOException {
    client.shutdownOutput();
    return new String(client.getInputStream().readAllBytes(), US_ASCII);
  }

  @Test
  void everyRequestIsAnsweredInOrder() throws Exception {
    try (Socket client = connect()) {
      send(client, "POST /write", "GET /read", "POST /write", "POST /write");

      assertThat(halfCloseAndRead(client))
          .containsSubsequence(
              "HTTP/1.1 200",
              "change 1",
              "HTTP/1.1 200",
              "read",
              "HTTP/1.1 200",
              "change 2",
              "HTTP/1.1 200",
              "change 3");
    }
  }

  @Test
  void aReplyThatIsUnderWayIsSentWhole() throws Exception {
    try (Socket client = connect()) {
      send(client, "GET /large");
      assertThat(client.getInputStream().read()).isEqualTo('H');

      assertThat(halfCloseAndRead(client).strip().endsWith("end\"")).isTrue();
    }
  }

  @Test
  void oneThatHadWaitedHasGivenUpAndIsToldSo() throws Exception {
    try (Socket client = connect()) {
      send(client, "POST /wait", "POST /write");
      asked.get();
      nowNanos = SECONDS.toNanos(1);

      assertThat(halfCloseAndRead(client)).startsWith("HTTP/1.1 408").contains("hung_up");
      assertThat(abandoned).isDone();
      assertThat(changes).hasValue(0);
    }
  }

  @Test
  void readsAreAnsweredHoweverLateTheServerFindsTheHangUp() throws Exception {
    try (Socket client = connect()) {
      send(client, "GET /held", "GET /read");
      asked.get();
      client.shutdownOutput();
      halfClosed.complete(null);

      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
          .containsSubsequence("HTTP/1.1 200", "held", "HTTP/1.1 200", "read");
    }
  }

  @Test
  void aReadThatIsKnownToHaveWaitedIsGivenUp() throws Exception {
    try (Socket client = connect()) {
      send(client, "GET /wait");
      HttpCall call = waiting.get();
      var swept = new CompletableFuture<Void>();
      // A request that came with the handshake starts before its socket has joined the thread.
      call.executor()
          .execute(() -> {
            nowNanos = SECONDS.toNanos(1);
            afterRounds(3, call, swept);
          });
      swept.get();

      assertThat(halfCloseAndRead(client)).startsWith("HTTP/1.1 408");
      assertThat(abandoned).isDone();
    }
  }

  private static void afterRounds(int count, HttpCall call, CompletableFuture<Void> done) {
    if (count == 0) done.complete(null);
    else call.afterNextRound().execute(() -> afterRounds(count - 1, call, done));
  }

  @Test
  void aTakeIsGivenUpHoweverSoon() throws Exception {
    try (Socket client = connect()) {
      send(client, "POST /take");

      assertThat(halfCloseAndRead(client)).startsWith("HTTP/1.1 408");
      assertThat(abandoned).isDone();
    }
  }

  @Test
  void theWaitOfOneThatClosedWhollyEndsAndNoLaterChangeStarts() throws Exception {
    try (Socket client = connect()) {
      send(client, "POST /wait", "POST /write");
      asked.get();
    }

    abandoned.get();
    assertThat(changes).hasValue(0);
  }
}
