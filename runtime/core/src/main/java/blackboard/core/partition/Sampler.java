package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Cue;
import blackboard.core.progress.Phase;

/**
 * Gives a leader's followers something for their {@link Practice}. Most triggers arrive and fire in
 * one batch, and are in no entry. So now and then a busy leader logs a stage's before it runs them,
 * and afterwards says how long it took.
 */
final class Sampler {
  static final long PERIOD_MILLIS = 5000;

  /** A run that takes a partition less holds up nobody for long, even uncompiled. */
  static final long BUSY_NANOS = 1_000_000;

  /** Partitions take turns, so that no run pays for all samples. */
  private static final long OFFSET_MILLIS = 1931;

  private static final long NO_RUN = Long.MIN_VALUE;

  private final Context context;
  private long period;
  private long run = NO_RUN;
  private long busyNanosAtRun;
  private boolean wasBusy;
  private long sampledRun = NO_RUN;
  private long sampleNanos;
  private long overtaxedAtSample;
  private Cue cue = Cue.NONE;

  Sampler(Context context) {
    this.context = context;
    period = period();
  }

  /** Called before each batch's work, with the time that the leader has worked in its term. */
  void enter(Phase phase, long busyNanos) {
    if (phase.version() == run) {
      return;
    }
    wasBusy = run != NO_RUN && busyNanos - busyNanosAtRun >= BUSY_NANOS;
    run = phase.version();
    busyNanosAtRun = busyNanos;
    if (sampledRun != NO_RUN) {
      sampledRun = NO_RUN;
      // Followers run no sample without its time, so they are spared what has harmed the leader.
      cue = context.overtaxedTasks == overtaxedAtSample ? Cue.took(sampleNanos) : Cue.NONE;
    }
  }

  /** Whether the tasks of a stage that has just opened are to be logged first. */
  boolean samples() {
    if (!wasBusy || period == period() || sampledRun != NO_RUN || !cue.equals(Cue.NONE)) {
      return false;
    }
    period = period();
    sampledRun = run;
    sampleNanos = 0;
    overtaxedAtSample = context.overtaxedTasks;
    cue = Cue.SAMPLE;
    return true;
  }

  boolean isTiming() {
    return sampledRun != NO_RUN;
  }

  /** It counts time on a core, since a busy machine would make any follower seem cold. */
  void addBatch(long threadNanos) {
    sampleNanos += threadNanos;
  }

  boolean needsEntry() {
    return cue.equals(Cue.SAMPLE);
  }

  /** The cue for the entry that is being proposed. */
  Cue takeCue() {
    Cue taken = cue;
    cue = Cue.NONE;
    return taken;
  }

  private long period() {
    return (context.clockMillis + context.partition * OFFSET_MILLIS) / PERIOD_MILLIS;
  }
}
