package meridian.bench;

import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import meridian.check.TrafficHistory;
import meridian.generate.DriverShare;
import meridian.graph.BadInputException;
import meridian.service.ServiceClient;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Drivers on several machines that make one report. The others ask the first over HTTP for their
 * share of the load. Afterwards they tell it which rows they saved and what they measured, so that
 * it can check answers.
 */
public final class Fleet implements AutoCloseable {
  private static final int MAX_RESULT_BYTES = 32 << 20;
  private static final int POLL_MILLIS = 100;

  /** Time for all to hear of a start. */
  private static final long NOTICE_NANOS = 1_000_000_000;

  private static final int JOIN_SECONDS = 1800;
  private static final int RESULT_SECONDS = 120;

  /** So many requests of 200 rows make about 8 MB of JSON. */
  private static final int REQUESTS_PER_PAGE = 1000;

  /** The whole load, and a driver's share of it. */
  record Order(LoadPlan plan, DriverShare share, boolean byRegion, long startsInNanos) {}

  /** What it measured. */
  record Result(
      SentTraffic.Packed traffic,
      LookupDelays.Packed delays,
      List<BenchReport.Failure> failures,
      double cores) {}

  private record Start(LoadPlan plan, boolean byRegion, TrafficHistory history, long nanos) {}

  /** Of drivers, with this one. */
  final int count;

  private final WebServer server;
  private final List<String> joined = new CopyOnWriteArrayList<>();
  private final Map<String, Result> results = new ConcurrentHashMap<>();
  private volatile @Nullable Start start;

  /** A long run's rows take minutes to come, so patience counts from the last page. */
  private volatile Clock sinceNews = Clock.startingAt(0);

  /** Listens for the others. */
  public Fleet(int count, Address address, Optional<Credentials> credentials) throws IOException {
    this.count = count;
    RouteInput driver = RouteInput.parameters("driver");
    server =
        WebServer.start(
            new WebServer.Options(
                address.host(),
                address.port(),
                1,
                MAX_RESULT_BYTES,
                credentials.map(WebServer.Security::of)),
            new Routes()
                .get("/v1/order", Need.ANY_TOKEN, driver, call -> order(call).now())
                .post("/v1/rows", Need.ANY_TOKEN, driver.andBody(), call -> takeRows(call).now())
                .post("/v1/result", Need.ANY_TOKEN, driver.andBody(), call -> take(call).now()));
  }

  public String url() {
    return server.url();
  }

  private Response order(HttpCall call) {
    String driver = call.query("driver").orElse("");
    if (joined.size() < count - 1 && !joined.contains(driver)) {
      joined.add(driver);
    }
    if (!joined.contains(driver)) {
      throw HttpError.badRequest("all " + count + " drivers have joined already");
    }
    Start now = start;
    var share = new DriverShare(joined.indexOf(driver) + 1, count);
    return Response.json(
        now == null
            ? Map.of()
            : new Order(now.plan, share, now.byRegion, now.nanos - System.nanoTime()));
  }

  private Response takeRows(HttpCall call) {
    Start now = start;
    if (now == null) {
      throw HttpError.badRequest("the load has not begun");
    }
    for (SavedRows rows : JsonMapper.shared().readValue(call.body(), SavedRows[].class)) {
      rows.addTo(now.history);
    }
    sinceNews = Clock.startingAt(0);
    return Response.json(Map.of());
  }

  private Response take(HttpCall call) {
    results.put(
        call.query("driver").orElse(""), JsonMapper.shared().readValue(call.body(), Result.class));
    return Response.json(Map.of());
  }

  /**
   * Waits for the others, and returns as they all begin their share. Their rows go into the
   * history, which nothing else may use until {@link #results} has returned.
   */
  void begin(LoadPlan plan, boolean byRegion, TrafficHistory history, Consumer<String> progress)
      throws InterruptedException {
    progress.accept("Waiting for %d more drivers".formatted(count - 1));
    await(() -> joined.size() == count - 1, JOIN_SECONDS, "joined");
    start = new Start(plan, byRegion, history, System.nanoTime() + NOTICE_NANOS);
    Thread.sleep(NOTICE_NANOS / 1_000_000);
  }

  List<Result> results() throws InterruptedException {
    await(() -> results.size() == count - 1, RESULT_SECONDS, "reported");
    return List.copyOf(results.values());
  }

  private void await(BooleanSupplier done, int seconds, String what) throws InterruptedException {
    for (sinceNews = Clock.startingAt(0); !done.getAsBoolean(); Thread.sleep(POLL_MILLIS)) {
      if (sinceNews.now() > seconds) {
        throw new BadInputException("not all drivers had %s after %d s".formatted(what, seconds));
      }
    }
  }

  interface Work {
    Result run(Order order, Consumer<List<SavedRows>> saved) throws InterruptedException;
  }

  /** Does a share for the driver that listens there, or soon will. */
  static void serve(ServiceClient first, Work work) throws InterruptedException {
    String driver = "?driver=" + UUID.randomUUID();
    JsonNode order = JsonMapper.shared().createObjectNode();
    for (var clock = Clock.startingAt(0); order.isEmpty(); Thread.sleep(POLL_MILLIS)) {
      try {
        order = first.get("/v1/order" + driver);
        clock = Clock.startingAt(0);
      } catch (BadInputException e) {
        if (clock.now() > RESULT_SECONDS) {
          throw e;
        }
      }
    }
    Result result =
        work.run(
            JsonMapper.shared().treeToValue(order, Order.class),
            saved ->
                saved.stream()
                    .gather(Gatherers.windowFixed(REQUESTS_PER_PAGE))
                    .forEach(page ->
                        first.post(
                            "/v1/rows" + driver, JsonMapper.shared().writeValueAsString(page))));
    first.post("/v1/result" + driver, JsonMapper.shared().writeValueAsString(result));
  }

  @Override
  public void close() {
    server.close();
  }
}
