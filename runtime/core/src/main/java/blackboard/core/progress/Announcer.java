package blackboard.core.progress;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which closed versions may be read: those that every partition has reported closing, and
 * that none has {@link Cuts torn}. A torn one loses its {@link Ending}. A tier that has said during
 * a run that it can no longer tear it need not report its end.
 *
 * <p>A tier closes a version only on a report that has settled the one before. So a new coordinator
 * need ask only about the newest.
 */
final class Announcer {
  /** For each tier, the newest version that is known to be torn there or not. */
  private final long[] judged;

  /** For each tier, the newest run that it was known never to tear before it ended. */
  private final long[] safe;

  /** The torn versions that still have their endings. */
  private final Set<Long> torn = new HashSet<>();

  private long readable = -1;
  private long cleanSince;

  Announcer(CoordinatorState standing) {
    judged = standing.phases().stream().mapToLong(phase -> phase.closed() - 1).toArray();
    safe = new long[judged.length];
    Arrays.fill(safe, Long.MIN_VALUE);
    cleanSince = standing.last().closed();
  }

  void judge(CoordinatorState standing, List<Report> reports) {
    for (int tier = 0; tier < judged.length; tier++) {
      Cuts cuts = reports.get(tier).cuts();
      Phase phase = standing.phases().get(tier);
      long closed = Math.min(cuts.closed(), phase.closed());
      if (safe[tier] == phase.closed()) {
        judged[tier] = phase.closed();
      }
      if (reports.get(tier).current() && closed > judged[tier]) {
        judged[tier] = closed;
        // A partition stores only the newest that it has torn, which may hide this one.
        if (closed >= 0 && cuts.torn() >= closed) {
          torn.add(closed);
        }
      }
      if (reports.get(tier).current()
          && phase.isInRun()
          && cuts.closed() == phase.version()
          && cuts.torn() < phase.version()) {
        safe[tier] = phase.version();
      }
    }
    torn.removeIf(version -> !standing.hasEnding(version));
    long newest = Arrays.stream(judged).min().orElseThrow();
    for (long version = Math.max(readable + 1, cleanSince); version <= newest; version++) {
      if (!withoutTorn(standing).hasEnding(version)) {
        cleanSince = version + 1;
      }
    }
    readable = Math.max(readable, newest);
  }

  CoordinatorState withoutTorn(CoordinatorState standing) {
    return torn.isEmpty() ? standing : standing.without(torn);
  }

  /** The newest version that can be read. */
  Ending readable(CoordinatorState standing) {
    return withoutTorn(standing).newestUpTo(readable);
  }

  /** None from this version to the readable one is torn. */
  long cleanSince() {
    return cleanSince;
  }
}
