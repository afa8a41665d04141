package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.client.backup.BackupSource;
import blackboard.client.context.OpenSpace;
import blackboard.wire.FormatLevel;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
  private static final Duration CLOCKS_DIFFER = Duration.ofSeconds(5);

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
   * Fetches the newest point, or the one that stands for an instant. It refuses one in a gap.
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

  /**
   * Refuses an instant that has not come, which is most likely a local time. It would give the
   * newest state, with whatever the restore was to undo. The target may show the clock to be slow.
   */
  public static void requirePast(Target target, Instant at, Instant now) throws IOException {
    Instant sure = at.minus(CLOCKS_DIFFER);
    if (sure.isAfter(now)
        && Tip.of(new Archive(target), _ -> {})
            .newest()
            .filter(it -> sure.isAfter(it.instant()))
            .isPresent()) {
      throw new IOException(
          "%s is in the future, since it is now %s; give a local time its offset, or leave --at out for the newest state"
              .formatted(at, now.truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  /**
   * How long a follower that runs may take to show what an instant's state was. It saves an idle
   * space so seldom that its silence proves nothing before then.
   */
  public static Duration timeToShow(Target target, Instant at, Instant now) throws IOException {
    return Tip.of(new Archive(target), _ -> {})
        .newest()
        .filter(it -> at.isAfter(it.standsUntil()))
        // A clock that is behind the target's must not prolong the wait.
        .map(it -> Duration.between(now.isAfter(it.instant()) ? now : it.instant(), it.nextDue()))
        .filter(Duration::isPositive)
        .orElse(Duration.ZERO);
  }

  public Point point() {
    return point;
  }

  @Override
  public BackupFile.Head head() {
    return point.head(jar);
  }

  @Override
  public FormatLevel level() {
    return point.level();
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
