package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Inbox;
import blackboard.core.verbs.WriteOrder;
import blackboard.wire.space.Position;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Files due rows for the run <i>after</i> the one that a write would get now. So they meet the
 * finished state of all that was confirmed before, with its tasks and its chunks from earlier
 * tiers.
 *
 * <p>Rows are filed in rounds. A run never waits for room or for a rest, so it may leave the end of
 * a round undone. The walk then goes back, and the next round is smaller.
 */
final class ExpiryInRuns implements ExpiryQueue {
  /** Other work waits for the run, so a slow function must not prolong it by more. */
  private static final long MOST_MILLIS_OF_A_RUN = 1000;

  private static final int FILED_ROW_BYTES = 32;

  private record Filed(long run, long number) {}

  private final Context context;
  private final WriteOrder order;
  private final TableWalk walk;
  private final ExpirySteps steps;
  private final long largestRound;
  private long roundRows;

  /** Rows that wait for the coordinator to name a run. */
  private Edit.@Nullable Expire unfiled;

  private long question;
  private long askAgainMillis = Long.MAX_VALUE;
  private @Nullable Filed lastFiled;
  private long filedRows;
  private long doneRows;
  private @Nullable Position firstUndone;
  private long admittingRun = Long.MIN_VALUE;
  private long admittingMillis;

  ExpiryInRuns(
      Context context,
      PartitionLimits limits,
      WriteOrder order,
      TableWalk walk,
      ExpirySteps steps) {
    this.context = context;
    this.order = order;
    this.walk = walk;
    this.steps = steps;
    largestRound = Math.max(1, limits.inboxBytes() / 4 / FILED_ROW_BYTES);
    roundRows = largestRound;
  }

  /** While rows wait for a run, a new walk would only find them again. */
  @Override
  public boolean mayTakeMore() {
    if (unfiled != null) return false;
    if (lastFiled != null && !Inbox.holds(lastFiled.run, lastFiled.number, context.store)) {
      endRound();
    }
    return lastFiled == null || (walk.isUnderWay() && filedRows < roundRows && firstUndone == null);
  }

  private void endRound() {
    if (firstUndone != null) walk.goBackTo(firstUndone);
    roundRows = Math.clamp(2 * (firstUndone == null ? roundRows : doneRows), 1, largestRound);
    lastFiled = null;
    firstUndone = null;
    filedRows = 0;
    doneRows = 0;
  }

  @Override
  public int mostRows() {
    return (int) Math.min(TableWalk.MOST_ROWS_AT_ONCE, roundRows - filedRows);
  }

  @Override
  public void add(Edit.Expire due) {
    unfiled = due;
    question = order.askForRun();
  }

  @Override
  public void work(Batch batch) {
    if (unfiled == null) return;
    if (!order.hasNamedRun(question)) {
      askAgainMillis = order.sendQuestion();
      return;
    }
    long run = order.run() + 1;
    lastFiled = new Filed(run, Inbox.fileUnder(run, unfiled, context));
    filedRows += unfiled.rows().size();
    unfiled = null;
    askAgainMillis = Long.MAX_VALUE;
  }

  @Override
  public long dueMillis() {
    return askAgainMillis;
  }

  /** Returns the rows that must wait for the run's next batch. */
  Optional<Edit.Expire> admit(Edit.Expire due, long run, Batch batch) {
    if (run != admittingRun) {
      admittingRun = run;
      admittingMillis = context.clockMillis;
    }
    if (firstUndone != null) return Optional.empty();
    if (!steps.mayGoOn() || context.clockMillis - admittingMillis > MOST_MILLIS_OF_A_RUN) {
      // An earlier leader's rows are no part of this walk.
      if (lastFiled != null) firstUndone = due.rows().getFirst();
      return Optional.empty();
    }
    Optional<Edit.Expire> rest = steps.expire(due, batch);
    doneRows += due.rows().size() - rest.map(it -> it.rows().size()).orElse(0);
    return rest;
  }
}
