package blackboard.node.data;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.backup.Target;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Says when a target is silent, and in the end gives the call up, since a lost network file system
 * blocks its callers for good. Every call may be repeated, and may take effect late.
 */
final class TimedTarget implements Target {
  /** A call is given up after so many times the silence that is reported. */
  private static final int FIRST_LIMIT = 3;

  /** The limit doubles up to this, so that a target which is only slow gets its time. */
  private static final int LAST_LIMIT = 96;

  /** No interrupt ends such a call, so each keeps a thread. */
  private static final int MOST_CALLS = 256;

  private final Target target;
  private final Executor threads;
  private final long silenceMillis;
  private final Consumer<String> notices;
  private final Semaphore places = new Semaphore(MOST_CALLS);
  private volatile int limit = FIRST_LIMIT;

  TimedTarget(Target target, Executor threads, Duration silence, Consumer<String> notices) {
    this.target = target;
    this.threads = threads;
    this.silenceMillis = silence.toMillis();
    this.notices = notices;
  }

  @Override
  public boolean create(String folder, String name, byte[] bytes) throws IOException {
    return call(() -> target.create(folder, name, bytes));
  }

  @Override
  public Optional<byte[]> read(String folder, String name) throws IOException {
    return call(() -> target.read(folder, name));
  }

  @Override
  public List<String> list(String folder, String after, String before) throws IOException {
    return call(() -> target.list(folder, after, before));
  }

  @Override
  public void delete(String folder, String name) throws IOException {
    var _ =
        call(() -> {
          target.delete(folder, name);
          return true;
        });
  }

  private <T> T call(Callable<T> job) throws IOException {
    if (!places.tryAcquire()) throw silence();
    var task = new FutureTask<>(job);
    threads.execute(() -> {
      task.run();
      places.release();
    });
    int ownLimit = limit;
    try {
      for (int waits = 0; waits < ownLimit; waits++) {
        try {
          return task.get(silenceMillis, MILLISECONDS);
        } catch (TimeoutException _) {
          if (waits == 0) notices.accept(this + " is slow to answer");
        }
      }
      limit = Math.min(LAST_LIMIT, 2 * ownLimit);
      throw silence();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + this);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException it) throw it;
      throw new IllegalStateException(e.getCause());
    } finally {
      task.cancel(true);
    }
  }

  private IOException silence() {
    return new IOException(this + " does not answer");
  }

  @Override
  public void close() throws IOException {
    target.close();
  }

  @Override
  public String toString() {
    return target.toString();
  }
}
