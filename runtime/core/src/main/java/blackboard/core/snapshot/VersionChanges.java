package blackboard.core.snapshot;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Store;
import blackboard.wire.space.Key;
import blackboard.wire.space.KeyRanges;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The differences between two states of a partition. Each is worked out when the first subscriber
 * needs it, and serves all the others.
 */
final class VersionChanges {
  /** Past this a push only names its keys, and the subscriber fetches them in pages. */
  private static final int MOST_ROW_BYTES = 8 << 20;

  private static final int ROW_BYTES = 16;

  /** One table of a subscription. */
  record Table(int type, KeyRanges held) {}

  private record Changed(List<Push.Change> named, Map<Key, Push.Change> withRows) {}

  private final Store before;
  private final Store after;
  private final Map<Integer, Changed> byType = new HashMap<>();

  VersionChanges(Store before, Store after) {
    this.before = before;
    this.after = after;
  }

  Push push(int partition, long version, List<Table> tables) {
    var pushed = new ArrayList<List<Push.Change>>();
    long keyCount = 0;
    long rowBytes = 0;
    for (Table table : tables) {
      Changed changed = byType.computeIfAbsent(table.type, this::compare);
      keyCount += changed.named.size();
      if (keyCount > Reads.MOST_CHANGED_KEYS) {
        return Push.skipped(partition, version);
      }
      var changes = new ArrayList<>(changed.named);
      for (int i = 0; i < changes.size() && rowBytes < MOST_ROW_BYTES; i++) {
        Key key = changes.get(i).key();
        if (table.held.contains(key.high())) {
          Push.Change whole = changed.withRows.computeIfAbsent(key, _ -> read(table.type, key));
          rowBytes += bytes(whole);
          if (rowBytes < MOST_ROW_BYTES) {
            changes.set(i, whole);
          }
        }
      }
      pushed.add(changes);
    }
    return new Push(partition, version, Tuples.parkedCount(after), pushed);
  }

  private Changed compare(int type) {
    List<Push.Change> named =
        Reads.differingKeys(after, before, Trees.tuples(type)).stream()
            .map(key -> new Push.Change(key, null))
            .toList();
    return new Changed(named, new HashMap<>());
  }

  private Push.Change read(int type, Key key) {
    var page = new RowPage(after, before, Trees.tuples(type), MOST_ROW_BYTES, MOST_ROW_BYTES);
    List<Reply.Row> rows = page.read(key, Long.MIN_VALUE);
    return new Push.Change(key, page.rest().isEmpty() ? rows : null);
  }

  private static long bytes(Push.Change change) {
    List<Reply.Row> rows = change.rows();
    if (rows == null) {
      return MOST_ROW_BYTES;
    }
    long bytes = 0;
    for (Reply.Row row : rows) {
      bytes += row.bytes().length + ROW_BYTES;
    }
    return bytes;
  }
}
