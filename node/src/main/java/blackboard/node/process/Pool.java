package blackboard.node.process;

import blackboard.core.host.Deferrable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs in order of arrival on up to a set number of threads. Unlike the JDK's pools, it wakes
 * the thread that fell idle last, whose core is still warm, and starts a thread only when all the
 * others are busy. A job that hands itself in again must do so as its last act.
 *
 * <p>A {@link Deferrable} job lets later ones pass it, for a limited time.
 */
final class Pool implements Executor {
  private static final long DEFERRAL_NANOS = 400_000_000;

  /** How far down the queue a thread looks for a job that cannot wait. */
  private static final int MOST_PASSED = 64;

  private record Waiting(Runnable job, long sinceNanos) {
    boolean canWait() {
      return job instanceof Deferrable deferrable
          && deferrable.canWait()
          && System.nanoTime() - sinceNanos < DEFERRAL_NANOS;
    }
  }

  private final String name;
  private final int mostThreads;
  private final Consumer<Throwable> failed;
  private final ArrayDeque<Waiting> jobs = new ArrayDeque<>();
  private final ArrayDeque<Worker> idle = new ArrayDeque<>();
  private final List<Worker> workers = new ArrayList<>();
  private volatile boolean stopped;

  /** {@code failed} hears of anything that a job throws. */
  Pool(String name, int mostThreads, Consumer<Throwable> failed) {
    this.name = name;
    this.mostThreads = mostThreads;
    this.failed = failed;
  }

  @Override
  public void execute(Runnable job) {
    Worker chosen;
    synchronized (this) {
      if (Thread.currentThread() instanceof Worker self && self.isRunning(this, job)) {
        // It is only letting others have a turn, and if none waits it should stay on its core.
        jobs.add(new Waiting(job, System.nanoTime()));
        return;
      }
      chosen = idle.pollLast();
      if (chosen == null) {
        jobs.add(new Waiting(job, System.nanoTime()));
        startAnother();
        return;
      }
    }
    chosen.handed = job;
    LockSupport.unpark(chosen);
  }

  /** Drops the jobs that have not started, and waits for the others. */
  void stop() throws InterruptedException {
    List<Worker> started;
    synchronized (this) {
      stopped = true;
      started = List.copyOf(workers);
    }
    started.forEach(LockSupport::unpark);
    for (Worker worker : started) {
      worker.join();
    }
  }

  private void startAnother() {
    if (workers.size() < mostThreads && !stopped) {
      Worker worker = new Worker(name + "-" + workers.size());
      workers.add(worker);
      worker.start();
    }
  }

  private synchronized @Nullable Runnable takeOrIdle(Worker worker) {
    if (jobs.isEmpty()) {
      idle.add(worker);
      return null;
    }
    Iterator<Waiting> queue = jobs.iterator();
    for (int passed = 0; passed < MOST_PASSED && queue.hasNext(); passed++) {
      Waiting next = queue.next();
      if (!next.canWait()) {
        queue.remove();
        return next.job();
      }
    }
    return jobs.remove().job();
  }

  private final class Worker extends Thread {
    private @Nullable Runnable running;
    volatile @Nullable Runnable handed;

    Worker(String threadName) {
      super(threadName);
      setDaemon(true);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isRunning(Pool pool, Runnable job) {
      return pool == Pool.this && job == running;
    }

    @Override
    public void run() {
      try {
        while (!stopped) {
          runNext();
        }
      } catch (Throwable failure) {
        failed.accept(failure);
      }
    }

    private void runNext() {
      Runnable job = takeOrIdle(this);
      if (job == null) {
        while ((job = handed) == null) {
          if (stopped) {
            return;
          }
          LockSupport.park(this);
        }
        handed = null;
      }
      running = job;
      job.run();
      running = null;
    }
  }
}
