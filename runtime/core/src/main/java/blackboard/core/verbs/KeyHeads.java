package blackboard.core.verbs;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds one search to the oldest tuples at each key, and to the keys that have no lease. It is
 * shown the tuples in the store's order.
 */
final class KeyHeads {
  private final int type;
  private @Nullable Row last;
  private boolean lastMatched;

  KeyHeads(int type) {
    this.type = type;
  }

  /** Whether a tuple passes a test, and all the older ones at its key have matched. */
  boolean matches(Store store, Row row, Predicate<Row> test) {
    lastMatched = isNext(store, row) && test.test(row);
    last = row;
    return lastMatched;
  }

  /** Whether neither this tuple nor any younger one at its key can match. */
  boolean isBehindMiss(Row row) {
    return !lastMatched && last != null && follows(row, last);
  }

  private boolean isNext(Store store, Row row) {
    if (last != null && follows(row, last)) {
      return lastMatched && isFirstFrom(last.row() + 1, store, row);
    }
    return store.firstAt(Trees.leased(type), row.high(), row.low(), 0) == null
        && isFirstFrom(0, store, row);
  }

  private boolean isFirstFrom(long from, Store store, Row row) {
    Row first = store.firstAt(Trees.tuples(type), row.high(), row.low(), from);
    return first != null && first.row() == row.row();
  }

  private static boolean follows(Row row, Row older) {
    return row.high() == older.high() && row.low() == older.low() && row.row() > older.row();
  }
}
