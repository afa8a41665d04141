package meridian.bench;

import com.carrotsearch.hppc.IntArrayList;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import meridian.check.History;
import meridian.generate.TrafficStream;
import meridian.graph.TrafficCsv;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends the updates on schedule, and repeats each request under its key until it is saved. No two
 * requests in flight name the same edge: their order would be open, and with it the right answers.
 */
final class TrafficLane {
  private static final int MAX_ROWS = 200;
  private static final int MIN_REQUESTS_PER_SECOND = 50;
  private static final int RETRY_MILLIS = 100;

  /** How many updates may be drawn for each row before a request goes out short. */
  private static final int DRAWS_PER_ROW = 50;

  private static final class Request {
    final double due;

    /** A run that had finished before it was sent, and so cannot include it. */
    final long runBefore;

    final IntArrayList edges = new IntArrayList();
    final IntArrayList weights = new IntArrayList();
    long[] runs = {};
    boolean refused;
    double saved = Double.POSITIVE_INFINITY;

    Request(double due, long runBefore) {
      this.due = due;
      this.runBefore = runBefore;
    }
  }

  private final Shared shared;
  private final EventLoop loop;
  private final List<HttpPool> services;
  private final TrafficStream updates;
  private final int rowsPerRequest;
  private final String keyPrefix = UUID.randomUUID() + "-";
  private final List<Request> requests = new ArrayList<>();
  private final BitSet inFlight = new BitSet();
  private double due;
  private volatile long lastRun;

  TrafficLane(Shared shared, EventLoop loop, List<HttpPool> services, TrafficStream updates) {
    this.shared = shared;
    this.loop = loop;
    this.services = services;
    this.updates = updates;
    rowsPerRequest =
        Math.clamp((long) shared.plan.updatesPerSecond() / MIN_REQUESTS_PER_SECOND, 1, MAX_ROWS);
    due = shared.plan.updatesPerSecond() > 0 ? -shared.plan.warmUpSeconds() : shared.plan.seconds();
  }

  void sendDue() {
    double now = shared.clock.now();
    while (due <= now && due < shared.plan.seconds()) {
      var request = new Request(due, shared.shownRun());
      String body = fill(request);
      requests.add(request);
      shared.unanswered.increment();
      send(request, keyPrefix + requests.size(), body, requests.size());
      due += rowsPerRequest / shared.plan.updatesAt(due);
    }
  }

  private String fill(Request request) {
    var body = new StringBuilder(rowsPerRequest * 24);
    boolean storm = shared.plan.stormAt(due);
    int draws = rowsPerRequest * DRAWS_PER_ROW;
    while (request.edges.size() < rowsPerRequest && draws-- > 0) {
      TrafficStream.Update update = storm ? updates.nextAtHub() : updates.next();
      if (!inFlight.get(update.edge())) {
        request.edges.add(update.edge());
        request.weights.add(update.row().weight());
        TrafficCsv.append(body, update.row());
      }
    }
    for (int i = 0; i < request.edges.size(); i++) {
      inFlight.set(request.edges.get(i));
    }
    return body.toString();
  }

  private void send(Request request, String key, String body, int turn) {
    HttpPool.Listener listener =
        (status, reply) -> {
          if (status == 200) {
            saved(request, reply);
            return;
          }
          request.refused = true;
          shared.refused(status, reply);
          if (!loop.isShuttingDown()) {
            Runnable again = () -> send(request, key, body, turn + 1);
            var _ = loop.schedule(again, RETRY_MILLIS, TimeUnit.MILLISECONDS);
          }
        };
    services.get(turn % services.size()).post("/v1/traffic", key, body, listener);
  }

  private void saved(Request request, byte[] reply) {
    JsonNode json = JsonMapper.shared().readTree(reply);
    if (json.path("rejected").isEmpty()) {
      request.saved = shared.clock.now();
      request.runs = json.path("runs").valueStream().mapToLong(JsonNode::asLong).toArray();
      for (int i = 0; i < request.edges.size(); i++) {
        inFlight.clear(request.edges.get(i));
        lastRun = Math.max(lastRun, request.runs[i]);
      }
      shared.savedRows.add(request.edges.size());
    } else {
      shared.refused(200, JsonMapper.shared().writeValueAsBytes(json.path("rejected").path(0)));
    }
    shared.unanswered.decrement();
  }

  long lastRun() {
    return lastRun;
  }

  /** Once the lane has stopped: records every request's delays, weighted by its rows. */
  void measure(Timeline acknowledgements, Timeline freshness) {
    for (Request request : requests) {
      double delay = request.refused ? Double.POSITIVE_INFINITY : request.saved - request.due;
      acknowledgements.add(request.due, delay, request.edges.size());
      freshness.add(
          request.due, Double.POSITIVE_INFINITY, request.edges.size() - request.runs.length);
      for (long run : request.runs) {
        double shown = Double.NEGATIVE_INFINITY;
        for (Sightings service : shared.sightings) {
          shown = Math.max(shown, service.firstShowing(run));
        }
        freshness.add(request.due, shown - request.due, 1);
      }
    }
  }

  /**
   * Once the lane has stopped: adds the saved rows to a history, and returns the last run whose
   * rows are all known, which is any run unless a request was never acknowledged.
   */
  long recordInto(History history) {
    long known = Long.MAX_VALUE;
    for (Request request : requests) {
      if (request.runs.length < request.edges.size()) {
        known = Math.min(known, request.runBefore);
      }
      for (int i = 0; i < request.runs.length; i++) {
        history.add(request.runs[i], request.edges.get(i), request.weights.get(i));
      }
    }
    return known;
  }
}
