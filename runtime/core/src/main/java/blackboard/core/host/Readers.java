package blackboard.core.host;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs reads no faster than the loop passes their answers on. A read is a few bytes and its answer
 * may be megabytes, so a crowd of them must wait as reads. Any thread may call this.
 */
final class Readers implements Executor {
  private final Executor threads;
  private final long limitBytes;
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  Readers(Executor threads, long limitBytes) {
    this.threads = threads;
    this.limitBytes = limitBytes;
  }

  @Override
  public void execute(Runnable read) {
    threads.execute(() -> {
      if (hasRoom()) read.run();
      else waiting.add(read);
      startNext();
    });
  }

  /** Notes a change in the answers that are built, and that the loop has not yet taken up. */
  void addUnsent(long bytes) {
    unsentBytes.addAndGet(bytes);
    if (bytes < 0) startNext();
  }

  private boolean hasRoom() {
    return unsentBytes.get() <= limitBytes;
  }

  private void startNext() {
    Runnable read = hasRoom() ? waiting.poll() : null;
    if (read != null) execute(read);
  }
}
