package blackboard.core.verbs;

import blackboard.core.engine.tuples.StoredIndex;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.program.Ordering;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Visits the tuples that one group of an index lists. Its caller must still test each. */
record IndexScan(Store store, IndexKeys keys, long high) {
  /** A scan of the first of some indexes that is ready in this store. */
  static Optional<IndexScan> of(Store store, List<IndexKeys> suitable, Filter filter) {
    if (suitable.isEmpty()) {
      return Optional.empty();
    }
    List<StoredIndex> stored = StoredIndex.allIn(store);
    for (IndexKeys keys : suitable) {
      for (StoredIndex index : stored) {
        if (index.state() == StoredIndex.State.READY && index.spec().equals(keys.spec)) {
          long high = index.highOf(keys.groupOf(filter).orElseThrow());
          return Optional.of(new IndexScan(store, keys, high));
        }
      }
    }
    return Optional.empty();
  }

  /** Visits them in the order of a plain scan. */
  void visit(Optional<Position> after, Store.Visitor visitor) {
    Key from = after.map(keys::placeOf).orElse(new Key(Long.MIN_VALUE, Long.MIN_VALUE));
    store.scan(
        Trees.META,
        high,
        from.high(),
        from.low(),
        entry ->
            entry.high() == high
                && visitAll(tuplesAfter(after, entry, Search::position, Position.ORDER), visitor));
  }

  /** Visits those of a sorted index that may be in a range. */
  void visit(Ordering order, Optional<Position> after, Store.Visitor visitor) {
    Key from = after.map(keys::placeOf).orElseGet(order::start);
    Function<Row, Position> mark = tuple -> order.markOf(Search.position(tuple), tuple.bytes());
    Store.Visitor entries =
        entry ->
            entry.high() == high
                && !order.hasEndedAt(StoredIndex.placeOf(entry))
                && visitAll(tuplesAfter(after, entry, mark, order), visitor);
    if (order.range.descending()) {
      store.scanBack(Trees.META, high, from.high(), from.low(), entries);
    } else {
      store.scan(Trees.META, high, from.high(), from.low(), entries);
    }
  }

  private List<Row> tuplesAfter(
      Optional<Position> after,
      Row entry,
      Function<Row, Position> cursor,
      Comparator<Position> order) {
    List<Row> tuples = tuplesOf(entry);
    tuples.sort(Comparator.comparing(cursor, order));
    if (after.isPresent() && StoredIndex.placeOf(entry).equals(keys.placeOf(after.get()))) {
      tuples.removeIf(tuple -> order.compare(cursor.apply(tuple), after.get()) <= 0);
    }
    return tuples;
  }

  private static boolean visitAll(Iterable<Row> tuples, Store.Visitor visitor) {
    for (Row tuple : tuples) {
      if (!visitor.visit(tuple)) {
        return false;
      }
    }
    return true;
  }

  private List<Row> tuplesOf(Row entry) {
    var tuples = new ArrayList<Row>(1);
    for (Position at : StoredIndex.positionsIn(entry.bytes())) {
      tuples.add(Tuples.at(store, keys.spec.type(), at));
    }
    return tuples;
  }
}
