package blackboard.node.process;

import blackboard.core.host.Turn;
import blackboard.node.process.FairQueue.Waiting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs on up to a set number of threads, in the order of a {@link FairQueue}. Unlike the JDK's
 * pools, it wakes the thread that fell idle last, whose core is still warm, and starts a thread
 * only when all the others are busy. A job that hands itself in again must do so as its last act.
 */
final class Pool implements Executor {
  /**
   * A job that hands itself in again stays on its core, whose cache is full of its data, unless
   * another is urgent or has waited this long for some other thread to come free.
   */
  private static final long PATIENCE_NANOS = 2_000_000;

  private final String name;
  private final int mostThreads;
  private final Consumer<Throwable> failed;
  private final FairQueue jobs = new FairQueue();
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
    long now = System.nanoTime();
    Worker chosen;
    Waiting waiting;
    synchronized (this) {
      waiting = new Waiting(job, jobs.lane(job instanceof Turn turn ? turn.space() : 0), now);
      if (Thread.currentThread() instanceof Worker self && self.isRunning(this, job)) {
        if (jobs.isEmpty()
            || (mostThreads > 1
                && !jobs.next().isUrgent()
                && now - jobs.next().sinceNanos() < PATIENCE_NANOS)) {
          self.handed = waiting;
        } else {
          jobs.add(waiting);
        }
        return;
      }
      chosen = idle.pollLast();
      if (chosen == null) {
        jobs.add(waiting);
        startAnother();
        return;
      }
    }
    chosen.handed = waiting;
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

  private synchronized @Nullable Waiting takeOrIdle(Worker worker) {
    if (jobs.isEmpty()) {
      idle.add(worker);
      return null;
    }
    return jobs.remove();
  }

  private final class Worker extends Thread {
    private @Nullable Runnable running;
    volatile @Nullable Waiting handed;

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
      Waiting job = handed == null ? takeOrIdle(this) : null;
      if (job == null) {
        while ((job = handed) == null) {
          if (stopped) {
            return;
          }
          LockSupport.park(this);
        }
        handed = null;
      }
      long startNanos = System.nanoTime();
      running = job.job();
      job.job().run();
      job.lane().used(System.nanoTime() - startNanos);
      running = null;
    }
  }
}
