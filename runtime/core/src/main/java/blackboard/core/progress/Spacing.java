package blackboard.core.progress;

import java.util.Arrays;

/**
 * Keeps runs as far apart as the slowest later tier needs. Closer together they would only queue in
 * front of that tier, where a row gets older and is folded with no others.
 */
final class Spacing {
  private final long[] admittedMillis;
  private final long[] tookMillis;

  Spacing(int tiers, long nowMillis) {
    admittedMillis = new long[tiers];
    tookMillis = new long[tiers];
    Arrays.fill(admittedMillis, nowMillis);
  }

  /** Notes the runs that tiers begin and end in a step. */
  void note(CoordinatorState from, CoordinatorState to, long nowMillis) {
    for (int tier = 0; tier < to.tiers(); tier++) {
      Phase before = from.phases().get(tier);
      Phase after = to.phases().get(tier);
      if (after.closed() > before.closed()) {
        tookMillis[tier] = nowMillis - admittedMillis[tier];
      }
      if (after.nextSealedRun() > before.nextSealedRun()) {
        admittedMillis[tier] = nowMillis;
      }
    }
  }

  /** When tier 0 may begin its next run, or {@link Long#MAX_VALUE} until a later tier has moved. */
  long nextCutMillis(CoordinatorState standing) {
    if (standing.first().closed() == standing.last().closed()) {
      return Long.MIN_VALUE;
    }
    long slowestMillis = 0;
    for (int tier = 1; tier < standing.tiers(); tier++) {
      boolean hasQueue =
          standing.phases().get(tier - 1).closed() > standing.phases().get(tier).version();
      if (hasQueue) {
        return Long.MAX_VALUE;
      }
      slowestMillis = Math.max(slowestMillis, tookMillis[tier]);
    }
    // Times vary, and a run loses more by waiting for a tier than by leaving it idle.
    return admittedMillis[0] + slowestMillis + slowestMillis / 4;
  }
}
