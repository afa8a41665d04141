package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.wire.space.Request;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The calls that have found no match so far. The oldest goes on in each batch, beside the tasks.
 */
final class LongSearches {
  /** With more, the last in the queue could outlast its client's patience. */
  private static final int MAX_SEARCHES = 32;

  private static final long MAX_SHARE_NANOS = 100_000_000;

  /** A simulated clock stands still within a batch, so a batch's stretches are counted too. */
  private static final int MAX_STRETCHES = 128;

  private final Context context;
  private final LongSupplier clock;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private long searchedNanos;

  LongSearches(Context context, LongSupplier clock) {
    this.context = context;
    this.clock = clock;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  long explainedBytes() {
    return calls.isEmpty() ? 0 : calls.stream().mapToLong(call -> call.explainedBytes).sum();
  }

  /** Adds a call, unless there are too many. */
  boolean offer(Call call, Outcome.SearchesOn unfinished) {
    if (calls.isEmpty()) {
      searchedNanos = clock.getAsLong();
    }
    if (calls.size() >= MAX_SEARCHES) {
      return false;
    }
    if (call.searched.isPresent()) {
      calls.addFirst(call);
    } else {
      calls.addLast(call);
    }
    call.searched = Optional.of(unfinished.after());
    boolean mayWait =
        call.request instanceof Request.Peek && context.clockMillis < call.deadlineMillis;
    call.search = mayWait ? unfinished.search() : null;
    return true;
  }

  /** Searches get a quarter of a busy leader's time, however long its batches are. */
  void goOn(Consumer<Call> attempt) {
    long startNanos = clock.getAsLong();
    long shareNanos = Math.min((startNanos - searchedNanos) / 3, MAX_SHARE_NANOS);
    int stretches = 0;
    do {
      attempt.accept(calls.remove());
      searchedNanos = clock.getAsLong();
    } while (!calls.isEmpty()
        && ++stretches < MAX_STRETCHES
        && searchedNanos - startNanos < shareNanos);
  }

  void arrived(Parcel parcel) {
    if (!calls.isEmpty()) {
      for (Call call : calls) {
        call.overtaken = call.overtaken || (call.search != null && call.search.matches(parcel));
      }
    }
  }

  void overtakeAll() {
    calls.forEach(call -> call.overtaken |= call.search != null);
  }
}
