package blackboard.core.partition;

import blackboard.core.channel.Receivers;
import blackboard.core.engine.Engine;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Store;

/**
 * Decides how much goes into one log entry. A batch ends as soon as there is nothing to do, so a
 * lone tuple never waits for company; under load it grows until its time or its bytes are spent.
 */
final class Batch {
  private static final long MAX_NANOS = 4_000_000;

  /** Storing a small task's trigger for the next batch costs more than running it in this one. */
  private static final long OVERTIME_NANOS = 12_000_000;

  /** What storing a trigger costs. Each task that ran earns so much more overtime. */
  private static final long STORING_NANOS = 1_000;

  /**
   * So much is taken in even behind a backlog, since it may be what another partition waits for.
   */
  private static final int MIN_INTAKE_BYTES = 32 << 10;

  /** Reading the clock costs a fifth of a tiny task, so it is read about this often. */
  private static final long CLOCK_NANOS = 20_000;

  private static final int MAX_STRIDE = 64;

  final long mostBytes;
  private final Surroundings surroundings;
  private final Store store;

  private final long extraNanos;

  /** The limits on time count from here. */
  private long startNanos;

  private long startBytes;
  private long stepsLeft;
  private long nowNanos;
  private int stride = 1;
  private int untilClock = 1;
  private int pulse;

  Batch(Surroundings surroundings, Store store, long startNanos, int extraMillis) {
    this.surroundings = surroundings;
    this.store = store;
    extraNanos = extraMillis * 1_000_000L;
    this.startNanos = startNanos + extraNanos;
    nowNanos = startNanos;
    startBytes = store.putBytes();
    mostBytes = surroundings.limits().batchBytes();
    stepsLeft = surroundings.limits().batchSteps();
  }

  boolean hasRoom() {
    return hasRoom(MAX_NANOS);
  }

  private boolean hasRoom(long nanos) {
    return stepsLeft > 0
        && nowNanos - startNanos < nanos
        && store.putBytes() - startBytes < mostBytes;
  }

  /** Whether work that comes before the tasks may go on, and still leave them half. */
  boolean hasRoomToShare() {
    return hasRoom()
        && stepsLeft > surroundings.limits().batchSteps() / 2
        && store.putBytes() - startBytes < mostBytes / 2;
  }

  /** Counts bytes that will be stored only as the batch ends. */
  void addUnstored(long bytes) {
    startBytes -= bytes;
  }

  /** Accepts chunks and runs tasks. */
  void run(Engine engine, Receivers receivers) {
    boolean takesIn = receivers.hasDueArrivals();
    // Large writes and long searches must not use up the tasks' time.
    nowNanos = surroundings.nanos();
    startNanos = nowNanos + extraNanos;
    long overtimeNanos = OVERTIME_NANOS;
    long intakeBytes = 0;
    long leastBytes = Math.min(MIN_INTAKE_BYTES, mostBytes);
    while ((intakeBytes < leastBytes && receivers.hasUrgentArrivals())
        || (intakeBytes < mostBytes && receivers.hasLateArrivals())) {
      intakeBytes += receivers.acceptNext(engine);
    }
    do {
      if (takesIn
          && receivers.hasArrivals()
          && engine.wantsArrivals()
          && intakeBytes < mostBytes
          && nowNanos - startNanos < MAX_NANOS) {
        intakeBytes += receivers.acceptNext(engine);
      } else if (!engine.work() && ((takesIn && receivers.hasArrivals()) || !engine.resume())) {
        return;
      }
      step();
      overtimeNanos += STORING_NANOS;
    } while (!engine.owesMerges()
        && (hasRoom() || (engine.isRunningUnstoredTasks() && hasRoom(overtimeNanos))));
  }

  void runWithoutChunks(Engine engine) {
    while (hasRoom() && engine.work()) {
      step();
    }
  }

  void step() {
    stepsLeft--;
    // A long task may come after any number of quick ones.
    if (--untilClock == 0 || pulse != surroundings.pulse()) {
      pulse = surroundings.pulse();
      long before = nowNanos;
      nowNanos = surroundings.nanos();
      stride = nowNanos - before < CLOCK_NANOS ? Math.min(MAX_STRIDE, stride * 2) : 1;
      untilClock = stride;
    }
  }
}
