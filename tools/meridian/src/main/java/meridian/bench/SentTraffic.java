package meridian.bench;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.Comparator;
import java.util.List;
import meridian.check.TrafficHistory;

/** What became of all the updates, once their lanes have stopped. Delays count for each row. */
final class SentTraffic {
  final DelaysBySecond acknowledgements;
  final DelaysBySecond freshness;

  /** From saved until shown, for the rows saved in the measured time. It grows with a backlog. */
  final Latencies applying = new Latencies();

  private final Shared shared;
  private final List<TrafficRequest> requests;

  SentTraffic(Shared shared, List<TrafficLane> lanes) {
    this.shared = shared;
    acknowledgements = new DelaysBySecond(shared.plan.seconds());
    freshness = new DelaysBySecond(shared.plan.seconds());
    requests =
        lanes.stream()
            .flatMap(lane -> lane.requests.stream())
            .sorted(Comparator.comparingLong(request -> request.number))
            .toList();
    requests.forEach(this::measure);
    for (TrafficLane lane : lanes) {
      lane.measureUnsent(acknowledgements);
      lane.measureUnsent(freshness);
    }
  }

  private void measure(TrafficRequest request) {
    double delay = request.refused ? Double.POSITIVE_INFINITY : request.saved - request.due;
    acknowledgements.add(request.due, delay, request.edges.length);
    freshness.add(
        request.due, Double.POSITIVE_INFINITY, request.edges.length - request.runs.length);
    var rowsByRun = new LongIntHashMap();
    for (long run : request.runs) {
      rowsByRun.addTo(run, 1);
    }
    for (LongIntCursor rows : rowsByRun) {
      double shown = shared.firstShowing(rows.key);
      freshness.add(request.due, shown - request.due, rows.value);
      if (request.saved >= 0 && request.saved < shared.plan.seconds()) {
        applying.add(shown - request.saved, rows.value);
      }
    }
  }

  /**
   * Adds the saved rows to a history, and returns the last run whose rows are all known, which is
   * any run unless a request was never acknowledged.
   */
  long recordInto(TrafficHistory history) {
    long known = Long.MAX_VALUE;
    for (TrafficRequest request : requests) {
      if (request.runs.length < request.edges.length) {
        known = Math.min(known, request.runBefore);
      }
      for (int i = 0; i < request.runs.length; i++) {
        history.add(request.runs[i], request.edges[i], request.weights[i]);
      }
    }
    return known;
  }
}
