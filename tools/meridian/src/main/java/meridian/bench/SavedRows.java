package meridian.bench;

import meridian.check.TrafficHistory;

/** The rows of one request that was saved, each with the run that applies it. */
@SuppressWarnings("ArrayRecordComponent")
record SavedRows(long[] runs, long[] edges, int[] weights) {
  void addTo(TrafficHistory history) {
    for (int i = 0; i < runs.length; i++) {
      history.add(runs[i], edges[i], weights[i]);
    }
  }
}
