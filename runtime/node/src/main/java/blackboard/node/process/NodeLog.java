package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.DSYNC;

import blackboard.net.Fatal;
import blackboard.net.UsersFiles;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A node's log for people: one line an event, with the time. Lines are written by a thread of their
 * own, so that a stalled disk or a full pipe cannot stop the node's heartbeats. Audit lines are
 * synced, and never dropped.
 */
public final class NodeLog implements Consumer<String> {
  private static final String AUDIT = "audit: ";
  private static final int MAX_WAITING = 1000;
  private static final long FLUSH_MILLIS = 2000;

  private static final long MAX_FILE_BYTES = 2L << 20;

  private final PrintStream out;
  private final Runnable sync;
  private final Optional<Path> file;
  private volatile Optional<NodeLog> auditCopy = Optional.empty();
  private final Pool writer = new Pool("log", 1, Fatal::failed);
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicInteger dropped = new AtomicInteger();

  /** The latest wait that the writer has outlasted, until it gets there. */
  private volatile CompletableFuture<?> overdue = CompletableFuture.completedFuture(true);

  NodeLog(PrintStream out, Runnable sync, Optional<Path> file) {
    this.out = out;
    this.sync = sync;
    this.file = file;
  }

  public static NodeLog toStandardError() {
    return new NodeLog(System.err, () -> sync(FileDescriptor.err), Optional.empty());
  }

  /** A log that is appended to a file, whose older lines move to FILE.1 as it fills. */
  public static NodeLog toFile(Path file) throws IOException {
    UsersFiles.createPrivate(file);
    var stream = new FileOutputStream(file.toFile(), true);
    FileDescriptor descriptor = stream.getFD();
    UsersFiles.keepPrivate(file);
    UsersFiles.keepPrivate(older(file));
    syncWithName(file);
    return new NodeLog(
        new PrintStream(stream, true, UTF_8), () -> sync(descriptor), Optional.of(file));
  }

  /**
   * Also keeps the audit lines in a file, since the log may be a pipe, which nobody can sync. The
   * file is made at the first line, and has a thread of its own, which a full pipe cannot hold up.
   */
  public void copyAuditLinesTo(Path copy) {
    var appending =
        new ByteArrayOutputStream() {
          @Override
          public void flush() throws IOException {
            if (size() == 0) return;
            boolean isNew = !Files.exists(copy);
            UsersFiles.createPrivate(copy);
            Files.write(copy, toByteArray(), APPEND, DSYNC);
            reset();
            if (isNew) syncWithName(copy);
          }
        };
    var lines = new PrintStream(appending, false, UTF_8);
    auditCopy = Optional.of(new NodeLog(lines, lines::flush, Optional.of(copy)));
  }

  private static void sync(FileDescriptor descriptor) {
    try {
      descriptor.sync();
    } catch (SyncFailedException _) {
      // A pipe or a terminal has nothing to sync, and a node serves on without its log.
    }
  }

  private static void syncWithName(Path file) {
    if (!Files.isRegularFile(file)) return;
    try {
      for (Path each : List.of(file, Objects.requireNonNull(file.toRealPath().getParent()))) {
        try (FileChannel channel = FileChannel.open(each)) {
          channel.force(true);
        }
      }
    } catch (IOException _) {
      // The node may be allowed to write its log, and not to read that folder.
    }
  }

  private static Path older(Path file) {
    return file.resolveSibling(file.getFileName() + ".1");
  }

  /** Never blocks. When too many lines wait, an ordinary one is dropped and counted. */
  @Override
  public void accept(String message) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    if (message.startsWith(AUDIT)) auditCopy.ifPresent(it -> it.accept(message));
    if (waiting.get() < MAX_WAITING || message.startsWith(AUDIT)) {
      waiting.incrementAndGet();
      int before = dropped.getAndSet(0);
      writer.execute(() -> write(now, before, message));
    } else {
      dropped.incrementAndGet();
    }
  }

  /** Waits a little for the lines so far to be written. */
  public void flush() {
    written().join();
  }

  /**
   * Runs a job once the audit lines so far are synced. It does not wait for a log that is stuck.
   */
  public void afterSync(Runnable job) {
    var _ = written().thenRun(job);
  }

  private CompletableFuture<?> written() {
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(this), auditCopy.stream())
            .map(NodeLog::ownWritten)
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> ownWritten() {
    if (!overdue.isDone()) return CompletableFuture.completedFuture(false);
    var reached = new CompletableFuture<Boolean>();
    writer.execute(() -> reached.complete(true));
    return reached
        .copy()
        .orTimeout(FLUSH_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> {
          overdue = reached;
          return false;
        });
  }

  private void write(Instant time, int droppedBefore, String message) {
    file.ifPresent(this::makeRoom);
    if (droppedBefore > 0) {
      out.println(time + " " + droppedBefore + " lines were dropped: the log could not keep up");
    }
    out.println(time + " " + message);
    if (message.startsWith(AUDIT)) sync.run();
    waiting.decrementAndGet();
  }

  /** It copies and truncates, because the process's own stderr may be appending to this file. */
  private void makeRoom(Path path) {
    if (path.toFile().length() >= MAX_FILE_BYTES) {
      try {
        try {
          Files.copy(path, older(path), REPLACE_EXISTING);
          syncWithName(older(path));
        } finally {
          Files.write(path, new byte[0]);
        }
      } catch (IOException failure) {
        out.println("older lines could not be moved aside: " + failure);
      }
    }
  }
}
