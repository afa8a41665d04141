package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause is a jump of the clock while the server's only worker is held. */
@Timeout(60)
class ProcessFreezesTest {
  private final AtomicLong nanos = new AtomicLong();
  private final WebServer.Threads threads = new WebServer.Threads(1, Capacity.alone(), this::clock);
  private final CompletableFuture<HttpCall> held = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();
  private final List<String> applied = new CopyOnWriteArrayList<>();
  private WebServer server;

  @BeforeEach
  void start() throws IOException {
    Routes routes =
        new Routes()
            .get("/read", Need.ANY_TOKEN, _ -> Response.json("read").now())
            .post(
                "/hold",
                Need.ANY_TOKEN,
                call -> {
                  held.complete(call);
                  resumed.join();
                  call.requireTimely();
                  return Response.json("applied").now();
                })
            .post(
                "/wait",
                Need.ANY_TOKEN,
                call -> {
                  held.complete(call);
                  return new CompletableFuture<>();
                })
            .post(
                "/write/{name}",
                Need.ANY_TOKEN,
                call -> {
                  applied.add(call.path("name"));
                  return Response.json("applied").now();
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    server = WebServer.start(options, routes, threads);
  }

  @AfterEach
  void stop() {
    resumed.complete(null);
    threads.close();
  }

  private long clock() {
    return System.nanoTime() + nanos.get();
  }

  private Socket send(String line) throws IOException {
    return send(new Socket(InetAddress.getLoopbackAddress(), server.port()), line);
  }

  private static Socket send(Socket socket, String line) throws IOException {
    socket
        .getOutputStream()
        .write((line + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static String status(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  private void resumeAfter(Duration pause) {
    nanos.addAndGet(pause.toNanos());
    resumed.complete(null);
  }

  @Test
  void aClientThatWaitsAndThenHangsUpHasGivenUp() throws Exception {
    var hungUp = new CompletableFuture<Boolean>();
    try (var _ = send("POST /wait")) {
      HttpCall call = held.join();
      call.onAbandoned(() -> hungUp.complete(call.isGivenUp()));
      Thread.sleep(150);
      assertThat(call.isGivenUp()).isFalse();
    }

    assertThat(hungUp.join()).isTrue();
  }

  @Test
  void aHangUpDuringAPauseCountsBeforeItsConnectionIsRead() throws IOException {
    try (var gone = send("POST /hold")) {
      HttpCall call = held.join();
      gone.shutdownOutput();
      nanos.addAndGet(Duration.ofSeconds(3).toNanos());

      assertThat(call.isInDoubt()).isTrue();
      resumed.complete(null);
      while (call.isInDoubt()) Thread.onSpinWait();
      assertThat(call.isGivenUp()).isTrue();
    }
  }

  @Test
  void aClientThatWaitsThroughAPauseHasNotGivenUp() throws IOException {
    try (var _ = send("POST /wait")) {
      HttpCall call = held.join();
      nanos.addAndGet(Duration.ofSeconds(3).toNanos());

      while (call.isInDoubt()) Thread.onSpinWait();
      assertThat(call.isGivenUp()).isFalse();
    }
  }

  @Test
  void whatLayThroughALongPauseIsRefusedAndLaterChangesApply() throws IOException {
    try (var kept = new Socket(InetAddress.getLoopbackAddress(), server.port());
        var begun = send("POST /hold")) {
      held.join();
      try (var write = send("POST /write/old");
          var read = send("GET /read")) {
        send(kept, "POST /write/older");
        resumeAfter(Duration.ofMinutes(12));

        assertThat(List.of(status(begun), status(kept), status(write))).containsOnly("503");
        assertThat(status(read)).isEqualTo("200");
      }
    }
    while (applied.isEmpty()) {
      try (var retry = send("POST /write/new")) {
        assertThat(status(retry)).isIn("200", "503");
      }
    }
    assertThat(applied).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 900, 3000})
  void afterAShortPauseOnlyThoseWhoStillWaitAreServed(long millis) throws IOException {
    try (var begun = send("POST /hold")) {
      held.join();
      try (var gone = send("POST /write/gone");
          var waiting = send("POST /write/waiting")) {
        gone.shutdownOutput();
        resumeAfter(Duration.ofMillis(millis));

        assertThat(List.of(status(begun), status(waiting))).containsOnly("200");
        gone.getInputStream().readAllBytes();
        assertThat(applied).containsExactly("waiting");
      }
    }
  }
}
