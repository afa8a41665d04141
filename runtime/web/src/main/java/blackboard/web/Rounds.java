package blackboard.web;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Records when one thread last went round all its sockets. A thread that sleeps cannot tell a quiet
 * spell from a pause of its process, so one that has sockets goes round at every tick.
 */
final class Rounds implements SelectStrategy {
  static final long TICK_NANOS = 25_000_000;

  /** A selector may report no more sockets than this at once. It then reports them in turns. */
  private static final int FULL_ROUND = 256;

  private final SelectStrategy select;
  private final LongSupplier clock;
  private int sockets;
  private boolean isTicking;

  private long begunNanos;
  private volatile long sweptNanos;

  // A sweep is one round, or as many as it takes to give each socket a turn.
  private long sweepBegunNanos;
  private int sweepTurns;
  private boolean endsSweep = true;

  Rounds(SelectStrategy select, LongSupplier clock) {
    this.select = select;
    this.clock = clock;
    begunNanos = clock.getAsLong();
    sweepBegunNanos = begunNanos;
    sweptNanos = begunNanos;
  }

  /** A strategy that, like any which is given to this class, looks before it sleeps. */
  static int lookThenSleep(IntSupplier selectNow, boolean hasTasks) throws Exception {
    int ready = selectNow.get();
    return ready == 0 && !hasTasks ? SELECT : ready;
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    begunNanos = clock.getAsLong();
    if (endsSweep) {
      sweptNanos = sweepBegunNanos;
      sweepBegunNanos = begunNanos;
      sweepTurns = 0;
    }
    int choice = select.calculateStrategy(selectNow, hasTasks);
    int ready = Math.max(0, choice);
    sweepTurns += ready;
    endsSweep = ready < FULL_ROUND || sweepTurns >= sockets;
    if (ready < FULL_ROUND) sweepBegunNanos = begunNanos;
    if (ready == 0) sweptNanos = begunNanos;
    return choice;
  }

  /** Each socket that held something at this time has been read since. Any thread may ask. */
  long sweptNanos() {
    return sweptNanos;
  }

  /** When the present round began. */
  long begunNanos() {
    return begunNanos;
  }

  void addSocket(EventLoop thread) {
    sockets++;
    if (!isTicking) tick(thread);
  }

  void removeSocket() {
    sockets--;
  }

  private void tick(EventLoop thread) {
    isTicking = sockets > 0 && !thread.isShuttingDown();
    if (isTicking) {
      var _ = thread.schedule(() -> tick(thread), TICK_NANOS, NANOSECONDS);
    }
  }
}
