package blackboard.core.partition;

import blackboard.core.channel.Outgoing;
import blackboard.core.channel.Outgoing.Keeping;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Cuts;
import blackboard.core.progress.Cuts.Waiting;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import java.util.Optional;

/**
 * One leader's part in {@link Cuts}. Having made one, it keeps its answers, and makes no client's
 * change, until it hears that the cut has <i>passed</i> every partition. So nothing that a client
 * does in reply, or after giving up, can get in front of the cut elsewhere.
 *
 * <p>A snapshot merges its late chunks into the state at the cut. So in a free-running space with a
 * merge the leader also <i>stands still</i>: it takes in those chunks, and does nothing else.
 *
 * <p>A partition that is silent must not stop the others. If a client or a task has waited for too
 * long, the leader logs that the version is torn, and goes on. But the tasks of a torn run do run,
 * and the silent partition may still give writes to it. So in runs, acknowledgements always wait.
 *
 * <p>The last of several tiers logs that a cut has passed. No later leader can then tear it, so the
 * run may be announced without a further word from here (journal/announcing-a-run-as-it-ends.md).
 */
final class Cutting {
  private static final Codec<Long> VERSIONS = Codec.of(Long.class);

  /** Longer than a failover. */
  private static final long LEAST_PATIENCE_MILLIS = 1000;

  private static final long MOST_PATIENCE_MILLIS = 16_000;
  private static final int MOST_GROWTH = 4;

  /** Well after a failover, and well before a client gives up. */
  private static final long STALLED_MILLIS = 3000;

  private final Context context;
  private final Outgoing outgoing;

  /** The cut that is under way, by its {@link Phase#cut}. */
  private long cut = Signal.NO_CUT;

  private long closed;
  private long torn;

  /** The cut whose pass is stored, and whether that is the present run's. */
  private long loggedPass;

  private boolean isPassLogged;
  private long madeMillis;
  private long patienceMillis = LEAST_PATIENCE_MILLIS;
  private boolean hasMerge;
  private boolean inRuns;
  private boolean hasPassed = true;

  Cutting(Context context, Outgoing outgoing) {
    this.context = context;
    this.outgoing = outgoing;
    byte[] stored = context.store.get(Trees.META, Trees.META_TORN, 0, 0);
    torn = stored == null ? -1 : VERSIONS.decode(stored);
    byte[] pass = context.store.get(Trees.META, Trees.META_PASSED, 0, 0);
    loggedPass = pass == null ? Signal.NO_CUT : VERSIONS.decode(pass);
  }

  /** Notes the phase of a batch. Without a program it must expect the worst. */
  void enter(Phase phase, Optional<Schema> schema) {
    boolean isFreeRunning = schema.isPresent() && !schema.get().inRuns();
    boolean isUnderWay = isFreeRunning ? phase.closed() < phase.version() - 1 : phase.isAdmitted();
    long present =
        isUnderWay && !isLast(schema.isPresent() && !isFreeRunning) ? phase.cut() : Signal.NO_CUT;
    if (present != cut) {
      hear(cut);
      cut = present;
      madeMillis = context.clockMillis;
      hasPassed = cut == Signal.NO_CUT || cut == loggedPass;
    }
    isPassLogged = phase.isInRun() && phase.cut() == loggedPass;
    closed = phase.closed();
    hasMerge = isFreeRunning ? schema.get().hasMerge() : schema.isEmpty();
    inRuns |= schema.isPresent() && schema.get().inRuns();
    keepAnswers();
  }

  private void keepAnswers() {
    if (waits()) {
      outgoing.keep(Keeping.WHAT_TELLS_OF_TUPLES);
    } else {
      outgoing.keep(inRuns && !hasPassed ? Keeping.ACKNOWLEDGEMENTS : Keeping.NOTHING);
    }
  }

  /**
   * Whether no other partition can make the cut after this one. The coordinator has committed a
   * run's cut before anybody hears of it, so its only companion need not wait either.
   */
  private boolean isLast(boolean worksInRuns) {
    int cutters = context.joint ? context.partitions : context.table.size(context.tier);
    return cutters == 1
        || (cutters == 2 && worksInRuns && context.tier == 0 && context.partition == 1);
  }

  /** Notes the newest cut that has passed, and returns whether that is news. */
  boolean hear(long passed) {
    if (hasPassed || passed < cut) {
      return false;
    }
    hasPassed = true;
    keepAnswers();
    outgoing.sendKeptAnswers();
    // A space that is always slow to cut must still get its snapshots.
    long mostMillis = Math.min(MOST_GROWTH * patienceMillis, MOST_PATIENCE_MILLIS);
    patienceMillis =
        Math.clamp(2 * (context.clockMillis - madeMillis), LEAST_PATIENCE_MILLIS, mostMillis);
    return true;
  }

  /** Puts the pass in the batch's entry, where that lets the run be announced sooner. */
  void logPass(Phase phase) {
    if (hasPassed
        && !isPassLogged
        && inRuns
        && phase.isInRun()
        && !context.joint
        && context.tier == context.table.tiers() - 1) {
      loggedPass = phase.cut();
      isPassLogged = true;
      context.store.put(Trees.META, Trees.META_PASSED, 0, 0, VERSIONS.encode(loggedPass));
    }
  }

  /** The version of a cut is the one after the newest that is closed. */
  private boolean waits() {
    return !hasPassed && torn <= closed;
  }

  boolean hasPassed() {
    return hasPassed;
  }

  boolean standsStill() {
    return waits() && hasMerge;
  }

  /** Stops waiting if the time is up and it matters. The answers then follow the batch's entry. */
  void tearIfOverdue(boolean workWaits) {
    if (waits()
        && context.clockMillis >= madeMillis + patienceMillis
        && (workWaits || outgoing.hasAnswersToKeep())) {
      torn = closed + 1;
      context.store.put(Trees.META, Trees.META_TORN, 0, 0, VERSIONS.encode(torn));
      keepAnswers();
    }
  }

  long dueMillis() {
    long endMillis = madeMillis + patienceMillis;
    return waits() && endMillis > context.clockMillis ? endMillis : Long.MAX_VALUE;
  }

  /** It says the same after a cut has passed as before, unless the pass is logged. */
  Cuts report(boolean isOverfed) {
    Waiting waiting;
    if (cut == Signal.NO_CUT) {
      waiting = isOverfed ? Waiting.FOR_BACKLOG : Waiting.NO;
    } else {
      waiting = hasMerge ? Waiting.FOR_LATE_CHUNKS : Waiting.FOR_ALL;
    }
    return new Cuts(waiting, isPassLogged ? closed + 1 : closed, torn);
  }

  /** Why a write had better be refused than saved with no acknowledgement in sight. */
  Optional<String> stall(long passed) {
    return inRuns
            && !hasPassed
            && passed < cut
            && context.clockMillis >= madeMillis + STALLED_MILLIS
        ? Optional.of(
            ("partition %d takes no write until all have begun run %d; one may lack its majority,"
                    + " so see cluster status")
                .formatted(context.partition, cut - 1))
        : Optional.empty();
  }
}
