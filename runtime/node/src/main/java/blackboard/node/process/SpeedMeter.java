package blackboard.node.process;

import blackboard.core.host.Processor;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/**
 * Measures how much of its cores this process really gets. Each answer is the last reading, and
 * starts the next, which ends just before it will be asked for.
 *
 * <p>Linux counts waits for a core, and what a virtual machine's host steals. A process that is
 * stopped, or whose host hides its thefts, shows in neither. So a thread also tries to wake at
 * fixed instants: the share that it misses is that of the time which the process loses, however
 * short the stops are.
 */
final class SpeedMeter implements IntFunction<Processor> {
  private static final int INSTANTS = 48;

  /** The instants that a reading has time for. The rest is for reading Linux's counts. */
  private static final int INSTANTS_PER_READING = 50;

  /** A sound machine wakes a thread sooner, even from deep sleep. */
  private static final long LATE_NANOS = 700_000;

  /** One long stall says little of the next moment, so it counts as no more instants than this. */
  private static final int MOST_MISSED_AT_ONCE = 4;

  /** A process counts as needing at least this, since the waits of an idle one hold nobody up. */
  private static final double LEAST_CORES = 0.05;

  /** A process that uses less than this is idle. */
  private static final double WORKING_CORES = 0.2;

  /** A process that loses this much may be idle only because it has given its leads away. */
  private static final int NOTABLE_PERCENT = 10;

  /** A host that admits to this much needs only spot checks, whose wakings add to the loss. */
  private static final int CANDID_PERCENT = 3;

  private static final int READINGS_PER_SPOT_CHECK = 8;

  private final Pool thread;
  private final int cores;
  private final AtomicBoolean reading = new AtomicBoolean();
  private volatile Processor latest = Processor.IDLE;
  private volatile boolean stopped;

  // Only the meter's thread uses these.
  private final RunQueue queue = new RunQueue();
  private final IntSupplier takeHostsPercent;
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private long readAtNanos = System.nanoTime();

  /** An idle process loses nothing by it, and the wakings would be much of what it does. */
  private boolean mindsTheft;

  private boolean isHostCandid;
  private long readings;

  SpeedMeter(int cores, Consumer<Throwable> failed) {
    this(cores, new HostSteal(HostSteal.STAT)::takePercent, failed);
  }

  SpeedMeter(int cores, IntSupplier takeHostsPercent, Consumer<Throwable> failed) {
    this.takeHostsPercent = takeHostsPercent;
    this.thread = new Pool("speed", 1, failed);
    this.cores = cores;
  }

  @Override
  public Processor apply(int againMillis) {
    if (reading.compareAndSet(false, true)) {
      long askedNanos = System.nanoTime();
      thread.execute(() -> read(askedNanos, againMillis * 1_000_000L / INSTANTS_PER_READING));
    }
    return latest;
  }

  void stop() throws InterruptedException {
    stopped = true;
    thread.stop();
  }

  private void read(long startNanos, long gapNanos) {
    boolean counts = mindsTheft && (!isHostCandid || ++readings % READINGS_PER_SPOT_CHECK == 0);
    int missedPercent = counts ? 100 * countMissed(startNanos, gapNanos) / INSTANTS : 0;
    RunQueue.Times times = queue.take();
    long elapsedNanos = Math.max(1, System.nanoTime() - readAtNanos);
    readAtNanos += elapsedNanos;
    long ran = times.ranNanos();
    int hostsPercent = takeHostsPercent.getAsInt();
    int stolenPercent = Math.max(missedPercent, hostsPercent);
    isHostCandid = hostsPercent >= CANDID_PERCENT && missedPercent < hostsPercent + NOTABLE_PERCENT;
    double neededNanos = Math.max((double) ran, LEAST_CORES * elapsedNanos);
    latest =
        new Processor(
            (int) (100 + 100 * times.waitedNanos() / neededNanos),
            stolenPercent,
            (int) (100 * ran / elapsedNanos / cores),
            !mindsTheft);
    mindsTheft =
        ran >= WORKING_CORES * elapsedNanos || (mindsTheft && stolenPercent >= NOTABLE_PERCENT);
    reading.set(false);
  }

  /** It leaves out what the process does to itself: collections, and waits behind its threads. */
  private int countMissed(long startNanos, long gapNanos) {
    int missed = 0;
    try (var waits = new RunQueue.OwnWaits()) {
      for (long next = 1; next <= INSTANTS && !stopped; ) {
        long waitedNanos = waits.nanos();
        long collections = collections();
        long lateNanos = sleepUntil(startNanos + next * gapNanos) - LATE_NANOS;
        if (lateNanos > 0 && collections() == collections) {
          lateNanos -= waits.nanos() - waitedNanos;
          missed += Math.clamp(Math.ceilDiv(lateNanos, gapNanos), 0, MOST_MISSED_AT_ONCE);
        }
        next = (System.nanoTime() - startNanos) / gapNanos + 1;
      }
    } catch (IOException _) {
      // Without Linux's count of waits, a busy process would seem to be robbed.
    }
    return Math.min(missed, INSTANTS);
  }

  /** Returns how much longer than it meant to it has slept. */
  private long sleepUntil(long dueNanos) {
    long startNanos = System.nanoTime();
    long nanos = startNanos;
    while (nanos - dueNanos < 0 && !stopped) {
      LockSupport.parkNanos(dueNanos - nanos);
      nanos = System.nanoTime();
    }
    return nanos == startNanos ? 0 : nanos - dueNanos;
  }

  private long collections() {
    long count = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      count += collector.getCollectionCount();
    }
    return count;
  }
}
