package blackboard.web;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * How one thread waits for its sockets. To be woken for each request costs about as much as a small
 * request does, and moves the thread from core to core. So a thread that has just served many
 * clients at once naps instead, and then serves all that has come. It never naps between the
 * requests of a few clients that wait for each reply, nor for longer than it has just worked unless
 * the machine is short of cores.
 */
final class BatchingSelect implements SelectStrategy {
  private static final int MANY_SOCKETS = 3;
  static final long LONGEST_NAP_NANOS = 500_000;

  /** This saves a twentieth of the threads' time, and adds a millisecond to the usual request. */
  static final int THRIFTY_FACTOR = 4;

  private final LongSupplier clock;
  private final LongConsumer nap;
  private long lookedNanos;

  /** The time of its rounds, and the most sockets in one, since it last found nothing to do. */
  private long stretchNanos;

  private int mostSockets;
  private volatile long busyNanos;

  /** Whether the machine is short of cores. */
  volatile boolean isThrifty;

  BatchingSelect() {
    this(System::nanoTime, LockSupport::parkNanos);
  }

  BatchingSelect(LongSupplier clock, LongConsumer nap) {
    this.clock = clock;
    this.nap = nap;
  }

  /** The time of all rounds but those that follow a sleep. It includes waits for a core. */
  long busyNanos() {
    return busyNanos;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long now = clock.getAsLong();
    if (mostSockets > 0) {
      stretchNanos += now - lookedNanos;
      busyNanos += now - lookedNanos;
    }
    lookedNanos = now;
    int ready = selectNow.get();
    if (ready == 0 && !hasTasks) {
      if (mostSockets >= MANY_SOCKETS) {
        nap.accept(Math.min(stretchNanos, LONGEST_NAP_NANOS) * (isThrifty ? THRIFTY_FACTOR : 1));
        lookedNanos = clock.getAsLong();
        ready = selectNow.get();
      }
      stretchNanos = 0;
      mostSockets = 0;
    }
    mostSockets = Math.max(mostSockets, ready);
    return ready == 0 && !hasTasks ? SELECT : ready;
  }
}
