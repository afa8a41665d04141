package blackboard.sim;

import static blackboard.sim.Timeline.MICROS;
import static blackboard.sim.Timeline.MILLIS;

import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One life of a node or a client: its loop thread, its other threads and its clock. Each job runs
 * whole, at one instant; the order of jobs on different threads is left to chance.
 */
final class SimProcess implements Network {
  /** Unwinds the job in the middle of which its process died. */
  static final class Death extends Error {
    Death() {
      super("the process died", null, false, false);
    }
  }

  /** The world begins at the epoch, and each wall clock is ahead by up to this. A jump steps it. */
  static final long MOST_WALL_LEAD_NANOS = 2000 * MILLIS;

  private final String address;
  private final Timeline timeline;
  private final SimNetwork network;
  private final Dice dice;
  private final Weather weather;
  private final Consumer<RuntimeException> uncaught;
  private final double clockRate;
  private final long nanosPerReading;
  private long threadOffsetNanos;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final ArrayDeque<Runnable> frozen = new ArrayDeque<>();
  private final List<Serial> threads = new ArrayList<>();
  private long clockOffsetNanos;
  private long wallLeadNanos;
  private boolean alive = true;
  private boolean clockJumped;
  private boolean paused;
  private int standstills;
  private boolean turnIsDue;
  private boolean working;
  private boolean onLoop;

  SimProcess(String address, World world, Consumer<RuntimeException> uncaught) {
    this.address = address;
    this.timeline = world.timeline();
    this.network = world.network();
    this.dice = world.dice();
    this.uncaught = uncaught;
    weather = world.weather();
    clockRate = weather.clockRate();
    // A real monotonic clock starts anywhere, below zero too.
    clockOffsetNanos = dice.nextLong(-1L << 55, 1L << 55);
    wallLeadNanos = Math.floorMod(clockOffsetNanos, MOST_WALL_LEAD_NANOS);
    nanosPerReading = dice.spread(MICROS, 300 * MICROS);
  }

  String address() {
    return address;
  }

  boolean alive() {
    return alive;
  }

  boolean isOnLoop() {
    return onLoop;
  }

  boolean paused() {
    return paused;
  }

  /** Ends the process. Without power its peers are not told that their connections broke. */
  void die(boolean powerLost) {
    if (alive) {
      alive = false;
      network.died(this, powerLost);
    }
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    thaw();
  }

  /** A pause too short to count as a fault, which ends by itself. */
  void standStill(long nanos) {
    standstills++;
    timeline.after(
        nanos,
        () -> {
          standstills--;
          thaw();
        });
  }

  private void thaw() {
    while (!paused && standstills == 0 && !frozen.isEmpty()) {
      run(frozen.remove());
    }
  }

  void jumpClock(long nanos) {
    clockOffsetNanos += nanos;
    clockJumped = true;
    wallLeadNanos = nanos % MOST_WALL_LEAD_NANOS;
  }

  /** Whether its clock has never gained on one that runs at this rate. */
  boolean neverGainedOn(double otherRate) {
    return !clockJumped && clockRate <= otherRate;
  }

  /** A thread that runs its jobs in order. */
  Executor thread(LongSupplier delayNanos) {
    var thread = new Serial(delayNanos);
    threads.add(thread);
    return thread;
  }

  /** Has each {@link #thread} finish the jobs that it has, however long they were to take. */
  void hurry() {
    threads.forEach(thread -> thread.finishAt(timeline.nanos()));
  }

  private final class Serial implements Executor {
    private final LongSupplier delayNanos;
    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private long doneCount;
    private long busyUntilNanos;

    Serial(LongSupplier delayNanos) {
      this.delayNanos = delayNanos;
    }

    @Override
    public void execute(Runnable job) {
      jobs.add(job);
      finishAt(Math.max(busyUntilNanos, timeline.nanos() + delayNanos.getAsLong()));
    }

    void finishAt(long nanos) {
      busyUntilNanos = nanos;
      long dueCount = doneCount + jobs.size();
      later(
          nanos - timeline.nanos(),
          () -> {
            while (doneCount < dueCount) {
              doneCount++;
              jobs.remove().run();
            }
          });
    }
  }

  /** Threads that run their jobs in any order. Time passes whenever a job looks at the clock. */
  Executor pool(LongSupplier delayNanos) {
    return job ->
        later(
            delayNanos.getAsLong(),
            () -> {
              working = true;
              job.run();
              working = false;
            });
  }

  /** Runs a job after a delay, or once the process is no longer paused, unless it dies first. */
  void later(long delayNanos, Runnable job) {
    if (alive) {
      timeline.after(delayNanos, () -> run(job));
    }
  }

  private void run(Runnable job) {
    if (!alive) {
      return;
    }
    if (paused || standstills > 0) {
      frozen.add(job);
      return;
    }
    try {
      job.run();
    } catch (Death _) {
      // Nothing more of this process runs.
    } catch (RuntimeException e) {
      if (alive) {
        uncaught.accept(e);
      }
    }
  }

  private void wake() {
    if (!turnIsDue) {
      turnIsDue = true;
      later(dice.nextLong(MICROS, 100 * MICROS), this::turn);
    }
  }

  private void turn() {
    onLoop = true;
    for (int left = ready.size(); left > 0 && alive; left--) {
      ready.remove().run();
    }
    while (alive && !endOfTurn.isEmpty()) {
      endOfTurn.remove().run();
    }
    onLoop = false;
    turnIsDue = false;
    if (!ready.isEmpty()) {
      wake();
    }
  }

  @Override
  public Connection connect(String to, Receiver receiver) {
    return network.connect(this, to, receiver);
  }

  @Override
  public void execute(Runnable job) {
    ready.add(job);
    wake();
  }

  @Override
  public void schedule(long delayMillis, Runnable job) {
    executeAfter(Math.clamp(delayMillis, 0, Integer.MAX_VALUE) * MILLIS, job);
  }

  /** The clock may slow down meanwhile, and no timer is early by its own clock. */
  private void executeAfter(long ownNanos, Runnable job) {
    long dueNanos = elapsedNanos() + ownNanos;
    later(
        (long) (ownNanos / (weather.clocksAgree() ? 1 : clockRate)) + 1,
        () -> {
          if (dueNanos - elapsedNanos() > MICROS) {
            executeAfter(dueNanos - elapsedNanos(), job);
          } else {
            execute(job);
          }
        });
  }

  @Override
  public void atEndOfTurn(Runnable job) {
    endOfTurn.add(job);
    wake();
  }

  @Override
  public long epochMillis() {
    long millis = (timeline.nanos() + wallLeadNanos) / MILLIS;
    weather.noteWallMillis(millis);
    return millis;
  }

  void stepWallClock(long nanos) {
    wallLeadNanos += nanos;
  }

  @Override
  public long nanos() {
    if (working) {
      clockOffsetNanos += weather.clocksAgree() ? MICROS : nanosPerReading;
    }
    return clockOffsetNanos + elapsedNanos();
  }

  /** It leaps as the clock does, and also by itself, which no other thread sees. */
  @Override
  public long threadNanos() {
    threadOffsetNanos += weather.clocksAgree() ? MICROS : nanosPerReading;
    return clockOffsetNanos + threadOffsetNanos;
  }

  /** Has the worker's job that is running here, if any, take so long by this process's clock. */
  void spend(long nanos) {
    clockOffsetNanos += working ? nanos : 0;
  }

  private long elapsedNanos() {
    long driftingNanos = weather.driftingNanos();
    return (long) (driftingNanos * clockRate) + timeline.nanos() - driftingNanos;
  }
}
