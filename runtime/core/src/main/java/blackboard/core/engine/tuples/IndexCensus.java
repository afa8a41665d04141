package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** Compares a store's indexes with its tuples by brute force, for tests. */
public final class IndexCensus {
  private IndexCensus() {}

  /** Fails if any entry is stale or belongs to no index, or if a ready index lacks a tuple. */
  public static void check(Store store) {
    List<StoredIndex> indexes = StoredIndex.allIn(store);
    var entries = new ArrayList<Row>();
    store.scan(Trees.META, row -> row.high() < 0 && entries.add(row));
    for (StoredIndex index : indexes) {
      Predicate<Row> isOwn = row -> row.high() >= index.highOf(0) && row.high() <= index.highOf(-1);
      if (index.state() != StoredIndex.State.DROPPING) {
        check(store, index, entries.stream().filter(isOwn).toList());
      }
      entries.removeIf(isOwn);
    }
    require(entries.isEmpty(), "there are entries beside those of ", indexes);
  }

  private static void check(Store store, StoredIndex index, List<Row> entries) {
    var keys = new IndexKeys(index.spec());
    int tree = Trees.tuples(index.spec().type());
    var listed = new HashSet<Position>();
    for (Row entry : entries) {
      for (Position at : StoredIndex.positionsIn(entry.bytes())) {
        byte[] tuple = store.get(tree, at.key().high(), at.key().low(), at.row());
        IndexKeys.Entry due = tuple == null ? null : keys.entryOf(at, new Input(tuple));
        require(
            due != null
                && index.highOf(due.group()) == entry.high()
                && due.place().equals(StoredIndex.placeOf(entry))
                && listed.add(at),
            "there is a stale entry in ",
            index);
      }
    }
    require(
        index.state() != StoredIndex.State.READY || listed.size() == store.rowCount(tree),
        "a tuple is missing from ",
        index);
  }

  private static void require(boolean condition, String fault, Object where) {
    if (!condition) {
      throw new IllegalStateException(fault + where);
    }
  }
}
