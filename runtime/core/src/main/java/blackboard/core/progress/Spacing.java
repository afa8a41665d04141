package blackboard.core.progress;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps runs as far apart as the slowest later tier needs. Closer together they would only queue in
 * front of that tier, where a row gets older and is folded with no others.
 */
final class Spacing {
  /** A tier's time is the median of so many runs. One stall says nothing about the next run. */
  private static final int TIMED_RUNS = 5;

  private final long[] admittedMillis;
  private final List<Deque<Long>> tookMillis;

  Spacing(int tiers, long nowMillis) {
    admittedMillis = new long[tiers];
    tookMillis = Stream.<Deque<Long>>generate(ArrayDeque::new).limit(tiers).toList();
    Arrays.fill(admittedMillis, nowMillis);
  }

  /** Notes the runs that tiers begin and end in a step. */
  void note(CoordinatorState from, CoordinatorState to, long nowMillis) {
    for (int tier = 0; tier < to.tiers(); tier++) {
      Phase before = from.phases().get(tier);
      Phase after = to.phases().get(tier);
      if (after.closed() > before.closed()) {
        Deque<Long> took = tookMillis.get(tier);
        took.add(nowMillis - admittedMillis[tier]);
        if (took.size() > TIMED_RUNS) took.remove();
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
      slowestMillis = Math.max(slowestMillis, usualMillis(tier));
    }
    // Times vary, and a run loses more by waiting for a tier than by leaving it idle.
    return admittedMillis[0] + slowestMillis + slowestMillis / 4;
  }

  private long usualMillis(int tier) {
    Deque<Long> took = tookMillis.get(tier);
    return took.stream().sorted().skip(Math.max(0, took.size() - 1) / 2).findFirst().orElse(0L);
  }
}
