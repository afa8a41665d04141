package blackboard.core.progress;

import java.util.List;

/**
 * Committed facts about a partition and all below it in the tree.
 *
 * @param current whether all of them have reported the sender's phase; if not, only {@code
 *     wantsRun} and {@code waitsFor} mean anything
 * @param late the balance of the chunks that were sent in earlier versions
 * @param quiet whether none of them had anything to do when it reported
 * @param unsettled if they are quiet, the balance of their chunks; of the deferred ones only in a
 *     pause
 * @param nextStage the lowest stage that is not open and has tasks, or {@link #NO_STAGE}
 * @param deferredStage likewise of the tuples that they have deferred in this stage
 * @param rulePaused whether a paused rule has a trigger, so that nothing may open or end
 * @param wantsRun whether something waits for the next run
 * @param parked their failed tasks
 * @param parkedBefore their failed tasks when they left the version before
 * @param crossing their chunks to and from other tiers
 * @param loaded the newest revision that all their leaders' nodes have loaded, and whose drain no
 *     earlier take would hold up
 * @param waitsFor why they are not current or not quiet, in words for a user
 */
public record Report(
    boolean current,
    Balance late,
    boolean quiet,
    Balance unsettled,
    int nextStage,
    int deferredStage,
    boolean rulePaused,
    boolean wantsRun,
    long parked,
    long parkedBefore,
    TierCrossing crossing,
    Cuts cuts,
    int loaded,
    String waitsFor) {
  public static final int NO_STAGE = Integer.MAX_VALUE;

  static Report behind(boolean wantsRun, String waitsFor) {
    return new Report(
        false,
        Balance.ZERO,
        false,
        Balance.ZERO,
        NO_STAGE,
        NO_STAGE,
        false,
        wantsRun,
        0,
        0,
        TierCrossing.NONE,
        Cuts.OF_NOBODY,
        0,
        waitsFor);
  }

  /** The report of no partition at all. */
  public static Report empty() {
    return new Report(
        true,
        Balance.ZERO,
        true,
        Balance.ZERO,
        NO_STAGE,
        NO_STAGE,
        false,
        false,
        0,
        0,
        TierCrossing.NONE,
        Cuts.OF_NOBODY,
        Integer.MAX_VALUE,
        "");
  }

  public static Report sum(List<Report> reports) {
    return reports.stream().reduce(Report::plus).orElseThrow();
  }

  /** The stage to open next. */
  int lowestStage() {
    return Math.min(nextStage, deferredStage);
  }

  /** Whether only a tuple from elsewhere could give them more to do in this run. */
  public boolean hasNothingLeft() {
    return quiet && !rulePaused && lowestStage() == NO_STAGE;
  }

  /** As it reads in a later stage, whose opening has brought in all that was deferred. */
  Report inLaterStage() {
    return deferredStage == NO_STAGE
        ? this
        : new Report(
            current,
            late,
            quiet,
            unsettled,
            nextStage,
            NO_STAGE,
            rulePaused,
            wantsRun,
            parked,
            parkedBefore,
            crossing,
            cuts,
            loaded,
            waitsFor);
  }

  /** Whether they are in a cut, and all that they wait for has happened. */
  boolean hasPassedCut() {
    return current
        && switch (cuts.waiting()) {
          case NO, FOR_BACKLOG -> false;
          case FOR_ALL -> true;
          case FOR_LATE_CHUNKS -> late.isZero();
        };
  }

  /** Whether a tier has no task, and no chunk on its way between two of its own partitions. */
  boolean isSettledWithinTier() {
    return quiet && unsettled.equals(crossing.unsettled());
  }

  /** Whether nothing can happen until the phase moves on: no task, and no chunk on its way. */
  boolean isSettled() {
    return quiet && unsettled.isZero();
  }

  Report plus(Report other) {
    boolean wanted = wantsRun || other.wantsRun;
    if (!current || !other.current) {
      return behind(wanted, current ? other.waitsFor : waitsFor);
    }
    return new Report(
        true,
        late.plus(other.late),
        quiet && other.quiet,
        unsettled.plus(other.unsettled),
        Math.min(nextStage, other.nextStage),
        Math.min(deferredStage, other.deferredStage),
        rulePaused || other.rulePaused,
        wanted,
        parked + other.parked,
        parkedBefore + other.parkedBefore,
        crossing.plus(other.crossing),
        cuts.plus(other.cuts),
        Math.min(loaded, other.loaded),
        quiet ? other.waitsFor : waitsFor);
  }
}
