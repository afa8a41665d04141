package blackboard.core.progress;

import java.util.List;
import java.util.Arrays;

/**
 * Cuts a run when it can be expected to pass all tiers without a wait. Cut sooner it would only queue
 * in front of one, where a row gets older and is folded with no others.
 */
final class Spacing {
  private final long[] admittedMillis;

  /** A moving mean of each tier's time for a run. */
  private final long[] tookMillis;

  Spacing(int tiers, long nowMillis) {
    admittedMillis = new long[tiers];
    tookMillis = new long[tiers];
    Arrays.fill(admittedMillis, nowMillis);
  }

  /** Notes the runs that tiers begin and end in a step. */
  void note(Standing from, Standing to, long nowMillis) {
    for (int tier = 0; tier < to.tiers(); tier++) {
      Phase before = from.phases().get(tier);
      Phase after = to.phases().get(tier);
      if (after.closed() > before.closed()) {
        long millis = nowMillis - admittedMillis[tier];
        tookMillis[tier] = tookMillis[tier] == 0 ? millis : (3 * tookMillis[tier] + millis) / 4;
      }
      if (after.nextRun() > before.nextRun()) {
        admittedMillis[tier] = nowMillis;
      }
    }
  }

  /** When tier 0 may begin its next run, or {@link Long#MAX_VALUE} until a later tier has moved. */
  long nextCutMillis(Standing standing, long nowMillis) {
    List<Phase> phases = standing.phases();
    for (int tier = 1; tier < phases.size(); tier++) {
      if (phases.get(tier - 1).closed() > phases.get(tier).version()) {
        return Long.MAX_VALUE;
      }
    }
    long[] freeMillis = freeMillis(standing, nowMillis);
    long cutMillis = nowMillis;
    long wayMillis = 0;
    for (int tier = 1; tier < phases.size(); tier++) {
      wayMillis += tookMillis[tier - 1];
      cutMillis = Math.max(cutMillis, freeMillis[tier] - wayMillis);
    }
    return cutMillis;
  }

  /** When each later tier will have ended all runs that are open, if each takes its usual time. */
  private long[] freeMillis(Standing standing, long nowMillis) {
    long[] freeMillis = new long[standing.tiers()];
    Arrays.fill(freeMillis, nowMillis);
    for (long run = standing.last().version(); run <= standing.first().closed(); run++) {
      long comesMillis = nowMillis;
      for (int tier = 1; tier < standing.tiers(); tier++) {
        Phase phase = standing.phases().get(tier);
        if (phase.closed() < run) {
          long startMillis =
              phase.nextRun() > run ? admittedMillis[tier] : Math.max(comesMillis, freeMillis[tier]);
          comesMillis = Math.max(nowMillis, startMillis + tookMillis[tier]);
          freeMillis[tier] = comesMillis;
        }
      }
    }
    return freeMillis;
  }
}
