package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.program.TupleType;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Saves one snapshot of a live space to a file: its program, its tuples, those in flight included,
 * and the writes that wait for a later run. Leases, watches, request ids and how long each tuple
 * has waited are not saved.
 */
public final class Backup {
  private static final int READERS = 8;
  private static final int PAGE_TUPLES = 50_000;
  private static final long PIN_MILLIS = 60_000;
  private static final long REPIN_NANOS = 10_000_000_000L;

  /**
   * What a backup holds.
   *
   * @param version the snapshot's; in a space that works in runs, its run
   * @param waiting the tuples and removals that waited for a later run
   */
  public record Summary(String space, long version, long tuples, long waiting) {}

  private interface PartitionJob {
    void run(int partition) throws IOException;
  }

  private final AsyncSpace space;
  private final OpenSpace open;
  private final long version;
  private final long holder = UUID.randomUUID().getLeastSignificantBits();
  private final AtomicLong pinnedNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong tuples = new AtomicLong();
  private final AtomicLong waiting = new AtomicLong();

  private Backup(AsyncSpace space, long version) {
    this.space = space;
    this.open = space.open;
    this.version = version;
  }

  /** Replaces the file only once the whole backup is on its disk. */
  public static Summary save(Blackboard cluster, String name, Path file) throws IOException {
    Path whole = file.toAbsolutePath();
    if (Files.isDirectory(whole)) throw new IOException(file + " is a folder; name a file");
    Path folder = Objects.requireNonNull(whole.getParent());
    if (!Files.isDirectory(folder)) throw new IOException("there is no folder " + folder);
    Path partial = Files.createTempFile(folder, whole.getFileName() + ".", ".partial");
    try (var channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      Summary summary =
          save(cluster, name, new BackupFile.Writer(Channels.newOutputStream(channel)));
      channel.force(true);
      Files.move(partial, whole, StandardCopyOption.ATOMIC_MOVE);
      try (var entries = FileChannel.open(folder)) {
        entries.force(true);
      }
      return summary;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static Summary save(Blackboard cluster, String name, BackupFile.Writer out)
      throws IOException {
    Client client = cluster.client();
    while (true) {
      SpaceSpec spec = Futures.await(client.awaitRevision(Futures.await(client.spec(name))));
      AsyncSpace space = cluster.space(name).async();
      var backup = new Backup(space, Futures.await(space.freshVersion()).version());
      try {
        // The snapshot must be of the program that is saved with it.
        if (backup.tryPin() && Futures.await(client.spec(name)).revision() == spec.revision()) {
          return backup.write(Futures.await(client.jar(spec)), out);
        }
      } finally {
        Futures.ended(List.of(backup.pin(0))).join();
      }
    }
  }

  private boolean tryPin() {
    try {
      Futures.await(pin(PIN_MILLIS));
      return true;
    } catch (Refused e) {
      if (e.reason() != Reason.EXPIRED) throw e;
      return false;
    }
  }

  private CompletableFuture<List<Reply>> pin(long millis) {
    long timeoutMillis = millis == 0 ? 1000 : space.timeoutMillis;
    return open.client.onLoop(
        () -> open.reads.pin(version, holder, 0, open.partitions.count, millis, timeoutMillis));
  }

  private Summary write(byte[] jar, BackupFile.Writer out) throws IOException {
    out.add(new BackupFile.Head(space.spec(), version, jar));
    List<TupleType> types = space.schema().types();
    forEachPartition(partition -> {
      for (TupleType type : types) writeTuples(partition, type.id(), out);
    });
    forEachPartition(partition -> writeWaiting(partition, out));
    out.add(new BackupFile.End());
    return new Summary(space.spec().name(), version, tuples.get(), waiting.get());
  }

  private void forEachPartition(PartitionJob job) throws IOException {
    ExecutorService readers = Executors.newFixedThreadPool(READERS, Thread.ofVirtual().factory());
    IntFunction<Runnable> task =
        partition ->
            () -> {
              try {
                job.run(partition);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            };
    try {
      Futures.await(
          Futures.all(
              IntStream.range(0, open.partitions.count)
                  .mapToObj(p -> CompletableFuture.runAsync(task.apply(p), readers))
                  .toList()));
    } catch (UncheckedIOException e) {
      throw new IOException("cannot write the backup: " + e.getMessage(), e);
    } finally {
      readers.shutdownNow();
    }
  }

  private void writeTuples(int partition, int type, BackupFile.Writer out) throws IOException {
    var all = new Filter(type, Optional.empty(), List.of());
    Optional<Position> after = Optional.empty();
    do {
      Reply.Page page =
          read(
              partition,
              new Request.Scan(version, all, false, after, PAGE_TUPLES),
              Reply.Page.class);
      if (!page.found().isEmpty())
        out.add(new BackupFile.Tuples(type, page.found().stream().map(Found::bytes).toList()));
      tuples.addAndGet(page.found().size());
      after = page.next();
    } while (after.isPresent());
  }

  private void writeWaiting(int partition, BackupFile.Writer out) throws IOException {
    for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
      Reply.Waiting page =
          read(partition, new Request.ScanInbox(version, from.getAsLong()), Reply.Waiting.class);
      for (Request change : page.changes()) {
        if (change instanceof Request.Write write) {
          out.add(new BackupFile.WaitingWrite(write.tuples()));
          waiting.addAndGet(write.tuples().size());
        } else {
          var remove = (Request.Remove) change;
          out.add(new BackupFile.WaitingRemoval(remove.type(), remove.position()));
          waiting.incrementAndGet();
        }
      }
      from = page.next();
    }
  }

  private <R extends Reply> R read(int partition, Request.Read request, Class<R> reply) {
    long pinned = pinnedNanos.get();
    if (System.nanoTime() - pinned > REPIN_NANOS
        && pinnedNanos.compareAndSet(pinned, System.nanoTime())) {
      var _ = pin(PIN_MILLIS);
    }
    return Futures.await(
        open.client.onLoop(
            () -> open.partitions.read(partition, request, reply, space.timeoutMillis)));
  }
}
