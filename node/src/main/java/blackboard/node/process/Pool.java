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
 * others are busy.
 */
final class Pool implements Executor {
  private final String name;
  private final int mostThreads;
  private final Consumer<Throwable> failed;
  private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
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
      chosen = idle.pollLast();
      if (chosen == null) {
        jobs.add(job);
        startAnother();
        return;
      }
    }
    chosen.handed = job;
    LockSupport.unpark(chosen.thread);
  }

  /** Drops the jobs that have not started, and waits for the others. */
  void stop() throws InterruptedException {
    List<Worker> started;
    synchronized (this) {
      stopped = true;
      started = List.copyOf(workers);
    }
    started.forEach(worker -> LockSupport.unpark(worker.thread));
    for (Worker worker : started) {
      worker.thread.join();
    }
  }

  private void startAnother() {
    if (workers.size() < mostThreads && !stopped) {
      Worker worker = new Worker(name + "-" + workers.size());
      workers.add(worker);
      worker.thread.start();
    }
  }

  private synchronized @Nullable Runnable takeOrIdle(Worker worker) {
    Runnable job = jobs.poll();
    if (job == null) {
      idle.add(worker);
    }
    return job;
  }

  private final class Worker {
    final Thread thread;
    volatile @Nullable Runnable handed;

    Worker(String threadName) {
      this.thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::run);
    }

    private void run() {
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
      job.run();
    }
  }
}
