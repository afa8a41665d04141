package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The first write stalls, in a pipeline that is longer than the server has room for. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplyProbeTest {
  private static final int WRITES = 1200;

  private final CompletableFuture<Response> stalled = new CompletableFuture<>();
  private final AtomicInteger begun = new AtomicInteger();
  private final Capacity capacity = new Capacity(new Account(64 << 20), _ -> false, _ -> {});
  private WebServer server;
  private Socket socket;

  @BeforeEach
  void pipeline() throws IOException {
    Routes routes =
        new Routes()
            .post(
                "/write",
                Need.ANY_TOKEN,
                RouteInput.BODY,
                _ -> begun.incrementAndGet() == 1 ? stalled : Response.json("done").now())
            .post("/pause", Need.ANY_TOKEN, _ -> standStill());
    var options = new WebServer.Options("127.0.0.1", 0, 1, 32 << 20, Optional.empty());
    server = WebServer.start(options, routes, capacity);
    socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    String write =
        "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10000\r\n\r\n"
            + "x".repeat(10_000);
    String all = write.repeat(WRITES - 1) + write.replace("Host:", "Connection: close\r\nHost:");
    Thread.startVirtualThread(
        new FutureTask<>(() -> {
          socket.getOutputStream().write(all.getBytes(US_ASCII));
          return true;
        }));
  }

  /** Holds the server's only thread. */
  private CompletableFuture<Response> standStill() {
    new CompletableFuture<>().completeOnTimeout(true, 2200, TimeUnit.MILLISECONDS).join();
    stalled.complete(Response.json("done"));
    return stalled;
  }

  @AfterEach
  void close() throws IOException {
    socket.close();
    server.close();
  }

  private void awaitProbeOrFullRoom() throws Exception {
    while (socket.getInputStream().available() == 0 && capacity.hasRoomToPipeline(true)) {
      Thread.sleep(1);
    }
  }

  @Test
  void aWriterThatStaysIsSlowedAndNotRefused() throws Exception {
    awaitProbeOrFullRoom();
    stalled.complete(Response.json("done"));
    String replies = new String(socket.getInputStream().readAllBytes(), US_ASCII);
    assertThat(Pattern.compile("HTTP/1.1 200").matcher(replies).results().count())
        .isEqualTo(WRITES);
    assertThat(replies).startsWith("HTTP/1.1 200");
  }

  /** It would take the probes even if it had closed its sending side long ago. */
  @Test
  void afterALongPauseNoProbeVouchesForAWriter() throws Exception {
    awaitProbeOrFullRoom();
    try (var other = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      other
          .getOutputStream()
          .write("POST /pause HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .contains("HTTP/1.1 429");
    }
  }

  @Test
  void nothingMoreStartsForAWriterThatLeaves() throws Exception {
    awaitProbeOrFullRoom();
    socket.close();
    while (capacity.connections.get() > 0) Thread.sleep(1);
    stalled.complete(Response.json("done"));
    while (capacity.pipelinedBytes.get() > 0) Thread.sleep(1);
    assertThat(begun.get()).isLessThanOrEqualTo(1);
  }
}
