package blackboard.core.mesh;

import java.util.ArrayDeque;

/** How often something has happened in the last seconds of this node's ticks. */
final class RecentCount {
  static final int MEMORY_MILLIS = 10_000;

  private final ArrayDeque<Long> timesMillis = new ArrayDeque<>();
  private long nowMillis;

  void tick(int millis) {
    nowMillis += millis;
    while (!timesMillis.isEmpty() && nowMillis - timesMillis.getFirst() > MEMORY_MILLIS) {
      timesMillis.removeFirst();
    }
  }

  void add() {
    timesMillis.add(nowMillis);
  }

  int count() {
    return timesMillis.size();
  }
}
