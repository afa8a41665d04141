package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.net.Credentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import javax.net.SocketFactory;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;

/**
 * Sends made-up requests to a private copy of the service, which saves nothing, so that the JVM has
 * compiled the code for real ones before they come. Uncompiled, that code is too slow for a full
 * load, and the queue that forms in the first seconds takes many more to clear.
 */
final class Rehearsal {
  private static final Duration LONGEST = Duration.ofSeconds(5);
  private static final long MOST_LOOKUPS = 300_000;
  private static final int LOOKUPS_PER_CONNECTION = 100;

  private final Link link;
  private final List<String> origins;
  private final Optional<Credentials> credentials;
  private final int port;
  private final long endNanos = System.nanoTime() + LONGEST.toNanos();
  private final AtomicLong lookupsLeft;

  Rehearsal(Link link, List<String> origins, Optional<Credentials> credentials, int port) {
    this.link = link;
    this.origins = origins;
    this.credentials = credentials;
    this.port = port;
    // A small graph is someone trying things out, who would rather not wait.
    lookupsLeft = new AtomicLong(Math.min(MOST_LOOKUPS, RoadIndex.of(link.latest()).vertexCount()));
  }

  void run(int threads, BooleanSupplier wanted) {
    try (var callers = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      for (int i = 0; i < threads; i++) {
        callers.execute(() -> call(wanted));
      }
    }
  }

  private void call(BooleanSupplier wanted) {
    SocketFactory sockets =
        credentials
            .<SocketFactory>map(known -> known.sslContext().getSocketFactory())
            .orElseGet(SocketFactory::getDefault);
    byte[] reply = new byte[64 << 10];
    while (lookupsLeft.addAndGet(-LOOKUPS_PER_CONNECTION) >= 0
        && System.nanoTime() - endNanos < 0
        && wanted.getAsBoolean()) {
      try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout((int) LONGEST.toMillis());
        socket.setTcpNoDelay(true);
        for (String request : link.latest().compute(view -> requests(RoadIndex.of(view))).join()) {
          socket.getOutputStream().write(request.getBytes(UTF_8));
          // Some of the reply is enough to go on, one request at a time as most clients do.
          var _ = socket.getInputStream().read(reply);
        }
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException | RuntimeException _) {
        // Real requests will meet the same trouble, and report it.
        return;
      }
    }
  }

  /** Lookups of all kinds, and then traffic, whose reply closes the connection. */
  private List<String> requests(RoadIndex index) {
    RandomGenerator random = ThreadLocalRandom.current();
    String headers =
        " HTTP/1.1\r\nHost: 127.0.0.1:"
            + port
            + "\r\n"
            + (random.nextBoolean() ? "" : "User-Agent: meridian\r\nAccept: */*\r\n")
            + credentials.map(c -> "Authorization: Bearer " + c.token() + "\r\n").orElse("");
    List<String> requests = new ArrayList<>();
    var rows = new StringBuilder();
    for (int i = 0; i < LOOKUPS_PER_CONNECTION; i++) {
      long[] pair = index.randomPair(random, i == 0 ? Integer.MAX_VALUE : random.nextInt(4));
      String from =
          random.nextInt(4) == 0 && !origins.isEmpty() ? origin(random) : "from=" + pair[0];
      String path = random.nextInt(8) == 0 ? "&path=true" : "";
      requests.add(
          "GET /v1/route?" + from + "&to=" + pair[1] + "&stale=ok" + path + headers + "\r\n");
      int weight = i == 0 ? TrafficRow.CLOSED : random.nextInt(100_000);
      for (int repeat = random.nextInt(3); repeat > 0; repeat--) {
        TrafficCsv.append(rows, new TrafficRow(pair[0], pair[1], weight));
      }
    }
    requests.add(
        "POST /v1/traffic"
            + headers
            + "Connection: close\r\nContent-Length: %d\r\n\r\n%s".formatted(rows.length(), rows));
    return requests;
  }

  private String origin(RandomGenerator random) {
    return "origin=" + URLEncoder.encode(origins.get(random.nextInt(origins.size())), UTF_8);
  }
}
