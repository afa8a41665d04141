package meridian.service;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Saved;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.rules.Change;
import meridian.rules.Steer;

/**
 * Gets the first reply for a request under an idempotency key that cannot be saved as it stands. It
 * sends a write for a revision that is past: partitions answer a repeat from memory, and refuse
 * anything else. That may be the key's first use, so it goes through the request's own saver, by
 * whose tuples and fingerprint the other attempts are known.
 */
final class Recall {
  private static final int PAST_REVISION = 1;

  private final SpaceLink.Open open;
  private final AsyncSpace keyed;
  private final Writer.Saver saver;

  Recall(SpaceLink.Open open, AsyncSpace keyed, Writer.Saver saver) {
    this.open = open;
    this.keyed = keyed;
    this.saver = saver;
  }

  /** Fails with the refusal if no tuple was saved before, and saves the rest if only some were. */
  CompletableFuture<Saved> firstReply(List<Record> tuples, Throwable refusal) {
    if (open.space().spec().revision() <= PAST_REVISION) {
      return failedFuture(refusal);
    }
    return saver
        .save(keyed.writingUpTo(PAST_REVISION), tuples)
        .exceptionallyCompose(error ->
            !isInvalid(error)
                ? failedFuture(error)
                : cause(error) instanceof BlackboardException.Refused
                    ? failedFuture(refusal)
                    : saver.save(keyed, tuples));
  }

  /** Up to 0.2.0 speeds were saved as weights, and a request with no valid row as no tuple. */
  CompletableFuture<Saved> fromEarlierRelease(List<Record> tuples, Throwable refusal) {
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
    return firstReply(weights, refusal);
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
