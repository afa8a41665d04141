package meridian.service;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Saved;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import meridian.rules.Change;
import meridian.rules.Steer;

/**
 * Gets the first reply for a request under an idempotency key that cannot be saved as it stands. It
 * sends a write for a revision that is past: partitions answer a repeat from memory, and refuse
 * anything else.
 */
final class Recall {
  private static final int PAST_REVISION = 1;

  private final SpaceLink.Open open;
  private final AsyncSpace keyed;
  private final long map;

  Recall(SpaceLink.Open open, AsyncSpace keyed, long map) {
    this.open = open;
    this.keyed = keyed;
    this.map = map;
  }

  /** Fails with the refusal if no tuple was saved before, and saves the rest if only some were. */
  CompletableFuture<Saved> firstReply(
      List<Record> tuples, Throwable refusal, Supplier<CompletableFuture<Saved>> rest) {
    if (open.space().spec().revision() <= PAST_REVISION) {
      return failedFuture(refusal);
    }
    Writer.Saver fenced = (space, all) -> space.writeUpTo(PAST_REVISION, all);
    return Doors.ifAny(open, map, fenced)
        .save(keyed, tuples)
        .exceptionallyCompose(error ->
            !isInvalid(error)
                ? failedFuture(error)
                : cause(error) instanceof BlackboardException.Refused
                    ? failedFuture(refusal)
                    : rest.get());
  }

  /** Up to 0.2.0 speeds were saved as weights, and a request with no valid row as no tuple. */
  CompletableFuture<Saved> fromEarlierRelease(
      List<Record> tuples, Throwable refusal, Writer.Saver saver) {
    if (!isInvalid(refusal)) {
      return failedFuture(refusal);
    }
    if (tuples.equals(List.of(Steer.NOTHING))) {
      return keyed.write(List.of()).thenApply(_ -> new Saved(new long[1]));
    }
    List<Record> weights =
        tuples.stream()
            .map(one -> one instanceof Change it ? new Change(it.cell(), it.edit()) : one)
            .toList();
    return firstReply(weights, refusal, () -> saver.save(keyed, weights));
  }

  static boolean isInvalid(Throwable error) {
    return cause(error) instanceof BlackboardException failure
        && failure.reason() == BlackboardException.Reason.INVALID;
  }

  private static Throwable cause(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }
}
