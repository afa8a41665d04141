package blackboard.node.process;

import java.io.PrintStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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

  private final PrintStream out;
  private final Pool writer = new Pool("log", 1, Throwable::printStackTrace);
  private final Semaphore room = new Semaphore(MAX_WAITING);
  private final AtomicInteger dropped = new AtomicInteger();

  public NodeLog(PrintStream out) {
    this.out = out;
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
    if (droppedBefore > 0) {
      out.println(time + " " + droppedBefore + " lines were dropped: the log could not keep up");
    }
    out.println(time + " " + message);
    room.release();
  }
}
