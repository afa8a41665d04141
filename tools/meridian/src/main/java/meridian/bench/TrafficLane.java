package meridian.bench;

import blackboard.net.TimelineFile;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import meridian.generate.TrafficStream;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends one thread's share of the updates on schedule, and repeats each request under its key until
 * it is saved.
 *
 * <p>While too many requests are open the next ones wait, undrawn, and their delay counts all the
 * same. Otherwise an overload would leave ever fewer free edges to draw, until drawing kept this
 * thread from reading the replies that free them.
 */
final class TrafficLane {
  private static final int MAX_ROWS = 200;
  private static final int MIN_REQUESTS_PER_SECOND = 50;
  private static final int RETRY_MILLIS = 100;
  private static final int MAX_OPEN = 300;
  private static final int MAX_DRAWS_AT_ONCE = 16;
  private static final int REQUESTS_PER_NOTE = 8;

  /** A request that is this late at the end is never sent, and counts as failed. */
  private static final int GRACE_SECONDS = 10;

  /** How many updates may be drawn for each row before a request goes out short. */
  private static final int DRAWS_PER_ROW = 50;

  /** The rows of a request that has yet to be sent. */
  private record Drawn(double handedOver, String body, long[] edges, int[] weights) {}

  private record Rejection(int row, String reason) {}

  private record Receipt(Long[] runs, List<Rejection> rejected) {}

  final List<TrafficRequest> requests = new ArrayList<>();
  private final Shared shared;
  private final EventLoop loop;
  private final List<HttpPool> services;
  private final TrafficStream updates;
  private final int laneCount;
  private final int rowsPerRequest;

  /** Whether answers will be checked, so that the order of rows must be known. */
  private final boolean checked;

  private final String keyPrefix = UUID.randomUUID() + "-";
  private final Queue<TrafficStream.Update> reopenings = new ArrayDeque<>();

  /** A surge's rows gather here, as a feed's would, or drawing them would spread the surge out. */
  private final Queue<Drawn> drawn = new ConcurrentLinkedQueue<>();

  private int open;
  private volatile double due;
  private volatile long lastRun;

  TrafficLane(
      Shared shared,
      EventLoop loop,
      List<HttpPool> services,
      TrafficStream updates,
      int laneCount) {
    this.shared = shared;
    this.loop = loop;
    this.services = services;
    this.updates = updates;
    this.laneCount = laneCount;
    checked = shared.plan.checks() > 0;
    rowsPerRequest =
        Math.clamp((long) shared.plan.updatesPerSecond() / MIN_REQUESTS_PER_SECOND, 1, MAX_ROWS);
    due = shared.plan.updatesPerSecond() > 0 ? -shared.plan.warmUpSeconds() : shared.plan.seconds();
  }

  /** How many requests a surge of so many rows has. */
  static double requestsFor(double rows) {
    return rows / MAX_ROWS;
  }

  void sendDue() {
    double now = shared.clock.now();
    for (int i = 0; i < MAX_DRAWS_AT_ONCE && open < MAX_OPEN && due <= now && mayDraw(); i++) {
      drawn.add(draw());
      due = after(due);
    }
    while (!drawn.isEmpty() && drawn.element().handedOver() <= now) {
      Drawn rows = drawn.element();
      var request =
          new TrafficRequest(
              shared.openEdges.nextNumber(),
              rows.handedOver(),
              shared.shownRun(),
              rows.edges(),
              rows.weights());
      requests.add(request);
      open++;
      shared.unanswered.increment();
      drawn.remove();
      send(request, rows.body(), request.number);
    }
  }

  /** Whether it may still send a new request. */
  boolean hasMore() {
    return mayDraw() || !drawn.isEmpty();
  }

  private boolean mayDraw() {
    return due < shared.plan.seconds()
        && shared.clock.now() < shared.plan.seconds() + GRACE_SECONDS;
  }

  private double after(double second) {
    return second + rowsPerRequest * laneCount / shared.plan.updatesAt(second);
  }

  private Drawn draw() {
    var body = new StringBuilder(rowsPerRequest * 24);
    var edges = new LongArrayList(rowsPerRequest);
    var weights = new IntArrayList(rowsPerRequest);
    boolean storm = shared.plan.stormAt(due);
    boolean closes = shared.plan.hubClosesAt(due);
    int draws = rowsPerRequest * DRAWS_PER_ROW * shared.share.count();
    while (edges.size() < rowsPerRequest && draws-- > 0) {
      boolean reopens = !closes && !reopenings.isEmpty();
      TrafficStream.Update update;
      if (closes) {
        update = updates.nextAtHub().withWeight(TrafficRow.CLOSED);
      } else if (reopens) {
        update = reopenings.remove();
      } else {
        update = storm ? updates.nextAtHub() : updates.next();
      }
      if (update.belongsTo(shared.share) && (!checked || shared.openEdges.claim(update.edge()))) {
        edges.add(update.edge());
        weights.add(update.row().weight());
        TrafficCsv.append(body, update.row());
        if (closes) {
          reopenings.add(update.withWeight(TrafficRow.RESET));
        }
      } else if (reopens) {
        reopenings.add(update);
      }
    }
    return new Drawn(
        shared.plan.handedOverAt(due), body.toString(), edges.toArray(), weights.toArray());
  }

  private void send(TrafficRequest request, String body, long turn) {
    int service = shared.balancer.serviceForTraffic((int) turn, services);
    HttpPool.Listener listener =
        (status, reply) -> {
          if (status == 200) {
            saved(request, service, reply);
            return;
          }
          request.refused = true;
          shared.refused(service, status, reply);
          if (!loop.isShuttingDown()) {
            Runnable again = () -> send(request, body, turn + 1);
            var _ = loop.schedule(again, RETRY_MILLIS, TimeUnit.MILLISECONDS);
          }
        };
    services.get(service).post("/v1/traffic", keyPrefix + request.number, body, listener);
  }

  private void saved(TrafficRequest request, int service, byte[] reply) {
    Receipt receipt = JsonMapper.shared().readValue(reply, Receipt.class);
    if (receipt.rejected().isEmpty()) {
      request.saved = shared.clock.now();
      request.runs = new long[request.edges.length];
      for (int i = 0; i < request.edges.length; i++) {
        request.runs[i] = receipt.runs()[i];
        if (checked) {
          shared.openEdges.release(request.edges[i]);
        }
      }
      lastRun = Math.max(lastRun, request.lastRun());
      if (request.number % REQUESTS_PER_NOTE == 0) {
        TimelineFile.OWN.note("update", request.lastRun(), shared.clock.microsSince(request.due));
      }
      shared.savedRows.add(request.edges.length);
    } else {
      shared.refused(
          service, 200, JsonMapper.shared().writeValueAsBytes(receipt.rejected().getFirst()));
    }
    open--;
    shared.unanswered.decrement();
  }

  long lastRun() {
    return lastRun;
  }

  /** Once the lane has stopped: records the updates that it never sent as failed. */
  void measureUnsent(DelaysBySecond timeline) {
    drawn.forEach(
        rows -> timeline.add(rows.handedOver(), Double.POSITIVE_INFINITY, rows.edges().length));
    for (double second = due; second < shared.plan.seconds(); second = after(second)) {
      timeline.add(second, Double.POSITIVE_INFINITY, rowsPerRequest);
    }
  }
}
