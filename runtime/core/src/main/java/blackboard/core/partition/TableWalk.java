package blackboard.core.partition;

import blackboard.core.engine.ExpiredRows;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Search;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;

/** Goes through a table again and again for the rows that are due. It runs no user code. */
final class TableWalk {
  static final int MOST_ROWS_AT_ONCE = 1024;

  private static final Position FIRST =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private static final int WALKS_IN_AN_AGE = 100;
  private static final long LEAST_WALK_MILLIS = 1000;
  private static final long MOST_WALK_MILLIS = 60_000;

  /** Its multiples spread evenly over the fractions, however few are taken. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final Context context;
  private final ExpiredRows rows;
  private final int tree;
  private Position next = FIRST;
  private boolean isUnderWay;

  /** When the next may begin. */
  private long nextWalkMillis;

  private long lastStepMillis;

  /**
   * In a large table the first walk begins at a place that depends on {@code start}. Otherwise the
   * table's end would never be seen if deploys or new leaders came faster than a walk.
   */
  TableWalk(Context context, ExpiredRows rows, long start) {
    this.context = context;
    this.rows = rows;
    tree = Trees.tuples(type());
    if (context.store.rowCount(tree) > MOST_ROWS_AT_ONCE) {
      Row row = context.store.rowNear(tree, start * GOLDEN_RATIO % 1);
      if (row != null) goBackTo(Search.position(row));
    }
  }

  int type() {
    return rows.expiry.table().id();
  }

  boolean isUnderWay() {
    return isUnderWay;
  }

  long dueMillis() {
    if (context.store.isEmpty(tree)) {
      rows.stuck.forgetAll();
      return Long.MAX_VALUE;
    }
    return isUnderWay ? lastStepMillis : nextWalkMillis;
  }

  /** Goes on from a row that it has passed. */
  void goBackTo(Position at) {
    next = at;
    isUnderWay = true;
  }

  /** Looks at as many rows as fit in a batch, and at least at one. */
  Edit.Expire findDue(long epochMillis, Batch batch, int most) {
    if (!isUnderWay) {
      rows.stuck.endWalk();
      long walkMillis = rows.expiry.ageMillis() / WALKS_IN_AN_AGE;
      nextWalkMillis =
          context.clockMillis + Math.clamp(walkMillis, LEAST_WALK_MILLIS, MOST_WALK_MILLIS);
      next = FIRST;
    }
    lastStepMillis = context.clockMillis;
    var due = new ArrayList<Position>();
    boolean[] hasSeenOne = {false};
    isUnderWay =
        !context.store.scan(
            tree,
            next.key().high(),
            next.key().low(),
            next.row(),
            row -> {
              if (hasSeenOne[0] && (!batch.hasRoom() || due.size() >= most)) {
                next = Search.position(row);
                return false;
              }
              hasSeenOne[0] = true;
              if (rows.expiry.isDue(row.bytes(), epochMillis)) {
                Position at = Search.position(row);
                if (!rows.stuck.rests(at, row.bytes(), context.clockMillis)) due.add(at);
              }
              batch.step();
              return true;
            });
    return new Edit.Expire(type(), due, epochMillis);
  }
}
