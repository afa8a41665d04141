package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Need;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WebServerTest {
  private static final int MAX_BODY = 1000;

  private final CompletableFuture<Response> slow = new CompletableFuture<>();
  private final AtomicInteger writes = new AtomicInteger();
  private final CompletableFuture<Boolean> visited = new CompletableFuture<>();
  private final Semaphore slowWrites = new Semaphore(0);
  private final Routes routes =
      new Routes()
          .get("/slow", Need.ANY_TOKEN, _ -> slow)
          .post(
              "/slow",
              Need.ANY_TOKEN,
              RouteInput.BODY,
              _ -> {
                slowWrites.release();
                return slow;
              })
          .post(
              "/later",
              Need.ANY_TOKEN,
              call ->
                  CompletableFuture.supplyAsync(
                      () -> Response.json("wrote " + writes.incrementAndGet()), call.executor()))
          .get("/visit", Need.ANY_TOKEN, _ -> Response.json(visited.complete(true)).now())
          .get("/writes", Need.ANY_TOKEN, _ -> Response.json("saw " + writes.get()).now())
          .get("/echo/{word}", Need.ANY_TOKEN, call -> Response.json(call.path("word")).now())
          .get(
              "/query",
              Need.ANY_TOKEN,
              RouteInput.ANY_PARAMETERS,
              call -> Response.json(call.parameters()).now())
          .post(
              "/size",
              Need.ANY_TOKEN,
              RouteInput.BODY,
              call -> Response.json(call.body().length).now())
          .get(
              "/release",
              Need.ANY_TOKEN,
              _ -> Response.json(slow.complete(Response.json("first"))).now())
          .post(
              "/write",
              Need.ANY_TOKEN,
              RouteInput.parameters("a"),
              _ -> Response.json(writes.incrementAndGet()).now());
  private WebServer server;

  @BeforeEach
  void start() throws IOException {
    server =
        WebServer.start(
            new WebServer.Options("127.0.0.1", 0, 1, MAX_BODY, Optional.empty()), routes);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private static String request(String line, String body, String... headers) {
    var all = new ArrayList<>(List.of(headers));
    if (all.stream().noneMatch(header -> header.startsWith("Host")))
      all.add("Host: 127.0.0.1:7101");
    return "%s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, String.join("\r\n", all), body.length(), body);
  }

  /** Sends requests on one connection without waiting, and returns all the replies. */
  private String exchange(String... requests) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket
          .getOutputStream()
          .write(
              (String.join("", requests) + request("GET /echo/end", "", "Connection: close"))
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void pipelinedRepliesKeepTheRequestsOrder() throws IOException {
    assertThat(
            exchange(
                request("GET /slow", ""),
                request("GET /echo/a+b%20c", ""),
                request("GET /release", "")))
        .containsSubsequence("\"first\"", "\"a+b c\"", "true", "\"end\"");
  }

  @Test
  void aPipelinedRequestSeesTheWritesBeforeIt() throws IOException {
    String later = request("POST /later", "");
    assertThat(exchange(later, request("GET /writes", ""), later, request("POST /write", "")))
        .containsSubsequence("wrote 1", "saw 1", "wrote 2", "\r\n\r\n3");
  }

  @Test
  void anotherSitesPageCannotWriteButCurlAndTheServersOwnPageCan() throws IOException {
    assertThat(exchange(request("POST /write", "", "Origin: http://example.test")))
        .startsWith("HTTP/1.1 403");
    assertThat(exchange(request("POST /write", "", "Origin: null"))).startsWith("HTTP/1.1 403");
    assertThat(exchange(request("POST /write", "", "Origin: http://127.0.0.1:8080")))
        .startsWith("HTTP/1.1 403");
    assertThat(
            exchange(
                request(
                    "POST /write",
                    "",
                    "Host: 127.0.0.1.example.test",
                    "Origin: http://127.0.0.1.example.test")))
        .startsWith("HTTP/1.1 403");
    assertThat(writes).hasValue(0);
    assertThat(
            exchange(
                request("POST /write", ""),
                request("POST /write", "", "Origin: http://127.0.0.1:7101")))
        .doesNotContain("403");
    assertThat(writes).hasValue(2);
  }

  @Test
  void limitsAndMistakesGetJsonErrorsAndTheConnectionGoesOn() throws IOException {
    assertThat(
            exchange(
                request("POST /write", "x".repeat(MAX_BODY + 1)),
                request("GET /none", ""),
                request("GET /write", ""),
                request("GET /echo/%zz", "")))
        .containsSubsequence(
            "413",
            "too_large",
            "404",
            "not_found",
            "405",
            "wrong_method",
            "400",
            "bad_request",
            "\"end\"");
    assertThat(writes).hasValue(0);
  }

  @Test
  void tooManyBytesOfOpenRequestsGet429UntilSomeEnd() throws Exception {
    String full = request("POST /slow", "x".repeat(MAX_BODY));
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      var open = Stream.generate(() -> clients.submit(() -> exchange(full))).limit(8).toList();
      slowWrites.acquire(8);
      assertThat(exchange(full, request("GET /release", "")))
          .containsSubsequence("429 Too Many", "busy", "true");
      for (var each : open) assertThat(each.get()).startsWith("HTTP/1.1 200").contains("first");
    }
    assertThat(exchange(full)).startsWith("HTTP/1.1 200").contains("first");
  }

  @Test
  void aTargetsTextArrivesAsItWasMeant() throws IOException {
    assertThat(
            exchange(
                request("GET /query?a=x;b=y&name=Zoë+%C3%AB", ""),
                request("GET /echo/Zoë", ""),
                request(
                    "GET /query?"
                        + IntStream.range(0, 1024).mapToObj(i -> "a" + i + "=1&").collect(joining())
                        + "last=2",
                    "")))
        .containsSubsequence("{\"a\":[\"x;b=y\"],\"name\":[\"Zoë ë\"]}", "\"Zoë\"", "\"last\"");
  }

  @Test
  void inputThatTheHandlerWouldIgnoreIsRefusedBeforeItRuns() throws IOException {
    assertThat(
            exchange(
                request("POST /write", "a=1"),
                request("POST /write?b=1", ""),
                request("POST /write?a=1&a=2", ""),
                request("GET /writes?a=1", "")))
        .containsSubsequence(
            "takes no body", "no parameter 'b'; it takes a", "a only once", "it takes none");
    assertThat(writes).hasValue(0);
    exchange(request("POST /write?a=1", "{ }\n"), request("POST /write?", ""));
    assertThat(writes).hasValue(2);
  }

  @Test
  void aTargetThatIsNotUtf8IsRefused() throws IOException {
    assertThat(exchange(request("GET /query?name=Zo%EB", ""), request("GET /echo/Zo%EB", "")))
        .containsSubsequence("400 Bad", "not UTF-8", "400 Bad", "not UTF-8");
  }

  @Test
  void aTargetMayBeAWholeUrl() throws IOException {
    assertThat(exchange(request("GET http://127.0.0.1:7101/query?a=1", "")))
        .containsSubsequence("200 OK", "{\"a\":[\"1\"]}", "\"end\"");
  }

  @Test
  void aWholeUrlsHostCountsAndNotTheHeader() throws IOException {
    assertThat(exchange(request("POST http://example.test/write", ""))).startsWith("HTTP/1.1 403");
    assertThat(exchange(request("POST http://localhost/write", "", "Host: example.test")))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aRequestThatCouldBeMisreadIsRefusedWithItsOwnStatus() throws IOException {
    String post = "POST /write HTTP/1.1\r\nHost: localhost\r\n";
    String tooLong = "x".repeat(HttpRules.MAX_URL_BYTES);
    var statuses =
        Map.of(
            "POST /write HTTP/1.1\r\n\r\n",
            400,
            post + "Host: example.test\r\n\r\n",
            400,
            post + "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n",
            400,
            post + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
            501,
            request("POST /write", "x", "Content-Encoding: br"),
            415,
            request("POST /write?" + tooLong, ""),
            414,
            request("POST /write", "", "Cookie: " + "x".repeat(HttpRules.MAX_HEAD_BYTES)),
            431);
    for (var each : statuses.entrySet()) {
      assertThat(exchange(each.getKey(), request("POST /write", "")))
          .startsWith("HTTP/1.1 " + each.getValue())
          .containsOnlyOnce("content-length");
    }
    assertThat(writes).hasValue(0);
    assertThat(exchange("POST /write HTTP/1.0\r\nCookie: " + "x".repeat(20_000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aReplyIsDatedAndNeverCachedAndAWrongMethodHearsTheRightOnes() throws IOException {
    assertThat(exchange(request("PUT /slow", "")))
        .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT\r\n")
        .contains("cache-control: no-store", "allow: GET, HEAD, POST");
  }

  /** Python's urllib, for one, asks to close, and reads only once it has sent the whole body. */
  @Test
  void aRefusalReachesAClientThatIsStillSending() throws IOException {
    assertThat(exchange(request("POST /write", "x".repeat(30 << 20), "Connection: close")))
        .startsWith("HTTP/1.1 413");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "xxx"})
  void aBodyThatStopsArrivingGivesItsRoomBack(String part) throws IOException {
    var rounds = new Rounds(Rounds::lookThenSleep, () -> 0);
    var inbox = new Inbox(new EmbeddedChannel(), _ -> rounds, () -> 0, 0);
    var room = new AtomicLong(MAX_BODY);
    var options = new WebServer.Options("127.0.0.1", 0, 1, MAX_BODY, Optional.empty());
    var channel =
        new EmbeddedChannel(
            new HttpRequestDecoder(),
            new Conversation(
                routes,
                options,
                room,
                Capacity.alone(),
                new ConnectionLimit.Guest(
                    new Presence(inbox, new ProcessFreezes(() -> 0), () -> 0)),
                new EmbeddedChannel()::eventLoop));
    String cut = request("POST /write", part + "?").replace("?", "");
    channel.writeInbound(Unpooled.copiedBuffer(cut, UTF_8));
    assertThat(room).hasValue(MAX_BODY - part.length());
    assertThat(channel.pipeline().get(IdleStateHandler.class)).isNotNull();
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    assertThat(channel.<FullHttpResponse>readOutbound().status().code()).isEqualTo(408);
    assertThat(room).hasValue(MAX_BODY);
    assertThat(writes).hasValue(0);
  }

  @Test
  void damagedRequestsCostOnlyTheirOwnConnections() throws IOException {
    byte[] good =
        (request("GET http://localhost/query?a=%C3%AB", "", "Origin: http://localhost")
                + request("POST /size", "body", "Expect: 100-continue")
                + "POST /size HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "3;x=y\r\nabc\r\n0\r\nLast: 1\r\n\r\n"
                + request("HEAD /echo/%41", ""))
            .getBytes(UTF_8);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 3000; i++) {
      byte[] bad = good.clone();
      for (int left = random.nextInt(1, 5); left > 0; left--) {
        bad[random.nextInt(bad.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : good[random.nextInt(good.length)];
      }
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
        socket.getOutputStream().write(bad);
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .as(new String(bad, UTF_8))
            .startsWith("HTTP/1.1 ")
            .doesNotContain("HTTP/1.1 500");
      }
    }
    assertThat(exchange(request("POST /size", "x".repeat(MAX_BODY)))).startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"If-Match: \"1\"", "If-Match: *", "If-None-Match: *"})
  void aChangeWithAConditionThatCannotBeCheckedIsRefused(String header) throws IOException {
    String head = "POST /later HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";

    assertThat(exchange(head + header + "\r\n\r\n")).startsWith("HTTP/1.1 412");
    assertThat(writes).hasValue(0);
    assertThat(exchange(head + "If-None-Match: \"1\"\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void nothingRunsAfterARequestThatClosesTheConnection() throws IOException {
    assertThat(
            exchange(request("GET /echo/a", "", "Connection: close"), request("POST /write", "")))
        .containsOnlyOnce("200 OK");
    // The one thread has then finished with the first connection.
    exchange();
    assertThat(writes).hasValue(0);
  }

  @Test
  void chunkedBodiesAreJoinedAndLimitedAndHeadHasNoBody() throws IOException {
    String head = "POST /size HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
    String chunk = "12c\r\n" + "x".repeat(300) + "\r\n";
    assertThat(
            exchange(
                head + chunk.repeat(3) + "0\r\n\r\n",
                head + chunk.repeat(5) + "0\r\n\r\n",
                request("HEAD /echo/hidden", "")))
        .containsSubsequence("\r\n\r\n900", "413", "content-length: 8", "\"end\"")
        .doesNotContain("hidden");
  }

  @Test
  void aClientThatAsksFirstIsToldToGoOnAfterTheEarlierReplies() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.setSoTimeout(20_000);
      String asking = request("POST /size", "?", "Expect: 100-continue", "Connection: close");
      String held = request("GET /slow", "") + request("GET /visit", "") + asking.replace("?", "");
      socket.getOutputStream().write(held.getBytes(UTF_8));
      visited.join();
      exchange(request("GET /release", ""));
      var heard = new StringBuilder();
      while (heard.indexOf("100 Continue") < 0) heard.append((char) socket.getInputStream().read());
      socket.getOutputStream().write('?');
      heard.append(new String(socket.getInputStream().readAllBytes(), UTF_8));
      assertThat(heard).containsSubsequence("\"first\"", "100 Continue", "200 OK").endsWith("1");
    }
  }

  @Test
  void beyondLoopbackItNeedsCredentials() {
    var open = new WebServer.Options("0.0.0.0", 0, 1, MAX_BODY, Optional.empty());
    assertThatThrownBy(() -> WebServer.start(open, routes))
        .hasMessageContaining("needs credentials");
  }

  @Test
  void withCredentialsOnlyTheTokenGetsIn(@TempDir Path folder) throws Exception {
    Authority.issue(folder, List.of("127.0.0.1"));
    Credentials credentials = Credentials.load(folder);
    var security = Optional.of(WebServer.Security.of(credentials));
    String login =
        "Basic "
            + Base64.getEncoder().encodeToString(("any:" + credentials.token()).getBytes(UTF_8));
    try (var secure =
            WebServer.start(new WebServer.Options("127.0.0.1", 0, 1, MAX_BODY, security), routes);
        var client = HttpClient.newBuilder().sslContext(credentials.sslContext()).build()) {
      for (var attempt :
          Map.of(
                  "Bearer wrong",
                  401,
                  "Basic !",
                  401,
                  "Bearer " + credentials.token(),
                  200,
                  login,
                  200)
              .entrySet()) {
        var request =
            HttpRequest.newBuilder(URI.create(secure.url() + "/echo/x"))
                .header("Authorization", attempt.getKey())
                .build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(attempt.getValue());
      }
      var sockets = credentials.sslContext().getSocketFactory();
      try (Socket socket = sockets.createSocket("127.0.0.1", secure.port())) {
        String large = request("POST /write", "x".repeat(30 << 20), "Connection: close");
        socket.getOutputStream().write(large.getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 401");
      }
    }
  }
}
