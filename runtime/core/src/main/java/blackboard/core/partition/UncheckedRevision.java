package blackboard.core.partition;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.room.Surroundings.Code;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.store.Store;
import blackboard.core.verbs.Misplaced;
import blackboard.program.ProgramChange;
import blackboard.wire.RefusalCode;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;

/**
 * Finds a newest revision whose program no deploy has checked against what this partition holds.
 * That takes an accepted loss: the control group has gone back to an older program, or the
 * partition to before a deploy's checks. The space then stays where it is, and serves no client,
 * since clients compute keys with the newest program.
 */
final class UncheckedRevision {
  private record Step(int from, int to, boolean isSealed) {}

  /** Tuples that were on their way may still arrive, and each of those adds to the count. */
  private record Trial(int revision, long tupleCount) {}

  private final boolean hasGoneBack;
  private Trial tried = new Trial(0, 0);
  private Optional<String> harm = Optional.empty();
  private Step judged = new Step(0, 0, false);
  private Optional<String> verdict = Optional.empty();

  UncheckedRevision(boolean hasGoneBack) {
    this.hasGoneBack = hasGoneBack;
  }

  /**
   * Why the space cannot go on, if so.
   *
   * @param isSealed whether the running revision is a hold that a deploy has sealed here
   */
  Optional<String> objection(Code running, boolean isSealed, Loaded newest) {
    var step = new Step(running.spec().revision(), newest.spec().revision(), isSealed);
    if (!step.equals(judged)) {
      judged = step;
      verdict =
          isUnchecked(running, step, newest)
              ? Optional.of(
                  ("%s: it runs revision %d, and the program of revision %d may not fit its tuples."
                          + " Deploy either program, or another; the deploy checks it first")
                      .formatted(RefusalCode.NEEDS_DEPLOY.words(), step.from, step.to))
              : Optional.empty();
    }
    return verdict;
  }

  /**
   * The same if the running program cannot be loaded. No deploy can then hold the space for its
   * checks, but no task or client changes it either, so the leader tries the tuples itself.
   */
  Optional<String> objectionWithout(
      SpaceSpec running, int dataVersion, Store store, Loaded newest) {
    if (newest.schema().dataVersion() < dataVersion) {
      return needsLostProgram(running, newest, "misread data version " + dataVersion);
    }
    long tupleCount =
        newest.schema().types().stream()
            .mapToLong(type -> store.rowCount(Trees.tuples(type.id())))
            .sum();
    var trial = new Trial(newest.spec().revision(), tupleCount + store.rowCount(Trees.INBOX));
    if (!trial.equals(tried)) {
      tried = trial;
      harm =
          Misplaced.anyIn(store, newest.schema())
              ? Optional.of("give a tuple another key")
              : Misplaced.unreadableIn(store, newest.schema())
                  .map(type -> "fail on a stored " + type.name());
    }
    return harm.flatMap(it -> needsLostProgram(running, newest, it));
  }

  private static Optional<String> needsLostProgram(SpaceSpec lost, Loaded newest, String harm) {
    return Optional.of(
        ("%s: the program of revision %d would %s. Deploy that of revision %d again, which this"
                + " node cannot load")
            .formatted(
                RefusalCode.NEEDS_DEPLOY.words(), newest.spec().revision(), harm, lost.revision()));
  }

  private boolean isUnchecked(Code running, Step step, Loaded newest) {
    boolean hasLeapt = newest.spec().hasLeaptSince(step.from);
    if (step.to <= step.from
        || newest.spec().program().equals(running.spec().program())
        || !(hasLeapt || (hasGoneBack && !step.isSealed))) {
      return false;
    }
    var change = new ProgramChange(running.schema().layout(), running.schema(), newest.schema());
    return newest.schema().dataVersion() < running.schema().dataVersion()
        || change.needsHold()
        || (hasLeapt && change.needsJointRuns());
  }
}
