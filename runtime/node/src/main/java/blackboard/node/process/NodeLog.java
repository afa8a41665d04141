package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import blackboard.net.Fatal;
import blackboard.net.UsersFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A node's log for people: one line an event, with the time. Lines are written by a thread of their
 * own, so that a stalled disk or a full pipe cannot stop the node's heartbeats.
 */
public final class NodeLog implements Consumer<String> {
  private static final int MAX_WAITING = 1000;
  private static final long FLUSH_MILLIS = 2000;

  private static final long MAX_FILE_BYTES = 2L << 20;

  private final PrintStream out;
  private final Optional<Path> file;
  private final Pool writer = new Pool("log", 1, Fatal::failed);
  private final Semaphore room = new Semaphore(MAX_WAITING);
  private final AtomicInteger dropped = new AtomicInteger();

  public NodeLog(PrintStream out) {
    this(out, Optional.empty());
  }

  private NodeLog(PrintStream out, Optional<Path> file) {
    this.out = out;
    this.file = file;
  }

  /** A log that is appended to a file, whose older lines move to FILE.1 as it fills. */
  public static NodeLog toFile(Path file) throws IOException {
    UsersFiles.createPrivate(file);
    var out = new PrintStream(Files.newOutputStream(file, CREATE, APPEND), true, UTF_8);
    UsersFiles.keepPrivate(file);
    UsersFiles.keepPrivate(older(file));
    return new NodeLog(out, Optional.of(file));
  }

  private static Path older(Path file) {
    return file.resolveSibling(file.getFileName() + ".1");
  }

  /** Never blocks. When too many lines wait, this one is dropped and counted. */
  @Override
  public void accept(String message) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    if (room.tryAcquire()) {
      int before = dropped.getAndSet(0);
      writer.execute(() -> write(now, before, message));
    } else {
      dropped.incrementAndGet();
    }
  }

  /** Waits a little for the lines so far to be written. */
  public void flush() {
    try {
      if (room.tryAcquire(MAX_WAITING, FLUSH_MILLIS, TimeUnit.MILLISECONDS)) {
        room.release(MAX_WAITING);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(Instant time, int droppedBefore, String message) {
    file.ifPresent(this::makeRoom);
    if (droppedBefore > 0) {
      out.println(time + " " + droppedBefore + " lines were dropped: the log could not keep up");
    }
    out.println(time + " " + message);
    room.release();
  }

  /** It copies and truncates, because the process's own stderr may be appending to this file. */
  private void makeRoom(Path path) {
    if (path.toFile().length() >= MAX_FILE_BYTES) {
      try {
        try {
          Files.copy(path, older(path), REPLACE_EXISTING);
        } finally {
          Files.write(path, new byte[0]);
        }
      } catch (IOException failure) {
        out.println("older lines could not be moved aside: " + failure);
      }
    }
  }
}
