package meridian.bench;

import java.util.Map;
import java.util.TreeMap;

/** When one service's stale=ok answers first showed each run. */
final class Sightings {
  private final TreeMap<Long, Double> secondByRun = new TreeMap<>();
  private volatile long latest = -1;

  void saw(long run, double second) {
    if (run > latest) {
      advance(run, second);
    }
  }

  private synchronized void advance(long run, double second) {
    if (run > latest) {
      latest = run;
      secondByRun.put(run, second);
    }
  }

  long latest() {
    return latest;
  }

  /** When an answer first included this run; infinite if none did. */
  synchronized double firstShowing(long run) {
    Map.Entry<Long, Double> sighting = secondByRun.ceilingEntry(run);
    return sighting == null ? Double.POSITIVE_INFINITY : sighting.getValue();
  }
}
