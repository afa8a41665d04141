package blackboard.core.verbs;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Meta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * One page of what a snapshot remembers of calls, for a backup. It tells of a call only if the
 * snapshot's tuples show that call's effect.
 */
public final class Memos {
  static final Codec<Memo> CODEC = Codec.of(Memo.class);
  private static final int MOST_ROWS = 20_000;

  private final Store snapshot;
  private final Optional<Content.Cursor> after;
  private final List<Memo> memos = new ArrayList<>();
  private Optional<Content.Cursor> next = Optional.empty();
  private long bytes;
  private int rowCount;

  private Memos(Store snapshot, Optional<Content.Cursor> after) {
    this.snapshot = snapshot;
    this.after = after;
  }

  public static Reply page(Store snapshot, Request.ExportMemos request) {
    long version = request.version();
    long clockMillis = Meta.of(snapshot, 0).clockMillis();
    var page = new Memos(snapshot, request.after());
    page.add(
        Trees.META,
        Trees.META_SOURCES,
        Trees.META_RESTORED_BATCHES,
        row ->
            row.high() == Trees.META_SOURCES
                ? Sources.memoOf(row, snapshot, version)
                : Drains.memoOf(row, snapshot));
    page.add(
        Trees.SESSIONS,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        row -> Sessions.memoOf(row, version, clockMillis));
    return new Reply.Memos(page.memos, page.next);
  }

  /** What a backup of a version keeps of one row of its sessions. */
  public static Optional<Memo> ofCall(Row row, Store snapshot, long version) {
    return Sessions.memoOf(row, version, Meta.of(snapshot, 0).clockMillis());
  }

  static long sizeBytes(Memo memo) {
    return (long) CODEC.encode(memo).length + Store.ROW_OVERHEAD_BYTES;
  }

  private void add(int tree, long firstHigh, long lastHigh, Function<Row, Optional<Memo>> memoOf) {
    if (next.isPresent() || after.filter(it -> it.tree() > tree).isPresent()) {
      return;
    }
    Optional<Position> last =
        after
            .filter(it -> it.tree() == tree)
            .map(Content.Cursor::position)
            .filter(it -> it.key().high() >= firstHigh);
    Position from = last.orElse(new Position(new Key(firstHigh, Long.MIN_VALUE), Long.MIN_VALUE));
    snapshot.scan(
        tree,
        from.key().high(),
        from.key().low(),
        from.row(),
        row -> {
          if (row.high() > lastHigh) {
            return false;
          }
          if (!last.equals(Optional.of(Search.position(row)))) {
            memoOf
                .apply(row)
                .ifPresent(memo -> {
                  memos.add(memo);
                  bytes += sizeBytes(memo);
                });
          }
          if (++rowCount >= MOST_ROWS || bytes >= Search.MAX_BYTES) {
            next = Optional.of(new Content.Cursor(tree, Search.position(row)));
          }
          return next.isEmpty();
        });
  }
}
