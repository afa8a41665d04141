package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import blackboard.wire.access.Need;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Losing packets needs privileges, so this reads the kernel's timer instead. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class ProbingTest {
  private static final String KEEPALIVE_TIMER = "02";
  private static final int TICKS_PER_SECOND = 100;

  @Test
  void aWaitingClientIsProbedWithinASecond() throws Exception {
    var waiting = new CompletableFuture<Void>();
    Routes routes =
        new Routes()
            .get(
                "/wait",
                Need.ANY_TOKEN,
                call -> {
                  call.probeClient();
                  waiting.complete(null);
                  return new CompletableFuture<>();
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      client
          .getOutputStream()
          .write("GET /wait HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
      waiting.get();
      List<String> timer = timerOf(server.port(), client.getLocalPort());
      assertThat(timer.getFirst()).isEqualTo(KEEPALIVE_TIMER);
      assertThat(Long.parseLong(timer.getLast(), 16)).isLessThanOrEqualTo(2 * TICKS_PER_SECOND);
    }
  }

  @Test
  void aClientThatHasHungUpNeedsNoProbe() throws Exception {
    var abandoned = new CompletableFuture<HttpCall>();
    var arrived = new CompletableFuture<Void>();
    Routes routes =
        new Routes()
            .get(
                "/wait",
                Need.ANY_TOKEN,
                call -> {
                  call.onAbandoned(() -> abandoned.complete(call));
                  arrived.complete(null);
                  return new CompletableFuture<>();
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes)) {
      try (var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
        client
            .getOutputStream()
            .write("GET /wait HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
        arrived.get();
      }
      assertThatNoException().isThrownBy(abandoned.get()::probeClient);
    }
  }

  private static List<String> timerOf(int localPort, int remotePort) throws Exception {
    List<String> sockets = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (Files.exists(table)) sockets.addAll(Files.readAllLines(table));
    }
    return sockets.stream()
        .map(line -> List.of(line.strip().split("\\s+", -1)))
        .filter(row -> row.get(1).endsWith(":%04X".formatted(localPort)))
        .filter(row -> row.get(2).endsWith(":%04X".formatted(remotePort)))
        .map(row -> List.of(row.get(5).split(":", -1)))
        .findFirst()
        .orElseThrow();
  }
}
