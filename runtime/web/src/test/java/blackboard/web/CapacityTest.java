package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Need;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CapacityTest {
  private static final int MOST_CONNECTIONS = 8;
  private static final int LARGE = 16 << 20;

  private final Account memory = new Account(3L * 2 * LARGE);
  private final List<String> log = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Response> slow = new CompletableFuture<>();
  private final Semaphore arrived = new Semaphore(0);
  private final Routes routes =
      new Routes()
          .get("/quick", Need.ANY_TOKEN, _ -> Response.json(Thread.currentThread().getName()).now())
          .get(
              "/slow",
              Need.ANY_TOKEN,
              _ -> {
                arrived.release();
                return slow;
              })
          .get(
              "/large",
              Need.ANY_TOKEN,
              RouteInput.parameters("wait_ms"),
              call ->
                  call.reserve(
                          LARGE, Duration.ofMillis(call.number("wait_ms", 0, 60_000).orElse(0)))
                      .thenApply(_ -> Response.of("text/plain", new byte[LARGE])));
  private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
  private Capacity capacity = new Capacity(memory, count -> count >= MOST_CONNECTIONS, log::add);
  private WebServer server;

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) each.close();
  }

  private void start(Optional<WebServer.Security> security) throws IOException {
    server =
        WebServer.start(new WebServer.Options("127.0.0.1", 0, 2, 10, security), routes, capacity);
    opened.add(server);
  }

  private Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    opened.add(socket);
    return socket;
  }

  private static Socket send(Socket socket, String target, String headers) throws IOException {
    String request = "GET " + target + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n";
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private Socket ask(String target) throws IOException {
    return send(connect(), target, "Connection: close\r\n");
  }

  private static String read(Socket socket, int bytes) throws IOException {
    return new String(socket.getInputStream().readNBytes(bytes), ISO_8859_1);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) Thread.sleep(1);
  }

  @Test
  void aFullPortClosesIdleConnectionsAndKeepsThoseThatWaitForReplies() throws Exception {
    start(Optional.empty());
    Socket waiting = ask("/slow");
    arrived.acquire();
    Socket firstIdle = connect();
    for (int i = 0; i < MOST_CONNECTIONS; i++) connect();
    assertThat(read(ask("/quick"), 12)).isEqualTo("HTTP/1.1 200");
    assertThat(capacity.connections.get()).isLessThanOrEqualTo(MOST_CONNECTIONS);
    assertThat(firstIdle.getInputStream().read()).isEqualTo(-1);
    slow.complete(Response.json("at last"));
    assertThat(read(waiting, 1000)).contains("at last");
    assertThat(log).singleElement().asString().contains("new HTTP connections must wait");
  }

  @Test
  void aReplyIsChargedUntilItIsReadOrItsClientHasGone() throws Exception {
    start(Optional.empty());
    Socket slowReader = ask("/large");
    Socket quitter = ask("/large");
    assertThat(read(slowReader, 12) + read(quitter, 12)).doesNotContain("429");
    assertThat(memory.heldBytes()).isEqualTo(2L * LARGE);
    assertThat(read(ask("/large"), 1000)).startsWith("HTTP/1.1 429");
    assertThat(log).singleElement().asString().contains("overloaded");

    Socket patient = ask("/large?wait_ms=60000");
    await(() -> capacity.line.length() == 1);
    assertThat(read(ask("/quick"), 12)).isEqualTo("HTTP/1.1 200");
    quitter.close();
    assertThat(read(patient, 2 * LARGE).length()).isGreaterThan(LARGE);
    assertThat(read(slowReader, 2 * LARGE).length()).isGreaterThan(LARGE);
    await(() -> memory.heldBytes() == 0);
  }

  @Test
  void everyConnectionOfATlsBurstIsServedAndNotByTheThreadsThatShakeHands(@TempDir Path folder)
      throws Exception {
    Authority.issue(folder, List.of("127.0.0.1"));
    Credentials credentials = Credentials.load(folder);
    capacity = Capacity.alone();
    start(Optional.of(WebServer.Security.of(credentials)));
    String token = "Authorization: Bearer " + credentials.token() + "\r\n";
    var sockets = credentials.sslContext().getSocketFactory();
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      var replies =
          IntStream.range(0, 200)
              .mapToObj(_ ->
                  clients.submit(() -> {
                    try (Socket socket = sockets.createSocket("127.0.0.1", server.port())) {
                      send(socket, "/quick", token);
                      return read(send(socket, "/quick", token + "Connection: close\r\n"), 2000);
                    }
                  }))
              .toList();
      for (var reply : replies) {
        assertThat(reply.get()).containsSubsequence("\"http-", "\"http-").doesNotContain("accept");
      }
    }
    await(() -> capacity.connections.get() == 0);
  }
}
