package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.verbs.Calls;

/** Decides when the effects of a leader's batches become a log entry, and proposes it. */
final class Proposer {
  /** How long bookkeeping, and a clock that timers depend on, may go unwritten. */
  private static final long HOUSEKEEPING_MILLIS = 1000;

  /** The same for a clock that only a later program's timers could depend on. */
  private static final long UNTIMED_MILLIS = 10_000;

  private final LeaderParts parts;
  private final Context context;
  private final UncommittedEntries log;
  private long loggedMillis;

  Proposer(LeaderParts parts, UncommittedEntries log) {
    this.parts = parts;
    this.log = log;
    context = parts.context;
    loggedMillis = context.clockMillis;
  }

  /** Whether the log can take another entry. One that others wait for is given more room. */
  boolean hasRoom(boolean isAwaited) {
    return log.hasRoom(parts.surroundings.queueBytes(), isAwaited);
  }

  boolean hasChanges() {
    return !context.store.isUntouchedSince(log.newest());
  }

  /** Whether the entry that is being gathered is still young and small enough for another batch. */
  boolean mayGatherMore() {
    return context.clockMillis - loggedMillis < parts.calls.entryMillis()
        && context.store.putBytes() - log.newest().putBytes()
            < parts.surroundings.limits().batchBytes();
  }

  /** Proposes an entry if one is needed, and returns when bookkeeping alone will be worth one. */
  long proposeIfNeeded(boolean phaseMustBeLogged, boolean hasWork) {
    Calls calls = parts.calls;
    if (calls.sweepDueMillis() <= context.clockMillis) {
      calls.sweep();
    }
    if (phaseMustBeLogged
        || parts.sampler.needsEntry()
        || hasChanges()
        || context.clockMillis >= nextHousekeepingMillis()) {
      parts.senders.trim();
      calls.sweep();
      propose(hasWork);
    }
    return Math.min(calls.sweepDueMillis(), nextHousekeepingMillis());
  }

  void propose(boolean hasWork) {
    parts.ages.noteEntry();
    context.wallClock.save(context);
    parts.ledger.save();
    log.propose(context.store, parts.ledger.phase(), parts.sampler.takeCue(), hasWork);
    loggedMillis = context.clockMillis;
  }

  private long nextHousekeepingMillis() {
    if (parts.nextTimerMillis() != Long.MAX_VALUE
        || parts.ages.matter()
        || parts.senders.canTrim()) {
      return loggedMillis + HOUSEKEEPING_MILLIS;
    }
    return parts.ages.mayMatter() ? loggedMillis + UNTIMED_MILLIS : Long.MAX_VALUE;
  }
}
