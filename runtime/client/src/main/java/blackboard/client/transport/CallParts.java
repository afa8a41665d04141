package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes that make up one call. The call is refused only if all of them have ended, and none
 * has applied. On the loop thread.
 */
public final class CallParts {
  private final Executor loop;
  private int openCount;
  private boolean hasApplied;

  /** The failure of a change that may have applied. */
  private @Nullable Throwable unsure;

  private boolean hasFailed;

  /** Completes once the call has failed, and no change is open. None sets out after that. */
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();

  public CallParts(Executor loop) {
    this.loop = loop;
  }

  public <R> CompletableFuture<R> send(
      Supplier<CompletableFuture<R>> change, Predicate<R> applied) {
    if (over.isDone()) return failedFuture(new GivenUp());
    openCount++;
    var result = new CompletableFuture<R>();
    var _ =
        Futures.guarded(change)
            .whenComplete((reply, failure) -> {
              // What follows a part may send the next, which the call must then await too.
              if (failure == null) {
                hasApplied |= applied.test(reply);
                result.complete(reply);
              } else {
                Throwable cause = Futures.cause(failure);
                if (unsure == null && !(cause instanceof Refused)) unsure = cause;
                result.completeExceptionally(cause);
              }
              openCount--;
              endIfIdle();
            });
    return result;
  }

  /** The call's outcome, given its value or its first failure. */
  public <T> CompletableFuture<T> outcome(CompletableFuture<T> call) {
    return call.exceptionallyComposeAsync(
        failure -> {
          hasFailed = true;
          endIfIdle();
          return over.thenCompose(_ -> failedFuture(verdict(Futures.cause(failure))));
        },
        loop);
  }

  private void endIfIdle() {
    if (hasFailed && openCount == 0) over.complete(true);
  }

  private Throwable verdict(Throwable first) {
    if (!(first instanceof Refused refused)) return first;
    if (unsure != null) return unsure;
    return hasApplied ? inPart("the call", refused) : refused;
  }

  /** The outcome of a call of which one part was saved, and another refused. */
  public static Unknown inPart(String call, Refused refused) {
    var unknown =
        new Unknown(
            refused.reason(), "only part of " + call + " was saved: " + refused.getMessage());
    var _ = unknown.retryingAfter(refused.retryAfter());
    return unknown;
  }
}
