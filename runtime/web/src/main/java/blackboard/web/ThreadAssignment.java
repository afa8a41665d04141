package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * Says which thread should serve each busy connection. Waking a thread costs more than a small
 * request does, so under a steady load the connections gather on as few threads as can carry it.
 */
final class ThreadAssignment {
  /** From this share of busy cores on, requests wait longer for a core than for a nap. */
  private static final double FULL_MACHINE = 0.7;

  private static final long MACHINE_LOOK_NANOS = 400_000_000;

  private final List<EventLoop> threads = new ArrayList<>();
  private final AtomicLongArray threadIds;
  private final AtomicInteger seats = new AtomicInteger();
  private final ScheduledExecutorService timer;
  private final Staffing staffing;
  private final List<BatchingSelect> selects;
  private final long[] usedNanos;
  private final long[] busyNanos;
  private long lookedNanos = System.nanoTime();
  private long machineLookedNanos = lookedNanos;

  /** How many of the threads, from the first, serve busy connections. */
  volatile int working;

  ThreadAssignment(
      EventLoopGroup workers, List<BatchingSelect> selects, ScheduledExecutorService timer) {
    workers.forEach(thread -> threads.add((EventLoop) thread));
    this.selects = selects;
    this.timer = timer;
    working = threads.size();
    staffing = new Staffing(working);
    usedNanos = new long[working];
    busyNanos = new long[working];
    threadIds = new AtomicLongArray(working);
    lookLater();
  }

  /** Where a connection belongs from now on: on this, its own thread, unless that one rests. */
  Supplier<EventLoop> seat(EventLoop thread) {
    int own = threads.indexOf(thread);
    threadIds.set(own, Thread.currentThread().threadId());
    int number = seats.getAndIncrement() & Integer.MAX_VALUE;
    return () -> {
      int count = working;
      return threads.get(own < count ? own : number % count);
    };
  }

  private void lookLater() {
    var _ = timer.schedule(this::look, staffing.millisToNextLook(), MILLISECONDS);
  }

  private void look() {
    long now = System.nanoTime();
    double[] busy = new double[usedNanos.length];
    for (int i = 0; i < busy.length; i++) {
      long id = threadIds.get(i);
      long used = id == 0 ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(id);
      // By its processor time alone, a thread that waits for a core would seem to have room.
      long inRounds = selects.get(i).busyNanos();
      busy[i] =
          (double) Math.max(used - usedNanos[i], inRounds - busyNanos[i])
              / (double) (now - lookedNanos);
      usedNanos[i] = used;
      busyNanos[i] = inRounds;
    }
    lookedNanos = now;
    working = staffing.after(busy);
    if (now - machineLookedNanos > MACHINE_LOOK_NANOS) {
      machineLookedNanos = now;
      // Only busy threads nap, so a server that has none need not ask the system.
      boolean isThrifty = Arrays.stream(busy).sum() > 1 && machineLoad() > FULL_MACHINE;
      selects.forEach(select -> select.isThrifty = isThrifty);
    }
    lookLater();
  }

  /** The share of the cores that were busy since the last call, or negative if that is unknown. */
  private static double machineLoad() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
        ? system.getCpuLoad()
        : -1;
  }
}
