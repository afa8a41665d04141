package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.client.backup.BackupSource;
import blackboard.client.context.OpenSpace;
import blackboard.wire.FormatLevel;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Gives one point of a continuous backup as if it were a backup's file. It rebuilds each
 * partition's store in turn, and exports that with the code that a node would use.
 */
public final class Replay implements BackupSource, Closeable {
  private final Spool spool;
  private final Point point;
  private final byte[] jar;
  private Iterator<BackupFile.Part> export = Collections.emptyIterator();
  private int partition = -1;
  private boolean hasNamedOriginal;

  private Replay(Spool spool, Download.Reached reached) {
    this.spool = spool;
    point = reached.point();
    jar = reached.jar();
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
  public CompletableFuture<BackupFile.Part> nextFor(OpenSpace space) {
    return FileJob.on(space.client.background, this::next);
  }

  public BackupFile.Part next() throws IOException {
    if (!export.hasNext() && partition + 1 < point.spec().partitions()) {
      partition++;
      export = PartitionExport.ofAll(point, partition, spool.rebuild(point, partition));
    }
    if (export.hasNext()) return export.next();
    if (hasNamedOriginal) return new BackupFile.End();
    hasNamedOriginal = true;
    return point.descent();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
