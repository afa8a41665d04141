package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Need;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrewTest {
  private static final int THREADS = 16;

  private final Staffing staffing = new Staffing(THREADS);
  private int working = THREADS;

  private int after(int millis, double cores) {
    for (int passed = 0; passed < millis; ) {
      passed += staffing.millisToNextLook();
      double[] busy = new double[THREADS];
      Arrays.fill(busy, 0, working, Math.min(1, cores / working));
      working = staffing.after(busy);
    }
    return working;
  }

  @Test
  void aSteadyLoadGathersOnFewThreadsAndASurgeGetsAllAtOnce() {
    assertThat(after(10_000, 0.1)).isEqualTo(THREADS);
    assertThat(after(10_000, 2)).isBetween(3, 5);
    assertThat(after(75, 15)).isEqualTo(THREADS);
    assertThat(after(10_000, 2)).isBetween(3, 5);
    assertThat(after(1000, 0)).isEqualTo(THREADS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionsThatKeepMovingLoseAndReorderNoReply(boolean tls, @TempDir Path folder)
      throws Exception {
    Authority.issue(folder, List.of("127.0.0.1"));
    Optional<Credentials> credentials =
        tls ? Optional.of(Credentials.load(folder)) : Optional.empty();
    var routes =
        new Routes()
            .get(
                "/",
                Need.ANY_TOKEN,
                RouteInput.parameters("n"),
                call -> {
                  int n = (int) call.number("n", 0, Integer.MAX_VALUE).orElseThrow();
                  String padding = " ".repeat(n % 50 == 0 ? 300_000 : n % 5 == 0 ? 15_000 : 0);
                  String text =
                      "reply " + n + " " + Thread.currentThread().getName() + padding + "\n";
                  Response reply = Response.of("text/plain", text.getBytes(ISO_8859_1));
                  return n % 3 == 0 ? CompletableFuture.supplyAsync(() -> reply) : reply.now();
                });
    var options =
        new WebServer.Options("127.0.0.1", 0, 4, 10, credentials.map(WebServer.Security::of));
    try (var threads = new WebServer.Threads(4, Capacity.alone());
        var server = WebServer.start(options, routes, threads);
        var clients = Executors.newFixedThreadPool(4)) {
      Callable<Set<String>> client = () -> converse(server.port(), credentials, threads.crew);
      int moved = 0;
      for (var seen : clients.invokeAll(Stream.generate(() -> client).limit(4).toList())) {
        moved += seen.get().size() > 1 ? 1 : 0;
      }
      assertThat(moved).isGreaterThanOrEqualTo(3);
    }
  }

  /** Returns the threads that answered. */
  private static Set<String> converse(
      int port, Optional<Credentials> credentials, ThreadAssignment crew) throws IOException {
    SocketFactory factory =
        credentials
            .<SocketFactory>map(known -> known.sslContext().getSocketFactory())
            .orElseGet(SocketFactory::getDefault);
    String token = credentials.map(Credentials::token).orElse("none");
    Set<String> threads = new HashSet<>();
    try (Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setTcpNoDelay(true);
      var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (int answered = 0; answered < 1000; ) {
        crew.working = 1 + ThreadLocalRandom.current().nextInt(4);
        int sent = answered + 1 + ThreadLocalRandom.current().nextInt(3);
        for (int n = answered; n < sent; n++) {
          String request =
              "GET /?n=%d HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(n, token);
          socket.getOutputStream().write(request.getBytes(ISO_8859_1), 0, 20);
          socket.getOutputStream().write(request.substring(20).getBytes(ISO_8859_1));
        }
        while (answered < sent) {
          String[] words = replies.readLine().strip().split(" ", -1);
          if (words[0].equals("reply")) {
            assertThat(Integer.parseInt(words[1])).isEqualTo(answered++);
            threads.add(words[2]);
          }
        }
      }
    }
    return threads;
  }
}
