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
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Looking for hang-ups finds those behind any pipeline, and costs the other clients nothing. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PresenceTest {
  private static final String WRITE = "POST /write HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final String WAIT = WRITE.replace("write", "wait");
  private static final String LAST = WRITE.replace("Host", "Connection: close\r\nHost");
  private static final long ROOMY = 4L << 30;
  private static final long CRAMPED = 32 << 20;
  private static final int DEEP = 20_000;

  private final AtomicInteger writes = new AtomicInteger();
  private final LinkedBlockingQueue<HttpCall> waiting = new LinkedBlockingQueue<>();
  private final CompletableFuture<Response> awaited = new CompletableFuture<>();
  private WebServer server;

  private void start(long memoryBytes) throws IOException {
    Routes routes =
        new Routes()
            .post(
                "/wait",
                Need.ANY_TOKEN,
                call -> {
                  waiting.add(call);
                  return awaited;
                })
            .post(
                "/write",
                Need.ANY_TOKEN,
                call ->
                    CompletableFuture.supplyAsync(
                        () -> Response.json(writes.incrementAndGet()), call.executor()));
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    server = WebServer.start(options, routes, new Capacity(new Account(memoryBytes), 3, _ -> {}));
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), server.port());
  }

  private static Socket send(Socket socket, String requests) throws IOException {
    socket.getOutputStream().write(requests.getBytes(US_ASCII));
    return socket;
  }

  private static void awaitHangUp(HttpCall call) {
    var hungUp = new CompletableFuture<Boolean>();
    call.onAbandoned(() -> hungUp.complete(true));
    hungUp.join();
  }

  /** On a busy machine a try may be slow, and so count as given up. */
  @Test
  void aClientThatSendsAndClosesAfterALongSilenceHasNotGivenUp() throws Exception {
    start(ROOMY);
    HttpCall call = null;
    while (call == null || call.isGivenUp()) {
      try (Socket socket = connect()) {
        Thread.sleep(500);
        send(socket, WAIT);
      }
      call = waiting.poll(1, TimeUnit.SECONDS);
      if (call != null) awaitHangUp(call);
      Thread.sleep(500);
    }
    assertThat(call.isInDoubt()).isFalse();
  }

  @Test
  void aHangUpIsFoundBehindMoreRequestsThanFitInMemory() throws Exception {
    start(CRAMPED);
    HttpCall first;
    try (var _ = send(connect(), WAIT + WRITE.repeat(DEEP))) {
      first = waiting.take();
      Thread.sleep(150);
    }
    awaitHangUp(first);

    assertThat(first.isGivenUp()).isTrue();
    assertThat(writes).hasValue(0);
  }

  private String repliesToDeepPipeline() throws Exception {
    try (Socket socket = connect();
        var sender = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = sender.submit(() -> send(socket, WAIT + WRITE.repeat(DEEP) + LAST));
      HttpCall first = waiting.take();
      Thread.sleep(600);
      while (first.isInDoubt()) Thread.sleep(1);
      awaited.complete(Response.json("at last"));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private static long successes(String replies) {
    return Pattern.compile("200 OK").matcher(replies).results().count();
  }

  @Test
  void aDeepPipelineIsServedWhole() throws Exception {
    start(ROOMY);
    assertThat(successes(repliesToDeepPipeline())).isEqualTo(DEEP + 2);
  }

  @Test
  void aPipelineThatWaitsLeavesRoomForOneThatFlows() throws Exception {
    start(16 * CRAMPED);
    try (var sender = Executors.newVirtualThreadPerTaskExecutor();
        Socket waiter = connect();
        Socket writer = connect()) {
      sender.submit(() -> send(waiter, WAIT + WRITE.repeat(50 * DEEP))).get();
      var _ = sender.submit(() -> send(writer, WRITE.repeat(1000) + LAST));

      assertThat(successes(new String(writer.getInputStream().readAllBytes(), US_ASCII)))
          .isEqualTo(1001);
    }
  }

  @Test
  void whatDoesNotFitBehindARequestThatWaitsIsRefusedAndNeverRuns() throws Exception {
    start(CRAMPED);
    String replies = repliesToDeepPipeline();

    assertThat(replies.substring(replies.lastIndexOf("HTTP/1.1"))).startsWith("HTTP/1.1 429");
    assertThat(successes(replies)).isEqualTo(writes.get() + 1L).isBetween(256L, (long) DEEP);
  }
}
