package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply.Unparked.Rest;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The parked tasks that one call retries or drops. Each becomes a task, so they are few.
 *
 * @param endNumber tuples from this number on came after the first page
 */
record ParkedPage(List<Row> rows, long endNumber, Optional<Rest> rest) {
  static final int MOST_ROWS = 4096;
  static final int MOST_BYTES = 4 << 20;

  static ParkedPage of(
      Request.Unpark unpark,
      Layout.Type type,
      boolean keepsOrder,
      Set<Position> spared,
      Context context) {
    Store store = context.store;
    int parked = Trees.parked(type.id());
    if (unpark.position().isPresent()) {
      Position at = unpark.position().get();
      Row row = store.firstAt(parked, at.key().high(), at.key().low(), at.row());
      return new ParkedPage(
          row != null && row.row() == at.row() ? List.of(row) : List.of(),
          Long.MAX_VALUE,
          Optional.empty());
    }
    // Without an end, a feed that goes on failing could keep the pages coming.
    long endNumber = unpark.rest().map(Rest::endNumber).orElse(context.nextNumber);
    Optional<Position> from = unpark.rest().map(Rest::from);
    var rows = new ArrayList<Row>();
    var tuple = new Input(new byte[0]);
    long[] bytes = {0};
    Store.Visitor collect =
        row -> {
          if (type.kind() == Layout.Kind.BAG
              && row.row() >= endNumber
              && !(keepsOrder && isHeldOnlyBy(rows, from, row, store, parked))) {
            return true;
          }
          if (spared.contains(Search.position(row))) {
            return true;
          }
          boolean isFull = rows.size() == MOST_ROWS || bytes[0] > MOST_BYTES;
          rows.add(row);
          if (store.read(Trees.tuples(type.id()), row.high(), row.low(), row.row(), tuple)) {
            bytes[0] += tuple.remaining() + row.bytes().length;
          }
          return !isFull;
        };
    boolean ended =
        from.map(at -> store.scan(parked, at.key().high(), at.key().low(), at.row(), collect))
            .orElseGet(() -> store.scan(parked, collect));
    Optional<Rest> rest =
        ended
            ? Optional.empty()
            : Optional.of(new Rest(Search.position(rows.removeLast()), endNumber));
    return new ParkedPage(rows, type.kind() == Layout.Kind.BAG ? endNumber : Long.MAX_VALUE, rest);
  }

  /** Whether a tuple is here only since it was parked behind the others. */
  boolean isLate(Row row) {
    return row.row() >= endNumber;
  }

  /**
   * Whether the call frees all that a late tuple is parked behind. Left alone, that one would hold
   * back its key for good. If one of an earlier page has failed again, the key is held anyway.
   */
  private static boolean isHeldOnlyBy(
      List<Row> page, Optional<Position> from, Row late, Store store, int parked) {
    Key key = Search.position(late).key();
    if (from.isPresent() && from.get().key().equals(key)) {
      Row first = store.firstAt(parked, key.high(), key.low(), Long.MIN_VALUE);
      return first != null && first.row() >= from.get().row();
    }
    return !page.isEmpty() && Search.position(page.getLast()).key().equals(key);
  }
}
