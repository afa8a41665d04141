package blackboard.sim;

import blackboard.wire.codec.NewForms;
import java.lang.reflect.AnnotatedElement;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Simulated time. Events run in order of their time, and then of their scheduling. */
final class Timeline {
  static final long MICROS = 1_000;
  static final long MILLIS = 1_000_000;
  static final long SECONDS = 1_000_000_000;

  private record Event(long nanos, long number, Runnable job) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(nanos, other.nanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private Consumer<AnnotatedElement> newFormsWitness = _ -> {};
  private long nanos;
  private long scheduled;
  private long fingerprint;

  long nanos() {
    return nanos;
  }

  long eventCount() {
    return scheduled;
  }

  /** A hash of all that has happened, by which two runs of one seed are compared. */
  long fingerprint() {
    return fingerprint;
  }

  void observe(long fact) {
    fingerprint = (Long.rotateLeft(fingerprint, 23) ^ fact) * 0x9E3779B97F4A7C15L;
  }

  void witnessNewForms(Consumer<AnnotatedElement> witness) {
    newFormsWitness = witness;
  }

  void after(long delayNanos, Runnable job) {
    events.add(new Event(nanos + delayNanos, scheduled++, job));
  }

  void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns whether the goal was reached within the limit. */
  boolean runUntil(BooleanSupplier goal, long limitNanos) {
    return ScopedValue.where(NewForms.WITNESS, newFormsWitness)
        .call(() -> runEvents(goal, limitNanos));
  }

  private boolean runEvents(BooleanSupplier goal, long limitNanos) {
    long end = nanos + limitNanos;
    while (!goal.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.nanos > end) {
        nanos = end;
        return false;
      }
      events.remove();
      nanos = next.nanos;
      observe(nanos);
      next.job.run();
    }
    return true;
  }
}
