package blackboard.core.partition;

import blackboard.core.engine.Engine;
import blackboard.core.engine.ExpiredRows;
import blackboard.core.engine.ExpiredRows.Fate;
import blackboard.core.engine.StuckRows;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.Surroundings;
import blackboard.core.verbs.Edit;
import blackboard.wire.space.Position;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** Expires a table's rows as tasks are run: one in each step, while batch and space have room. */
final class ExpirySteps {
  private static final long FULL_MILLIS = 100;

  /** Once failures have taken so long, the whole expiry rests. */
  private static final long FAILING_NANOS = 50_000_000;

  /** Four times as long as a function may loop. */
  private static final long MOST_REST_MILLIS = 20_000;

  private static final long LEAST_STUCK_ROWS = 64;

  private final Context context;
  private final Surroundings surroundings;
  private final LeadersRoom room;
  private final Engine engine;
  private final ExpiredRows rows;
  private final LongUnaryOperator restMillisAfterNanos;
  private long failingNanos;
  private long restEndMillis;

  ExpirySteps(
      Context context,
      Surroundings surroundings,
      LeadersRoom room,
      Engine engine,
      ExpiredRows rows,
      LongUnaryOperator restMillisAfterNanos) {
    this.context = context;
    this.surroundings = surroundings;
    this.room = room;
    this.engine = engine;
    this.rows = rows;
    this.restMillisAfterNanos = restMillisAfterNanos;
  }

  boolean mayGoOn() {
    return dueMillis() <= context.clockMillis;
  }

  /** Nothing wakes a partition when room comes free elsewhere. */
  long dueMillis() {
    return rows.hasRoom()
        ? restEndMillis
        : Math.max(restEndMillis, context.clockMillis + FULL_MILLIS);
  }

  /**
   * Returns the rows that it has not come to. If it {@link #mayGoOn}, it does at least one.
   *
   * @param isLent whether a row must be left as it is, since a task holds its key
   */
  Optional<Edit.Expire> expire(Edit.Expire due, Batch batch, Predicate<Spot> isLent) {
    List<Position> all = due.rows();
    int done = 0;
    // An arrival can leave a merge owed, after which nothing may look at the tuples.
    while (done < all.size()
        && mayGoOn()
        && (done == 0 || (batch.hasRoomToShare() && !engine.owesMerges()))) {
      Position at = all.get(done++);
      if (!isLent.test(new Spot(due.type(), at.key().high(), at.key().low()))) {
        step(at, due.epochMillis(), batch);
      }
    }
    return done == all.size()
        ? Optional.empty()
        : Optional.of(
            new Edit.Expire(due.type(), all.subList(done, all.size()), due.epochMillis()));
  }

  /** The same, leaving the rows that are lent to the next walk. */
  Optional<Edit.Expire> expire(Edit.Expire due, Batch batch) {
    return expire(due, batch, engine::isReserved);
  }

  private void step(Position at, long epochMillis, Batch batch) {
    long startNanos = rows.expiry.move().isPresent() ? surroundings.nanos() : 0;
    long startBytes = context.store.putBytes();
    switch (rows.expire(at, epochMillis)) {
      case Fate.Spared _ -> {}
      case Fate.Expired(int movedBytes) ->
          batch.addUnstored(Math.max(0, movedBytes - (context.store.putBytes() - startBytes)));
      case Fate.Failed failed -> fail(at, failed, surroundings.nanos() - startNanos);
    }
    batch.step();
  }

  private void fail(Position at, Fate.Failed failed, long triedNanos) {
    long nowMillis = context.nowMillis();
    long mostRows = room.shareOf(surroundings.limits().queueBytes()) / StuckRows.ROW_BYTES;
    rows.stuck.add(
        at, failed, nowMillis, triedNanos / 1_000_000, Math.max(LEAST_STUCK_ROWS, mostRows));
    failingNanos += triedNanos;
    if (failingNanos >= FAILING_NANOS) {
      restEndMillis =
          nowMillis + Math.min(MOST_REST_MILLIS, restMillisAfterNanos.applyAsLong(failingNanos));
      failingNanos = 0;
    }
  }
}
