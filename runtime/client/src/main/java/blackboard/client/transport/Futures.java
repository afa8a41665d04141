package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The few ways in which the client joins futures. */
public final class Futures {
  /** This outlasts a failover. */
  private static final long LEAVING_SECONDS = 5;

  private Futures() {}

  /** Goes on with a step's value. If the step or what follows fails, so does {@code result}. */
  public static <T> void then(
      CompletableFuture<T> step, CompletableFuture<?> result, Consumer<T> next) {
    var _ =
        step.thenAccept(next)
            .exceptionally(failure -> {
              result.completeExceptionally(cause(failure));
              return null;
            });
  }

  /** What {@code good} throws goes to {@code bad} too, or a loop of steps would end unnoticed. */
  public static <T> void when(
      CompletableFuture<T> step, Consumer<T> good, Consumer<Throwable> bad) {
    var _ =
        step.thenAccept(good)
            .whenComplete((_, failure) -> {
              if (failure != null) bad.accept(cause(failure));
            });
  }

  /** Goes on in one of two ways. What follows {@code good} never reaches {@code bad}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public // The inner future is unwrapped at once.
  static <T, R> CompletableFuture<R> either(
      CompletableFuture<T> step,
      Function<T, CompletableFuture<R>> good,
      Function<Throwable, CompletableFuture<R>> bad) {
    return step.handle((value, failure) -> failure == null ? good.apply(value) : bad.apply(failure))
        .thenCompose(Function.identity());
  }

  /** Starts a call, and turns what it throws into a failed future. */
  public static <T> CompletableFuture<T> guarded(Supplier<CompletableFuture<T>> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  public static <T> void pipe(CompletableFuture<T> from, CompletableFuture<T> to) {
    then(from, to, to::complete);
  }

  /** Cancels a wait once {@code result} has ended, which passes on that one's cancellation. */
  public static <T> CompletableFuture<T> until(
      CompletableFuture<?> result, CompletableFuture<T> wait) {
    var _ = result.whenComplete((_, _) -> wait.cancel(false));
    return wait;
  }

  /** Starts a change, and tells it when its caller has cancelled the future, or completed it. */
  public static <T> CompletableFuture<T> cancellable(
      Function<BooleanSupplier, CompletableFuture<T>> change) {
    var result = new AtomicReference<@Nullable CompletableFuture<T>>();
    BooleanSupplier hasEnded =
        () -> {
          CompletableFuture<T> known = result.get();
          return known != null && known.isDone();
        };
    CompletableFuture<T> callers = change.apply(hasEnded).copy();
    result.set(callers);
    return callers;
  }

  /** All values in order, or the first failure as soon as there is one. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> steps) {
    var result = new CompletableFuture<List<T>>();
    var left = new AtomicInteger(steps.size());
    if (steps.isEmpty()) result.complete(List.of());
    for (CompletableFuture<T> step : steps) {
      then(
          step,
          result,
          _ -> {
            if (left.decrementAndGet() == 0) {
              result.complete(steps.stream().map(CompletableFuture::join).toList());
            }
          });
    }
    return result;
  }

  /** Completes once every step has ended, however it did. */
  public static CompletableFuture<Boolean> ended(List<? extends CompletableFuture<?>> steps) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null);
  }

  /** For a change that waits for a snapshot. It must see all earlier writes, so it has no goal. */
  public static <T> CompletableFuture<T> withoutGoal(CompletableFuture<T> step) {
    return step.exceptionallyCompose(failure ->
        failedFuture(
            cause(failure) instanceof Refused it && it.goal().isPresent()
                ? it.withoutGoal()
                : failure));
  }

  public static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  public static boolean isRefusal(Throwable failure, Reason reason) {
    return cause(failure) instanceof Refused refused && refused.reason() == reason;
  }

  /**
   * For a caller that is leaving. It waits for up to 5 s, also in a thread that was interrupted.
   */
  public static void joinBriefly(CompletableFuture<Boolean> step) {
    step.exceptionally(_ -> false)
        .completeOnTimeout(false, LEAVING_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Waits, and throws a failure from this thread so that its stack trace shows the caller. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      // A value that came just now is the caller's: nothing else knows of a take's tuples.
      if (!future.cancel(false) && !future.isCompletedExceptionally()) return future.resultNow();
      throw new Unknown(Reason.UNAVAILABLE, "interrupted while waiting for the cluster");
    } catch (ExecutionException e) {
      throw switch (cause(Objects.requireNonNull(e.getCause()))) {
        case BlackboardException known -> known.copy();
        case RuntimeException other -> other;
        case Throwable other -> new IllegalStateException(other);
      };
    }
  }
}
