package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.AsyncSpace;
import blackboard.client.Saved;
import blackboard.net.Credentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import javax.net.SocketFactory;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;
import meridian.index.position.Located;
import meridian.index.region.Far;

/**
 * Sends made-up requests to a private copy of the service, which saves nothing, so that the JVM has
 * compiled the code for real ones before they come. Uncompiled, that code is too slow for a full
 * load, and the queue that forms in the first seconds takes many more to clear.
 */
final class ServiceWarmup {
  /** It begins while the cache fills, and ends this long after. */
  private static final Duration LAST_PART = Duration.ofSeconds(3);

  private static final int REPLY_MILLIS = 5000;
  private static final int LOOKUPS_PER_ROUND = 100;

  /** The first has a far start, and the others are forwarded. They are work for live services. */
  private static final int FAR_LOOKUPS_PER_ROUND = 10;

  private static final int LOOKUPS_PER_FRESH_ONE = 2000;
  private static final int ROUNDS_PER_STATUS = 10;
  private static final int CONNECTIONS_PER_THREAD = 34;

  /** While the cache fills, lookups keep to one cell of this level, which is soon fetched. */
  private static final int FIRST_LEVEL = 3;

  private final SpaceLink link;
  private final List<String> origins;
  private final Optional<Credentials> credentials;
  private final int port;
  private final Future<Long> filledNanos;
  private final AtomicLong lookupsLeft;

  ServiceWarmup(
      SpaceLink link,
      List<String> origins,
      Future<Long> filledNanos,
      Optional<Credentials> credentials,
      int port) {
    this.link = link;
    this.origins = origins;
    this.credentials = credentials;
    this.port = port;
    this.filledNanos = filledNanos;
    // A small graph is someone trying things out, who would rather not wait.
    lookupsLeft = new AtomicLong(RoadIndex.of(link.latest()).vertexCount());
  }

  void run(int threads, BooleanSupplier wanted) {
    try (var callers = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      for (int i = 0; i < threads; i++) {
        callers.execute(() -> call(wanted));
      }
    }
  }

  /** Replies later and from another thread, as the cluster would. */
  static CompletableFuture<Saved> pretendToSave(AsyncSpace space, List<Record> tuples) {
    long[] runs = new long[tuples.size()];
    Arrays.fill(runs, 1);
    return CompletableFuture.supplyAsync(
        () -> new Saved(runs), CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS));
  }

  private void call(BooleanSupplier wanted) {
    List<Socket> sockets = new ArrayList<>();
    try {
      try {
        while (lookupsLeft.addAndGet(-LOOKUPS_PER_ROUND) >= 0
            && hasTime()
            && wanted.getAsBoolean()) {
          while (sockets.size() < CONNECTIONS_PER_THREAD) {
            sockets.add(connect());
          }
          send(link.latest().compute(view -> requests(RoadIndex.of(view))).join(), sockets);
          hangUp(sockets.removeFirst());
        }
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    } catch (IOException | RuntimeException _) {
      // Real requests will meet the same trouble, and report it.
    }
  }

  private boolean hasTime() {
    return !filledNanos.isDone()
        || (!filledNanos.isCancelled()
            && System.nanoTime() - filledNanos.resultNow() < LAST_PART.toNanos());
  }

  private Socket connect() throws IOException {
    Socket socket =
        credentials
            .<SocketFactory>map(known -> known.sslContext().getSocketFactory())
            .orElseGet(SocketFactory::getDefault)
            .createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(REPLY_MILLIS);
    socket.setTcpNoDelay(true);
    return socket;
  }

  /** One request at a time on each connection, as most clients send them. */
  private static void send(List<String> requests, List<Socket> sockets) throws IOException {
    byte[] reply = new byte[64 << 10];
    for (int first = 0; first < requests.size(); first += sockets.size()) {
      int count = Math.min(sockets.size(), requests.size() - first);
      for (int i = 0; i < count; i++) {
        sockets.get(i).getOutputStream().write(requests.get(first + i).getBytes(UTF_8));
      }
      for (int i = 0; i < count; i++) {
        // Some of the reply is enough to go on.
        var _ = sockets.get(i).getInputStream().read(reply);
      }
    }
  }

  private static void hangUp(Socket socket) throws IOException {
    try (socket) {
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  /**
   * Lookups of all kinds, a status and traffic. The compiler leaves out what it has not seen, and
   * throws its work away when that comes, so the rare forms matter as much as the usual ones.
   */
  private List<String> requests(RoadIndex index) {
    RandomGenerator random = ThreadLocalRandom.current();
    String headers =
        " HTTP/1.1\r\nHost: 127.0.0.1:"
            + port
            + "\r\n"
            + (random.nextBoolean() ? "" : "User-Agent: meridian\r\nAccept: */*\r\n")
            + credentials.map(c -> "Authorization: Bearer " + c.token() + "\r\n").orElse("");
    long stage =
        filledNanos.isDone()
            ? index.randomCell(random, Integer.MAX_VALUE)
            : index.randomCell(new SplittableRandom(0), FIRST_LEVEL);
    List<String> requests = new ArrayList<>();
    var rows = new StringBuilder();
    // A weight for such a pair adds an edge, which few real requests do.
    int closures = random.nextInt(8) == 0 ? 1 : LOOKUPS_PER_ROUND;
    for (int i = 0; i < LOOKUPS_PER_ROUND; i++) {
      long[] pair = index.randomPair(random, stage, i == 0 ? Integer.MAX_VALUE : random.nextInt(4));
      boolean byPosition = index.isMap() && random.nextBoolean();
      String start = "from=" + (byPosition ? near(index, pair[0], random) : pair[0]);
      String to = "&to=" + (byPosition ? near(index, pair[1], random) : pair[1]);
      String from = random.nextInt(4) == 0 && !origins.isEmpty() ? origin(random) : start;
      String run = random.nextInt(LOOKUPS_PER_FRESH_ONE) == 0 ? "&wait_ms=20" : "&stale=ok";
      String path = random.nextInt(8) == 0 ? "&path=true" : "";
      String geometry = byPosition && random.nextBoolean() ? "&geometry=true" : "";
      requests.add("GET /v1/route?" + from + to + run + path + geometry + headers + "\r\n");
      int weight =
          i == 0 ? TrafficRow.RESET : i <= closures ? TrafficRow.CLOSED : random.nextInt(100_000);
      for (int repeat = random.nextInt(3); repeat > 0; repeat--) {
        TrafficCsv.append(rows, new TrafficRow(pair[0], pair[1], weight));
      }
    }
    // Until the cache is full, a far vertex would make the service fetch out of turn.
    for (int i = 0; filledNanos.isDone() && i < FAR_LOOKUPS_PER_ROUND; i++) {
      long near = index.randomPair(random, stage, 0)[0];
      String path = random.nextInt(8) == 0 ? "&path=true" : "";
      String form = i == 0 ? "from=%d&to=%d" : "from=%1$d&to=%1$d";
      farVertex(index, random)
          .ifPresent(far -> {
            requests.add(
                "GET /v1/route?"
                    + form.formatted(far, near)
                    + "&stale=ok"
                    + path
                    + headers
                    + "\r\n");
            TrafficCsv.append(rows, new TrafficRow(far, far, TrafficRow.RESET));
          });
    }
    if (random.nextInt(ROUNDS_PER_STATUS) == 0) {
      requests.add("GET /v1/status" + headers + "\r\n");
    }
    requests.add(
        "POST /v1/traffic%sIdempotency-Key: %d\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(headers, random.nextLong(), rows.length(), rows));
    return requests;
  }

  /** A vertex of another region, if one at random has a service that can be asked. */
  private static OptionalLong farVertex(RoadIndex index, RandomGenerator random) {
    Far far = index.far();
    long[] ids = index.catalog().firstIds();
    long id = ids[random.nextInt(ids.length)];
    return far != null && far.hasService(far.ownerOf(id))
        ? OptionalLong.of(id)
        : OptionalLong.empty();
  }

  private static String near(RoadIndex index, long node, RandomGenerator random) {
    Located spot = index.spot(node).orElseThrow();
    return (spot.longitude() + random.nextInt(-300, 300)) / 1e6
        + ","
        + (spot.latitude() + random.nextInt(-300, 300)) / 1e6;
  }

  private String origin(RandomGenerator random) {
    return "origin=" + URLEncoder.encode(origins.get(random.nextInt(origins.size())), UTF_8);
  }
}
