package meridian.service;

import blackboard.wire.Network;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a job for each answer that has not come within one time. Nearly all do come, so they share a
 * timer, and wake no thread each. Any thread may call it.
 */
final class Reminders {
  private record Reminder(Future<?> answer, long dueNanos, Runnable job) {}

  private final Network network;
  private final Duration patience;
  private final Queue<Reminder> line = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isAttended = new AtomicBoolean();

  Reminders(Network network, Duration patience) {
    this.network = network;
    this.patience = patience;
  }

  /** The job runs on the network's thread. */
  void unlessDone(Future<?> answer, Runnable job) {
    line.add(new Reminder(answer, network.nanos() + patience.toNanos(), job));
    attend();
  }

  private void attend() {
    if (!line.isEmpty() && isAttended.compareAndSet(false, true)) network.execute(this::remind);
  }

  private void remind() {
    for (Reminder first = line.peek(); first != null; first = line.peek()) {
      long leftNanos = first.dueNanos - network.nanos();
      if (leftNanos > 0 && !first.answer.isDone()) {
        network.schedule(Math.ceilDiv(leftNanos, 1_000_000), this::remind);
        return;
      }
      line.remove();
      if (!first.answer.isDone()) first.job.run();
    }
    isAttended.set(false);
    attend();
  }
}
