package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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

  private static CompletableFuture<Response> after(long millis, String text) {
    return new CompletableFuture<Response>()
        .completeOnTimeout(Response.json(text), millis, MILLISECONDS);
  }

  @Test
  void allAreServedAfterTheServerStoodStill() throws Exception {
    assertAllAreServed(
        0,
        () -> {
          // It holds the server's only thread.
          if (begun.incrementAndGet() == 1000) after(2200, "").join();
          return after(10, "done");
        });
  }

  /** Large replies fill the socket, while a later read is still under way. */
  @Test
  void allAreServedAfterTheClientLeftRepliesUnread() throws Exception {
    assertAllAreServed(
        1500,
        () -> {
          int number = begun.incrementAndGet();
          if (number == 1) return after(50, "x".repeat(12 << 20));
          return after(number == 2 ? 1000 : 0, "done");
        });
  }

  /** The probes that keep the reads going show nothing about the sending side. */
  @Test
  void theWriteBehindThemIsNotMadeForAClientThatLeftMeanwhile() throws Exception {
    var left = new CompletableFuture<Boolean>();
    var writes = new AtomicInteger();
    Routes routes =
        new Routes()
            .get(
                "/read",
                Need.ANY_TOKEN,
                _ -> {
                  if (begun.incrementAndGet() > 1) return Response.json("done").now();
                  left.thenCompose(_ -> after(2200, "")).join();
                  return after(500, "done");
                })
            .post("/write", Need.ANY_TOKEN, _ -> Response.json(writes.incrementAndGet()).now());
    String read = READ.replace("x".repeat(1000), "x".repeat(100));
    String write = read.replace("GET /read", "POST /write");
    try (var server = start(routes);
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write((read.repeat(3000) + write.repeat(2000)).getBytes(US_ASCII));
      socket.shutdownOutput();
      left.complete(true);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(writes).hasValue(0);
  }

  private static WebServer start(Routes routes) throws IOException {
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    var capacity = new Capacity(new Account(64 << 20), _ -> false, _ -> {});
    return WebServer.start(options, routes, capacity);
  }

  private static void assertAllAreServed(
      long unreadMillis, Supplier<CompletableFuture<Response>> read) throws Exception {
    Routes routes = new Routes().get("/read", Need.ANY_TOKEN, _ -> read.get());
    String all = READ.repeat(READS - 1) + READ.replace("Host:", "Connection: close\r\nHost:");
    try (var server = start(routes);
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> {
            socket.getOutputStream().write(all.getBytes(US_ASCII));
            return true;
          }));
      Thread.sleep(unreadMillis);
      String replies = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(Pattern.compile("HTTP/1.1 200").matcher(replies).results().count())
          .isEqualTo(READS);
    }
  }
}
