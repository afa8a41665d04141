package blackboard.node.process;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs in order of arrival on up to a set number of threads. Unlike the JDK's pools, it wakes
 * the thread that fell idle last, whose core is still warm, and starts a thread only when all the
 * others are busy. A job that hands itself in again must do so as its last act.
 */
final class Pool implements Executor {
  /**
   * A job that hands itself in again stays on its core, whose cache is full of its data, unless
   * another has waited this long for some other thread to come free.
   */
  private static final long PATIENCE_NANOS = 2_000_000;

  private record Waiting(Runnable job, long sinceNanos) {}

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
        long now = System.nanoTime();
        if (jobs.isEmpty()
            || (mostThreads > 1 && now - jobs.element().sinceNanos < PATIENCE_NANOS)) {
          self.handed = job;
        } else {
          jobs.add(new Waiting(job, now));
        }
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
    return jobs.remove().job;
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
      Runnable job = handed == null ? takeOrIdle(this) : null;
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
