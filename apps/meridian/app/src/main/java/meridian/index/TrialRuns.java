package meridian.index;

import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;

/**
 * Speeds up some roads and resets them, before the catalog lets anyone see the graph. The nodes
 * compile the rules meanwhile, and their heaps grow to what traffic needs. Either would make the
 * first runs of real traffic take seconds.
 */
final class TrialRuns {
  private static final int LEAST_SECONDS = 5;
  private static final int MOST_SECONDS = 20;
  private static final int EDGES_PER_SECOND = 600_000;
  private static final int LEAST_ROWS_PER_RUN = 3000;

  /** So that each node of a large cluster gets as much practice as one of three. */
  private static final int ROWS_PER_PARTITION = 250;

  /** Smaller partitions suggest nodes with little heap to spare, and no optimizing compiler. */
  private static final int LEAST_EDGES_PER_PARTITION = 100_000;

  private final Graph graph;
  private final Function<List<TrafficRow>, TrafficBatch> batches;
  private final Space space;
  private final SplittableRandom random = new SplittableRandom(0);

  TrialRuns(Graph graph, Function<List<TrafficRow>, TrafficBatch> batches, Space space) {
    this.graph = graph;
    this.batches = batches;
    this.space = space;
  }

  /** Returns when every weight is the loaded one again, in a finished run. */
  void run(int mostRuns) {
    int seconds = Math.clamp(graph.edgeCount() / EDGES_PER_SECOND, LEAST_SECONDS, MOST_SECONDS);
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (int run = 0; run < mostRuns && System.nanoTime() - endNanos < 0; run += 2) {
      List<TrafficRow> rows = fasterRoads();
      apply(rows);
      apply(rows.stream().map(r -> new TrafficRow(r.from(), r.to(), TrafficRow.RESET)).toList());
    }
  }

  private List<TrafficRow> fasterRoads() {
    List<TrafficRow> rows = new ArrayList<>();
    int partitions = space.spec().partitions();
    boolean large = graph.edgeCount() / partitions >= LEAST_EDGES_PER_PARTITION;
    int count = Math.max(LEAST_ROWS_PER_RUN, large ? ROWS_PER_PARTITION * partitions : 0);
    for (int i = 0; i < count; i++) {
      int tail = random.nextInt(graph.vertexCount());
      int edge = graph.firstEdge()[tail];
      if (edge < graph.firstEdge()[tail + 1]) {
        long head = graph.ids()[graph.heads()[edge]];
        rows.add(new TrafficRow(graph.ids()[tail], head, graph.weights()[edge] / 2));
      }
    }
    return rows;
  }

  private void apply(List<TrafficRow> rows) {
    Upload upload = new Upload(space.async()::write);
    batches.apply(rows).tuples().forEach(upload::add);
    upload.finish();
    space.freshVersion();
  }
}
