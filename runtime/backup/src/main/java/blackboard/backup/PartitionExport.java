package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.snapshot.Exports;
import blackboard.core.store.Store;
import blackboard.core.verbs.DoubtList;
import blackboard.core.verbs.Memos;
import blackboard.wire.space.Content;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A rebuilt partition as the parts of a backup, made by the code that a node would use. */
final class PartitionExport implements Iterator<BackupFile.Part> {
  private interface Pages extends Function<Optional<Content.Cursor>, Reply> {}

  private final int partition;

  /** The cursor is the first one's. */
  private final ArrayDeque<Pages> left;

  private Optional<Content.Cursor> cursor = Optional.empty();

  private PartitionExport(int partition, Pages... all) {
    this.partition = partition;
    left = new ArrayDeque<>(List.of(all));
  }

  static PartitionExport ofAll(Point point, int partition, Store store) {
    long version = point.version();
    List<Integer> types = point.types();
    return new PartitionExport(
        partition,
        after -> Exports.page(store, new Request.Export(version, types, after)),
        after -> new DoubtList(store).export(new Request.ExportDoubts(version, after)),
        after -> Memos.page(store, new Request.ExportMemos(version, after)));
  }

  /** Without the stored tuples and the idempotency keys, which is usually very little. */
  static PartitionExport ofRest(Point point, int partition, Store store) {
    long version = point.version();
    List<Integer> types = point.types();
    return new PartitionExport(
        partition,
        after -> Exports.pageOfWaiting(store, new Request.Export(version, types, after)),
        after -> new DoubtList(store).export(new Request.ExportDoubts(version, after)),
        after ->
            ofConnectors((Reply.Memos) Memos.page(store, new Request.ExportMemos(version, after))));
  }

  private static Reply ofConnectors(Reply.Memos page) {
    return new Reply.Memos(
        page.memos().stream()
            .filter(it -> it instanceof Memo.Appended || it instanceof Memo.Draining)
            .toList(),
        page.next().filter(it -> it.tree() != Trees.SESSIONS));
  }

  @Override
  public boolean hasNext() {
    return !left.isEmpty();
  }

  @Override
  public BackupFile.Part next() {
    Reply page = left.element().apply(cursor);
    BackupFile.Part part;
    if (page instanceof Reply.Exported exported) {
      part = new BackupFile.Contents(exported.contents());
      cursor = exported.next();
    } else {
      part = new BackupFile.Memos(partition, ((Reply.Memos) page).memos());
      cursor = ((Reply.Memos) page).next();
    }
    if (cursor.isEmpty()) left.remove();
    return part;
  }
}
