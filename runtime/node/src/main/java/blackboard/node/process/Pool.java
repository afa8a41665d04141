package blackboard.node.process;

import blackboard.core.host.WorkerTurn;
import blackboard.core.machine.Urgency;
import blackboard.node.process.FairQueue.Waiting;
import blackboard.program.budget.Budget;
import blackboard.program.parts.Crew;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs on up to a set number of threads, in the order of a {@link FairQueue}. Unlike the JDK's
 * pools, it wakes the thread that fell idle last, whose core is still warm, and starts a thread
 * only when all the others are busy. A job that hands itself in again must do so as its last act.
 *
 * <p>A rule can hold its thread for seconds, or in a call of the JDK for ever. While all threads
 * are held, a spare one serves the spaces that hold none.
 */
final class Pool implements Executor {
  /**
   * A job that hands itself in again stays on its core, whose cache is full of its data, unless
   * another is urgent or has waited this long for some other thread to come free.
   */
  private static final long PATIENCE_NANOS = 2_000_000;

  /** A job that has run this long holds its thread. */
  private static final long HOLDING_NANOS = 500_000_000;

  private final String name;
  private final int mostThreads;
  private final Consumer<Throwable> failed;
  private final FairQueue jobs = new FairQueue();
  private final ArrayDeque<Worker> idle = new ArrayDeque<>();
  private final List<Worker> workers = new ArrayList<>();
  private final List<Worker> spares = new ArrayList<>();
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
      waiting = new Waiting(job, jobs.lane(FairQueue.spaceOf(job)), now);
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

  /** Starts a spare thread if one is needed. Jobs that arrive do so too, but none may. */
  synchronized void relieve() {
    if (!stopped && !jobs.isEmpty()) {
      takeSpareJob(null)
          .ifPresent(job -> {
            Worker spare = new Worker(name + "-spare", true);
            spare.handed = job;
            spares.add(spare);
            spare.start();
          });
    }
  }

  /** Drops the jobs that have not started, and waits for the others, unless they may never end. */
  void stop() throws InterruptedException {
    List<Worker> started;
    synchronized (this) {
      stopped = true;
      started = new ArrayList<>(workers);
      started.addAll(spares);
    }
    started.forEach(LockSupport::unpark);
    for (Worker worker : started) {
      while (!worker.join(Duration.ofSeconds(1)) && !Budget.stuckThreads().contains(worker)) {
        // It is still at its job.
      }
    }
  }

  private void startAnother() {
    if (workers.size() < mostThreads && !stopped) {
      Worker worker = new Worker(name + "-" + workers.size(), false);
      workers.add(worker);
      worker.start();
    } else {
      relieve();
    }
  }

  /** A job of another space, if every thread but the one that asks is held. */
  @SuppressWarnings("ReferenceEquality")
  private Optional<Waiting> takeSpareJob(@Nullable Worker asking) {
    long now = System.nanoTime();
    if (workers.isEmpty() || workers.getFirst().heldBy(now) == null) {
      return Optional.empty();
    }
    Set<Integer> holders = new HashSet<>();
    for (List<Worker> kind : List.of(workers, spares)) {
      for (Worker worker : kind) {
        Waiting holder = worker.heldBy(now);
        if (holder != null) {
          holders.add(holder.space());
        } else if (worker != asking) {
          return Optional.empty();
        }
      }
    }
    return jobs.removeExcept(holders);
  }

  private synchronized @Nullable Waiting takeOrRetire(Worker spare) {
    Waiting job = takeSpareJob(spare).orElse(null);
    if (job == null) {
      spares.remove(spare);
    }
    return job;
  }

  private synchronized @Nullable Waiting takeOrIdle(Worker worker) {
    if (jobs.isEmpty()) {
      idle.add(worker);
      return null;
    }
    return jobs.remove();
  }

  private synchronized int idleThreads() {
    return stopped ? 0 : idle.size() + mostThreads - workers.size();
  }

  private synchronized boolean hasWaitingJobs() {
    return !jobs.isEmpty();
  }

  /** Runs a job only if a thread has nothing else to do. */
  private void offerToIdle(Runnable job, int space) {
    Worker chosen;
    synchronized (this) {
      if (idleThreads() == 0) {
        return;
      }
      var waiting =
          new Waiting(
              new WorkerTurn(space, () -> Urgency.ROUTINE, job),
              jobs.lane(space),
              System.nanoTime());
      chosen = idle.pollLast();
      if (chosen == null) {
        jobs.add(waiting);
        startAnother();
        return;
      }
      chosen.handed = waiting;
    }
    LockSupport.unpark(chosen);
  }

  /** Its crew is the pool's other threads, whose help counts as time of the job's space. */
  private final class Worker extends Thread implements Crew {
    private final boolean isSpare;
    private volatile long startNanos;
    private volatile @Nullable Waiting running;
    volatile @Nullable Waiting handed;

    Worker(String threadName, boolean isSpare) {
      super(threadName);
      this.isSpare = isSpare;
      setDaemon(true);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isRunning(Pool pool, Runnable job) {
      Waiting current = running;
      return pool == Pool.this && !isSpare && current != null && job == current.job();
    }

    @Override
    public int idle() {
      return idleThreads();
    }

    @Override
    public void offer(Runnable help) {
      Waiting current = running;
      offerToIdle(help, current == null ? 0 : current.space());
    }

    @Override
    public boolean isNeededElsewhere() {
      return hasWaitingJobs();
    }

    @Nullable Waiting heldBy(long nowNanos) {
      Waiting current = running;
      return nowNanos - startNanos >= HOLDING_NANOS ? current : null;
    }

    @Override
    public void run() {
      try {
        if (isSpare) {
          Waiting job = handed;
          // The thread's object may outlive it, and must not keep a space's tuples alive.
          handed = null;
          for (; job != null && !stopped; job = takeOrRetire(this)) {
            runJob(job);
          }
        }
        while (!isSpare && !stopped) {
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
      runJob(job);
    }

    private void runJob(Waiting job) {
      startNanos = System.nanoTime();
      running = job;
      job.job().run();
      job.lane().used(System.nanoTime() - startNanos);
      running = null;
    }
  }
}
