package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.client.backup.BackupSource;
import blackboard.client.backup.Descent;
import blackboard.core.snapshot.Differences;
import blackboard.core.snapshot.Exports;
import blackboard.core.store.Store;
import blackboard.core.verbs.DoubtList;
import blackboard.core.verbs.Memos;
import blackboard.program.Layout;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives one point of a continuous backup as if it were a backup's file. It rebuilds each
 * partition's store in turn, and exports that with the code that a node would use.
 */
public final class Replay implements BackupSource, Closeable {
  private interface Export extends Function<Optional<Content.Cursor>, Reply> {}

  private final Spool spool;
  private final Point point;
  private final byte[] jar;
  private final List<Integer> types;

  /** What is left to export of the present partition. The cursor is the first one's. */
  private final ArrayDeque<Export> exports = new ArrayDeque<>();

  private Optional<Content.Cursor> cursor = Optional.empty();
  private int partition = -1;
  private boolean hasNamedOriginal;

  private Replay(Spool spool, Download.Reached reached) {
    this.spool = spool;
    point = reached.point();
    jar = reached.jar();
    types = Layout.decode(point.spec().layout()).types().stream().map(Layout.Type::id).toList();
  }

  /**
   * Fetches the newest point, or the newest that is not after an instant.
   *
   * @param threads read the target's files, several at a time
   * @param caveats hears of damage that did not keep it from that point
   */
  public static Replay of(
      Target target, Optional<Instant> at, Executor threads, Consumer<String> caveats)
      throws IOException {
    var spool = new Spool();
    try {
      return new Replay(
          spool, new Download(new Archive(target), spool, threads).until(at, caveats));
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  public Instant instant() {
    return point.instant();
  }

  @Override
  public BackupFile.Head head() {
    return point.head(jar);
  }

  @Override
  public FormatLevel level() {
    return Archive.LEVEL;
  }

  @Override
  public boolean hasMemos() {
    return true;
  }

  @Override
  public OptionalInt replicas() {
    return OptionalInt.of(point.replicas());
  }

  @Override
  public BackupFile.Part next() {
    if (exports.isEmpty() && partition + 1 < point.spec().partitions()) beginPartition();
    if (exports.isEmpty()) return ending();
    Reply page = exports.element().apply(cursor);
    BackupFile.Part part;
    if (page instanceof Reply.Exported exported) {
      part = new BackupFile.Contents(exported.contents());
      cursor = exported.next();
    } else {
      part = new BackupFile.Memos(partition, ((Reply.Memos) page).memos());
      cursor = ((Reply.Memos) page).next();
    }
    if (cursor.isEmpty()) exports.remove();
    return part;
  }

  private BackupFile.Part ending() {
    if (hasNamedOriginal) return new BackupFile.End();
    hasNamedOriginal = true;
    return new BackupFile.Memos(
        0, Descent.from(Descent.nameOf(point.spec().id(), point.cluster())));
  }

  private void beginPartition() {
    Store store = rebuild(++partition);
    long version = point.version();
    exports.add(after -> Exports.page(store, new Request.Export(version, types, after)));
    exports.add(after -> new DoubtList(store).export(new Request.ExportDoubts(version, after)));
    exports.add(after -> Memos.page(store, new Request.ExportMemos(version, after)));
  }

  private Store rebuild(int number) {
    try {
      Store store = spool.rebuild(number);
      if (Differences.stampOf(store) != point.stamps().get(number)) {
        throw new DamageException(
            "the backup's rows do not add up to partition %d as it was at %s"
                .formatted(number, instant()));
      }
      return store;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
