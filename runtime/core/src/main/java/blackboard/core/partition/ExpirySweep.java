package blackboard.core.partition;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.Surroundings;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.WriteOrder;
import java.util.List;
import java.util.Optional;

/**
 * Expires the rows of a leader's tables, a little in each batch. It stores nothing for a row, so it
 * covers old rows and starts in a full space. journal/rows-that-expire.md has the reasons.
 *
 * <p>A {@link TableWalk} finds due rows, an {@link ExpiryQueue} keeps them until all that was
 * confirmed before has taken effect, and {@link ExpirySteps} removes them within a task's limits.
 */
final class ExpirySweep {
  /** The part of a core that a node would spend on looking, if it led all its replicas. */
  private static final long LOOKING_NANOS_PER_MILLI = 250_000;

  /** A pause of the process must not count as work. */
  private static final long MOST_SPENT_NANOS = 5_000_000;

  private record Table(TableWalk walk, ExpirySteps steps, ExpiryQueue queue) {
    long lookMillis() {
      return queue.mayTakeMore() ? Math.max(walk.dueMillis(), steps.dueMillis()) : Long.MAX_VALUE;
    }
  }

  private final Context context;
  private final Surroundings surroundings;
  private final LeadersRoom room;
  private final Engine engine;
  private final List<Table> tables;
  private long restEndMillis;

  /** The tables take turns at being first in a batch. */
  private int first;

  /** Each {@code start} of this partition's sweeps should be another number. */
  ExpirySweep(
      Context context,
      Surroundings surroundings,
      LeadersRoom room,
      Engine engine,
      WriteOrder order,
      long start) {
    this.room = room;
    this.context = context;
    this.surroundings = surroundings;
    this.engine = engine;
    tables =
        engine.expiries().stream()
            .filter(rows -> !rows.isPaused)
            .map(rows -> {
              var walk = new TableWalk(context, rows, start);
              var steps =
                  new ExpirySteps(context, surroundings, room, engine, rows, this::millisToEarn);
              ExpiryQueue queue =
                  engine.schema().inRuns()
                      ? new ExpiryInRuns(context, surroundings.limits(), order, walk, steps)
                      : new ExpiryBehindTriggers(
                          context, engine, rows.expiry, steps, this::newBatch);
              return new Table(walk, steps, queue);
            })
            .toList();
  }

  boolean isIdle() {
    return tables.isEmpty();
  }

  /** When it wants a batch. An empty table needs none, since a new row brings one. */
  long dueMillis() {
    long dueMillis = Long.MAX_VALUE;
    for (Table table : tables) {
      long lookMillis = Math.max(table.lookMillis(), restEndMillis);
      dueMillis = Math.min(dueMillis, Math.min(lookMillis, table.queue.dueMillis()));
    }
    return dueMillis;
  }

  /** Takes one step in the walk that has been due the longest, and moves the queues on. */
  void work(Batch batch) {
    Table oldest = null;
    for (Table table : tables) {
      if (table.lookMillis() <= context.clockMillis
          && (oldest == null || table.walk.dueMillis() < oldest.walk.dueMillis())) {
        oldest = table;
      }
    }
    if (oldest != null && context.clockMillis >= restEndMillis) look(oldest);
    first = (first + 1) % tables.size();
    for (int i = 0; i < tables.size() && !engine.owesMerges(); i++) {
      if (i == 0 || batch.hasRoomToShare() || engine.schema().inRuns()) {
        tables.get((first + i) % tables.size()).queue.work(batch);
      }
    }
  }

  private void look(Table table) {
    long startNanos = surroundings.nanos();
    Edit.Expire due =
        table.walk.findDue(surroundings.expiryMillis(), newBatch(), table.queue.mostRows());
    long spentNanos = Math.min(surroundings.nanos() - startNanos, MOST_SPENT_NANOS);
    restEndMillis = context.clockMillis + millisToEarn(spentNanos);
    if (!due.rows().isEmpty()) table.queue.add(due);
  }

  private Batch newBatch() {
    return new Batch(surroundings, context.store, surroundings.nanos(), 0);
  }

  private long millisToEarn(long spentNanos) {
    return Math.max(1, spentNanos / Math.max(1, room.shareOf(LOOKING_NANOS_PER_MILLI)));
  }

  /** Lets rows from the inbox into their run, and returns those that must wait for a batch. */
  Optional<Edit.Expire> admit(Edit.Expire due, long run, Batch batch) {
    for (Table table : tables) {
      if (table.walk.type() == due.type() && table.queue instanceof ExpiryInRuns inRuns) {
        return inRuns.admit(due, run, batch);
      }
    }
    return Optional.empty();
  }
}
