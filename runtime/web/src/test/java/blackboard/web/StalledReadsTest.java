package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import blackboard.wire.memory.Account;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A pipeline that only reads can overwrite nothing, so a pause is no reason to refuse it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledReadsTest {
  private static final int READS = 20_000;

  /** It is long, so that one read of the socket cannot fill the server's room. */
  private static final String READ =
      "GET /read HTTP/1.1\r\nHost: localhost\r\nPadding: " + "x".repeat(1000) + "\r\n\r\n";

  private final AtomicInteger begun = new AtomicInteger();

  private CompletableFuture<Response> read(Call call) {
    if (begun.incrementAndGet() == 1000) {
      // It holds the server's only thread.
      new CompletableFuture<>().completeOnTimeout(true, 2200, MILLISECONDS).join();
    }
    return new CompletableFuture<Response>()
        .completeOnTimeout(Response.json("done"), 10, MILLISECONDS);
  }

  @Test
  void allAreServedAfterThePause() throws Exception {
    Routes routes = new Routes().get("/read", Need.ANY_TOKEN, this::read);
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    var capacity = new Capacity(new Account(64 << 20), _ -> false, _ -> {});
    String all = READ.repeat(READS - 1) + READ.replace("Host:", "Connection: close\r\nHost:");
    try (var server = WebServer.start(options, routes, capacity);
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> {
            socket.getOutputStream().write(all.getBytes(US_ASCII));
            return true;
          }));
      String replies = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(Pattern.compile("HTTP/1.1 200").matcher(replies).results().count())
          .isEqualTo(READS);
    }
  }
}
