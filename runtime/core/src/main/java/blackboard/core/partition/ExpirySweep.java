package blackboard.core.partition;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.Surroundings;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Inbox;
import blackboard.program.RowExpiry;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Walks a leader's tables for expired rows, a little in each batch. It stores nothing for a row, so
 * it covers old rows and starts in a full space. journal/rows-that-expire.md has the reasons.
 */
final class ExpirySweep {
  private static final Position FIRST =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private static final int WALKS_IN_AN_AGE = 100;
  private static final long LEAST_WALK_MILLIS = 1000;
  private static final long MOST_WALK_MILLIS = 60_000;
  private static final long FULL_MILLIS = 100;
  private static final int MOST_ROWS_AT_ONCE = 1024;

  /** The part of a core that a node would spend on looking, if it led all its replicas. */
  private static final long LOOKING_NANOS_PER_MILLI = 250_000;

  /** A pause of the process must not count as work. */
  private static final long MOST_SPENT_NANOS = 5_000_000;

  /** One table's. */
  private static final class Walk {
    final RowExpiry expiry;
    Position next = FIRST;
    long beganMillis;
    long lastBeganMillis;
    long dueMillis;

    Walk(RowExpiry expiry) {
      this.expiry = expiry;
    }
  }

  private final Context context;
  private final Surroundings surroundings;
  private final LeadersRoom room;
  private final Engine engine;
  private final List<Walk> walks;
  private long restEndMillis;

  /** The bytes that it has left for the next run, and the number of the last edit among them. */
  private long filedBytes;

  private long lastFiled;

  ExpirySweep(Context context, Surroundings surroundings, LeadersRoom room, Engine engine) {
    this.room = room;
    this.context = context;
    this.surroundings = surroundings;
    this.engine = engine;
    walks = engine.expiredRows().expiries().stream().map(Walk::new).toList();
  }

  boolean isIdle() {
    return walks.isEmpty();
  }

  /** When it wants a batch. An empty table needs none, since a new row brings one. */
  long dueMillis() {
    long dueMillis = Long.MAX_VALUE;
    for (Walk walk : walks) {
      if (mayGoOn(walk)) dueMillis = Math.min(dueMillis, walk.dueMillis);
    }
    return Math.max(dueMillis, restEndMillis);
  }

  /** While edits wait for a run, a new walk would only find their rows again. */
  private boolean mayGoOn(Walk walk) {
    if (filedBytes > 0 && !context.store.contains(Trees.INBOX, 0, 0, lastFiled)) filedBytes = 0;
    return !context.store.isEmpty(Trees.tuples(walk.expiry.table().id()))
        && filedBytes <= (walk.next.equals(FIRST) ? 0 : surroundings.limits().inboxBytes() / 4);
  }

  /** Takes one step, in the walk that has been due the longest. */
  void work() {
    if (context.clockMillis < dueMillis()) return;
    Walk oldest = null;
    for (Walk walk : walks) {
      if (mayGoOn(walk) && (oldest == null || walk.dueMillis < oldest.dueMillis)) oldest = walk;
    }
    if (oldest == null) return;
    if (engine.expiredRows().hasRoomFor(oldest.expiry)) {
      step(oldest);
    } else {
      oldest.dueMillis = context.clockMillis + FULL_MILLIS;
    }
  }

  private void step(Walk walk) {
    if (walk.next.equals(FIRST)) {
      walk.lastBeganMillis = walk.beganMillis;
      walk.beganMillis = context.clockMillis;
    }
    long startNanos = surroundings.nanos();
    long epochMillis = surroundings.epochMillis();
    List<Position> due = findDue(walk, epochMillis, startNanos);
    long spentNanos = Math.min(surroundings.nanos() - startNanos, MOST_SPENT_NANOS);
    long ownNanosPerMilli = Math.max(1, room.shareOf(LOOKING_NANOS_PER_MILLI));
    restEndMillis = context.clockMillis + Math.max(1, spentNanos / ownNanosPerMilli);
    long walkMillis = walk.expiry.ageMillis() / WALKS_IN_AN_AGE;
    walk.dueMillis =
        walk.next.equals(FIRST)
            ? walk.beganMillis + Math.clamp(walkMillis, LEAST_WALK_MILLIS, MOST_WALK_MILLIS)
            : context.clockMillis;
    if (!due.isEmpty()) make(new Edit.Expire(walk.expiry.table().id(), due, epochMillis));
  }

  /** Leaves the walk at the first row that it has not seen, or at {@link #FIRST} after the last. */
  private List<Position> findDue(Walk walk, long epochMillis, long startNanos) {
    var batch = new Batch(surroundings, context.store, startNanos, 0);
    var due = new ArrayList<Position>();
    Position from = walk.next;
    boolean[] hasSeenOne = {false};
    walk.next = FIRST;
    context.store.scan(
        Trees.tuples(walk.expiry.table().id()),
        from.key().high(),
        from.key().low(),
        from.row(),
        row -> {
          var at = new Position(new Key(row.high(), row.low()), row.row());
          if (hasSeenOne[0] && (!batch.hasRoom() || due.size() == MOST_ROWS_AT_ONCE)) {
            walk.next = at;
            return false;
          }
          hasSeenOne[0] = true;
          if (walk.expiry.isDue(row.bytes(), epochMillis)) due.add(at);
          batch.step();
          return true;
        });
    return due;
  }

  private void make(Edit.Expire edit) {
    if (engine.schema().inRuns()) {
      long before = context.store.sizeBytes(Trees.INBOX);
      lastFiled = Inbox.fileForNextRun(edit, context);
      filedBytes += Math.max(1, context.store.sizeBytes(Trees.INBOX) - before);
    } else {
      edit.make(context, engine);
    }
  }

  /** Why a row that the last walks have met stays in its table. */
  Optional<String> stall() {
    return walks.stream()
        .filter(walk -> !context.store.isEmpty(Trees.tuples(walk.expiry.table().id())))
        .flatMap(walk -> engine.expiredRows().failureSince(walk.lastBeganMillis).stream())
        .findFirst();
  }
}
