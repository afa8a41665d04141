package meridian.bench;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import java.util.Comparator;
import java.util.List;

/** What became of all the updates, once their lanes have stopped. Delays count for each row. */
final class SentTraffic {
  /** The delays, to be sent as JSON. */
  record Packed(
      List<Latencies.Packed> acknowledgements,
      List<Latencies.Packed> freshness,
      Latencies.Packed applying,
      long knownRun) {}

  final DelaysBySecond acknowledgements;
  final DelaysBySecond freshness;

  /** From saved until shown, for the rows saved in the measured time. It grows with a backlog. */
  final Latencies applying = new Latencies();

  private final Shared shared;
  private final List<TrafficRequest> requests;
  private long knownRun = Long.MAX_VALUE;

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
    if (!request.isSaved()) {
      knownRun = Math.min(knownRun, request.runBefore);
    }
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

  /** Of two requests that name one edge, the one that was saved first comes first. */
  List<SavedRows> saved() {
    return requests.stream()
        .filter(TrafficRequest::isSaved)
        .map(request -> new SavedRows(request.runs, request.edges, request.weights))
        .toList();
  }

  /** The last run whose rows are all known, which is any unless a request was never saved. */
  long knownRun() {
    return knownRun;
  }

  Packed packed() {
    return new Packed(acknowledgements.packed(), freshness.packed(), applying.packed(), knownRun);
  }

  /** Counts another driver's updates too. */
  void add(Packed other) {
    acknowledgements.add(other.acknowledgements());
    freshness.add(other.freshness());
    applying.add(other.applying());
    knownRun = Math.min(knownRun, other.knownRun());
  }
}
