package meridian.bench;

import java.util.Arrays;

/** One request's updates, and what became of them. */
final class TrafficRequest {
  /** Of two requests that name one edge, the one with the lower number was saved first. */
  final long number;

  final double due;

  /** A run that had finished before it was sent, and so cannot include it. */
  final long runBefore;

  final long[] edges;
  final int[] weights;

  /** Each row's run, once it is saved. */
  long[] runs = {};

  boolean refused;
  double saved = Double.POSITIVE_INFINITY;

  TrafficRequest(long number, double due, long runBefore, long[] edges, int[] weights) {
    this.number = number;
    this.due = due;
    this.runBefore = runBefore;
    this.edges = edges;
    this.weights = weights;
  }

  boolean isSaved() {
    return runs.length == edges.length;
  }

  long lastRun() {
    return Arrays.stream(runs).max().orElse(0);
  }
}
