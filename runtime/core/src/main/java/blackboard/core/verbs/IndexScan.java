package blackboard.core.verbs;

import blackboard.core.engine.tuples.StoredIndex;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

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
        entry -> {
          if (entry.high() != high) {
            return false;
          }
          List<Row> tuples = tuplesOf(entry);
          tuples.sort(Comparator.comparingLong(Row::low));
          if (after.isPresent() && StoredIndex.placeOf(entry).equals(from)) {
            tuples.removeIf(tuple -> tuple.low() <= after.get().key().low());
          }
          return visitAll(tuples, visitor);
        });
  }

  static boolean visitAll(Iterable<Row> tuples, Store.Visitor visitor) {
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
      Key key = at.key();
      byte[] bytes = store.get(Trees.tuples(keys.spec.type()), key.high(), key.low(), at.row());
      tuples.add(new Row(key.high(), key.low(), at.row(), Objects.requireNonNull(bytes)));
    }
    return tuples;
  }
}
