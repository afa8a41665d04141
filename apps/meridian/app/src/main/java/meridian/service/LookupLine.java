package meridian.service;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The lookups that wait for one HTTP thread. Each round of its sockets gives them a slice of time,
 * so that however many there are, the next round and its changes come soon. Only that thread may
 * use it. See journal/a-line-of-lookups.md.
 */
final class LookupLine {
  static final long SLICE_NANOS = 20_000_000;
  static final long LONG_WAIT_NANOS = 100_000_000;

  /** A line that ends sooner was only the backlog of a pause. */
  static final long LASTING_NANOS = 1_000_000_000;

  /** A refusal costs half as much as an answer, so to refuse all the excess would answer nobody. */
  static final int ANSWERS_PER_REFUSAL = 4;

  /** So many start in a round without a look at the clock. */
  static final int ALWAYS_AT_ONCE = 32;

  /** One lookup in the line. */
  interface Waiter {
    boolean hasLeft();

    void start();

    void refuse();
  }

  private record Place(Waiter waiter, long sinceNanos) {}

  private final LongSupplier nanos;
  private final ArrayDeque<Place> line = new ArrayDeque<>();
  private int startedInRound;
  private long roundBeganNanos;
  private long lineBeganNanos;
  private long sliceEndedNanos;
  private int startedSinceRefusal;

  LookupLine(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Whether a lookup may start now. If not, it must {@link #join}.
   *
   * @param afterRound runs a task once the thread has been round its sockets
   */
  boolean hasTurn(Executor afterRound) {
    if (!line.isEmpty()) return false;
    if (startedInRound++ == 0) {
      roundBeganNanos = nanos.getAsLong();
      afterRound.execute(() -> startedInRound = 0);
    }
    return startedInRound <= ALWAYS_AT_ONCE || nanos.getAsLong() - roundBeganNanos < SLICE_NANOS;
  }

  /** The executor must let the thread go round its sockets between any two tasks. */
  void join(Waiter waiter, Executor eachRound) {
    long now = nanos.getAsLong();
    if (line.isEmpty()) {
      lineBeganNanos = now;
      sliceEndedNanos = now;
      eachRound.execute(() -> serveSlice(eachRound));
    }
    line.add(new Place(waiter, now));
  }

  /** It lasts as long as the rest of the round did, so a rush of changes cannot starve lookups. */
  private void serveSlice(Executor eachRound) {
    long now = nanos.getAsLong();
    long endNanos = now + Math.clamp(now - sliceEndedNanos, SLICE_NANOS, LONG_WAIT_NANOS);
    while (!line.isEmpty() && now - endNanos < 0) {
      // It stays in the line meanwhile, so a lookup that this one makes room for begins no other.
      serve(line.getFirst(), now);
      line.removeFirst();
      now = nanos.getAsLong();
    }
    sliceEndedNanos = now;
    if (!line.isEmpty()) eachRound.execute(() -> serveSlice(eachRound));
  }

  private void serve(Place first, long now) {
    boolean isOverloaded =
        line.size() > Crowding.ALWAYS_SERVED
            && now - first.sinceNanos > LONG_WAIT_NANOS
            && first.sinceNanos - lineBeganNanos > LASTING_NANOS;
    if (first.waiter.hasLeft()) {
      first.waiter.refuse();
    } else if (isOverloaded && startedSinceRefusal >= ANSWERS_PER_REFUSAL) {
      startedSinceRefusal = 0;
      first.waiter.refuse();
    } else {
      startedSinceRefusal = Math.min(ANSWERS_PER_REFUSAL, startedSinceRefusal + 1);
      first.waiter.start();
    }
  }
}
