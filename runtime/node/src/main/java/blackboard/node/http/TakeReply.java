package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Leased;
import blackboard.client.takes.Handover;
import blackboard.web.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** The reply to a take or a lease. Only the tuples that reach its caller are kept. */
record TakeReply(
    SpaceCall to,
    Handover<Record> taken,
    Function<List<Leased<Record>>, Map<String, ?>> moreFields) {

  /** JSON can be many times as long as the stored tuples, which are all that a partition counts. */
  private static final long MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 1 << 20, 16 << 20);

  /** Of the 5 s that a stopping node waits, the rest is for the tuples to go back. */
  private static final Duration LAST_CHANCE = Duration.ofMillis(1500);

  /** Snapshots, runs and keys wait so long for a reply. A deploy's first drain outlasts this. */
  private static final Duration MAX_HOLD = Duration.ofSeconds(2);

  /** Other takes wait for the reply to be sent, so its client may read nothing for only so long. */
  private static final Duration MAX_STALL = Duration.ofSeconds(10);

  /** TCP may put an acknowledgement off for 200 ms. After this, others wait for it no longer. */
  private static final Duration MAX_ACKNOWLEDGEMENT = Duration.ofMillis(300);

  CompletableFuture<Response> send() {
    List<Leased<Record>> all = taken.leased();
    CompletableFuture<Integer> fitting =
        all.size() > 1 && taken.canGiveBack()
            ? CompletableFuture.supplyAsync(this::countFitting, to.workers())
            : completedFuture(all.size());
    return fitting
        .thenCompose(count -> send(all.subList(0, count)))
        .exceptionallyCompose(this::fail);
  }

  private CompletableFuture<Response> send(List<Leased<Record>> part) {
    taken.offer(part.size());
    taken.onClosing(() -> to.call().hangUpUnlessSentIn(LAST_CHANCE));
    return to.tuples(part.stream().map(Leased::tuple).toList(), moreFields.apply(part))
        .thenCompose(reply -> deliver(reply, part.size()));
  }

  private CompletableFuture<Response> deliver(Response reply, int count) {
    if (taken.holdsOthersUp()) {
      taken.prolong();
      to.call().hangUpIfStalledFor(MAX_STALL);
      to.call().unlessSentIn(MAX_HOLD, taken::setDown);
      to.call().askBeforeEnd(taken::pickUp);
    }
    return to.call()
        .deliver(
            reply,
            sent -> {
              if (sent && taken.canBeInDoubt()) {
                keepOnceAcknowledged(count);
              } else {
                taken.keep(sent ? count : 0);
              }
            });
  }

  private void keepOnceAcknowledged(int count) {
    CompletableFuture<Boolean> acknowledged = to.call().whenAcknowledged();
    var _ =
        acknowledged.thenAccept(arrived -> {
          if (arrived) {
            taken.keep(count);
          } else {
            taken.doubt();
            taken.leaveInDoubt();
          }
        });
    if (!acknowledged.isDone()) {
      // A copy, so that the timer goes as soon as the answer has come.
      var _ =
          acknowledged
              .copy()
              .completeOnTimeout(false, MAX_ACKNOWLEDGEMENT.toMillis(), MILLISECONDS)
              .thenRun(() -> {
                if (!acknowledged.isDone()) taken.doubt();
              });
    }
  }

  /** At least one, so that a tuple that cannot be written fails the call once it is the first. */
  private int countFitting() {
    int count = 0;
    long bytes = 0;
    for (Record tuple : taken.tuples()) {
      try {
        bytes += to.json().lengthOf(tuple);
      } catch (RuntimeException _) {
        break;
      }
      if (bytes > MAX_BYTES) break;
      count++;
    }
    return Math.max(1, count);
  }

  /** The call may be made again, and must then find the tuples. */
  private CompletableFuture<Response> fail(Throwable failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    Reason reason = to.space().room.refusal().map(Refused::reason).orElse(Reason.UNAVAILABLE);
    return taken
        .keepNone()
        .thenApply(_ -> {
          throw taken.canGiveBack()
              ? new CompletionException(cause)
              : new Unknown(reason, "the reply could not be made: " + cause.getMessage());
        });
  }
}
