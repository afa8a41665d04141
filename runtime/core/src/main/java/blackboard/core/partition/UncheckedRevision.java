package blackboard.core.partition;

import blackboard.core.room.Surroundings.Code;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.program.ProgramChange;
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

  private final boolean hasGoneBack;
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
                      .formatted(SpaceSpec.UNCHECKED, step.from, step.to))
              : Optional.empty();
    }
    return verdict;
  }

  private boolean isUnchecked(Code running, Step step, Loaded newest) {
    boolean hasLeapt = newest.spec().hasLeaptSince(step.from);
    if (step.to <= step.from
        || newest.spec().program().equals(running.spec().program())
        || !(hasLeapt || (hasGoneBack && !step.isSealed))) {
      return false;
    }
    var change = new ProgramChange(running.schema().layout(), running.schema(), newest.schema());
    return change.needsHold() || (hasLeapt && change.needsJointRuns());
  }
}
