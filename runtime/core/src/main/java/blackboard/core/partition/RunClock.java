package blackboard.core.partition;

import blackboard.core.limits.HostTimings;
import blackboard.core.progress.CoordinatorState;
import blackboard.wire.DelayHistogram;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Remembers since when one leader has waited for each run that has not ended. Every leader keeps
 * one, since the coordinator may never hear that a run is wanted.
 */
final class RunClock {
  /** Putting the reason into words is not worth it for a wait that nobody will be shown. */
  private static final long EXPLAINED_NANOS = HostTimings.STALLED_RUN_MILLIS * 1_000_000L / 4;

  private record Start(long run, long nanos) {}

  private final ArrayDeque<Start> starts = new ArrayDeque<>();
  private final DelayHistogram waits;
  private long oldestRun;

  RunClock(DelayHistogram waits) {
    this.waits = waits;
  }

  void note(CoordinatorState standing, boolean wantsRun, long nowNanos) {
    oldestRun = standing.phases().getLast().closed() + 1;
    long newestRun = standing.first().nextRun() - (wantsRun ? 0 : 1);
    while (!starts.isEmpty() && starts.getFirst().run < oldestRun) {
      waits.note(nowNanos - starts.removeFirst().nanos);
    }
    starts.removeIf(start -> start.run > newestRun);
    if (newestRun >= oldestRun && (starts.isEmpty() || starts.getLast().run < newestRun)) {
      starts.add(new Start(newestRun, nowNanos));
    }
  }

  /** This is empty if it has been shown no run, as in a free-running space. */
  Optional<Partition.RunWait> oldest(long nowNanos, Supplier<String> why) {
    if (oldestRun == 0) {
      return Optional.empty();
    } else if (starts.isEmpty()) {
      return Optional.of(new Partition.RunWait(oldestRun, OptionalLong.empty(), ""));
    }
    long sinceNanos = starts.getFirst().nanos;
    String reason = nowNanos - sinceNanos >= EXPLAINED_NANOS ? why.get() : "";
    return Optional.of(new Partition.RunWait(oldestRun, OptionalLong.of(sinceNanos), reason));
  }
}
