package meridian.index.load;

import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import meridian.cut.Overview;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.traffic.TrafficBatch;

/**
 * Speeds up some roads and resets them, before the catalog lets anyone see the graph. The nodes
 * compile the rules meanwhile, and their heaps grow to what traffic needs. Either would make the
 * first runs of real traffic take seconds.
 */
public final class TrialRuns {
  private static final int LEAST_SECONDS = 5;
  private static final int MOST_SECONDS = 20;
  private static final int EDGES_PER_SECOND = 600_000;
  private static final int LEAST_ROWS_PER_RUN = 3000;

  /** So that each node of a large cluster gets as much practice as one of three. */
  private static final int ROWS_PER_PARTITION = 250;

  /** Smaller partitions suggest nodes with little heap to spare, and no optimizing compiler. */
  private static final int LEAST_EDGES_PER_PARTITION = 100_000;

  private final Overview graph;
  private final Function<List<TrafficRow>, TrafficBatch> batches;
  private final Upload uploads;
  private final Space space;
  private final SplittableRandom random = new SplittableRandom(0);

  public TrialRuns(
      Overview graph,
      Function<List<TrafficRow>, TrafficBatch> batches,
      Upload uploads,
      Space space) {
    this.uploads = uploads;
    this.graph = graph;
    this.batches = batches;
    this.space = space;
  }

  /** Returns when every weight is the loaded one again, in a finished run. */
  public void run(int mostRuns) {
    // A loader that died here has left some of these edges changed.
    reset(graph.sample());
    int seconds = Math.clamp(graph.edgeCount() / EDGES_PER_SECOND, LEAST_SECONDS, MOST_SECONDS);
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (int run = 0; run < mostRuns && System.nanoTime() - endNanos < 0; run += 2) {
      List<TrafficRow> rows = fasterRoads();
      apply(rows);
      reset(rows);
    }
  }

  private void reset(List<TrafficRow> rows) {
    apply(rows.stream().map(r -> new TrafficRow(r.from(), r.to(), TrafficRow.RESET)).toList());
  }

  private List<TrafficRow> fasterRoads() {
    List<TrafficRow> rows = new ArrayList<>();
    int partitions = space.spec().partitions();
    boolean large = graph.edgeCount() / partitions >= LEAST_EDGES_PER_PARTITION;
    int count = Math.max(LEAST_ROWS_PER_RUN, large ? ROWS_PER_PARTITION * partitions : 0);
    for (int i = 0; i < count && !graph.sample().isEmpty(); i++) {
      TrafficRow row = graph.sample().get(random.nextInt(graph.sample().size()));
      rows.add(new TrafficRow(row.from(), row.to(), row.weight() / 2));
    }
    return rows;
  }

  private void apply(List<TrafficRow> rows) {
    List<Record> changes = batches.apply(rows).tuples();
    uploads.all(MeridianSpace.throughDoors(space.spec(), 0, changes));
    space.freshVersion();
  }
}
