package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.IndexKeys;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one type's indexes in step with its tuples. It observes the store itself, so no way of
 * changing a tuple can pass it by.
 */
final class IndexUpkeep implements Store.Observer {
  private final Store store;
  private final List<StoredIndex> indexes;
  private final List<IndexKeys> keys;

  /** These are the entries that the changing tuple had. */
  private final IndexKeys.@Nullable Entry[] earlier;

  IndexUpkeep(Store store, List<StoredIndex> indexes) {
    this.store = store;
    this.indexes = indexes;
    keys = indexes.stream().map(index -> new IndexKeys(index.spec())).toList();
    earlier = new IndexKeys.Entry[indexes.size()];
  }

  @Override
  public void before(long high, long low, long row, @Nullable Input tuple) {
    var position = new Position(new Key(high, low), row);
    for (int i = 0; i < earlier.length; i++) {
      earlier[i] = tuple == null ? null : keys.get(i).entryOf(position, tuple);
    }
  }

  @Override
  public void after(long high, long low, long row, @Nullable Input tuple) {
    var position = new Position(new Key(high, low), row);
    for (int i = 0; i < earlier.length; i++) {
      IndexKeys.Entry from = earlier[i];
      IndexKeys.Entry to = tuple == null ? null : keys.get(i).entryOf(position, tuple);
      if (from != null && !from.equals(to)) {
        indexes.get(i).file(store, from, position, false);
      }
      if (to != null && !to.equals(from)) {
        indexes.get(i).file(store, to, position, true);
      }
    }
  }

  /** Files a tuple that may be older than the indexes. */
  void add(Row tuple) {
    before(tuple.high(), tuple.low(), tuple.row(), null);
    after(tuple.high(), tuple.low(), tuple.row(), new Input(tuple.bytes()));
  }
}
