package blackboard.core.mesh;

import blackboard.core.limits.HostTimings;

/**
 * How late something regular has lately been. A collector's pauses come again, so they earn a node
 * patience. One long stall says little about the next failure, so it earns none.
 */
final class Hiccups {
  private int longestMillis;
  private int longestBeforeMillis;
  private int ageMillis;
  private long sinceOutageMillis = HostTimings.HICCUP_MEMORY_MILLIS;

  void note(int lateMillis) {
    boolean outage = lateMillis > HostTimings.LONGEST_HICCUP_MILLIS;
    if (!outage || sinceOutageMillis < HostTimings.HICCUP_MEMORY_MILLIS) {
      longestMillis = Math.max(longestMillis, lateMillis);
    }
    sinceOutageMillis = outage ? 0 : sinceOutageMillis;
  }

  void pass(int millis) {
    sinceOutageMillis += millis;
    ageMillis += millis;
    if (ageMillis >= HostTimings.HICCUP_MEMORY_MILLIS / 2) {
      ageMillis = 0;
      longestBeforeMillis = longestMillis;
      longestMillis = 0;
    }
  }

  int longestMillis() {
    return Math.max(longestMillis, longestBeforeMillis);
  }
}
