package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Requests that wait for memory in which to build their replies, first come first served. */
final class WaitingLine {
  /** Memory is given back all over the process, so the line looks for it rather than being told. */
  private static final long LOOK_MILLIS = 5;

  private record Waiter(
      Charge charge, long bytes, HttpCall.Caller caller, CompletableFuture<Void> turn) {}

  private final Account memory;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  WaitingLine(Account memory) {
    this.memory = memory;
  }

  /** Completes, on the caller's thread, once the bytes are charged. */
  synchronized CompletableFuture<Void> enter(
      Charge charge, long bytes, HttpCall.Caller caller, Duration patience) {
    var waiter = new Waiter(charge, bytes, caller, new CompletableFuture<>());
    if (waiters.isEmpty()) {
      if (tryCharge(waiter)) return CompletableFuture.completedFuture(null);
      lookLater();
    }
    waiters.add(waiter);
    Runnable giveUp = () -> leave(waiter);
    var timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, patience.toMillis(), MILLISECONDS);
    var _ = timer.thenRunAsync(giveUp, caller.thread());
    // Or it would keep the request, and with it the reply, long after that has been sent.
    var _ = waiter.turn.whenComplete((_, _) -> timer.cancel(false));
    var _ = caller.abandoned().thenRun(giveUp);
    return waiter.turn;
  }

  synchronized int length() {
    return waiters.size();
  }

  /** A request that wants more than half of all the room gets half. */
  private boolean tryCharge(Waiter waiter) {
    long bytes = Math.min(waiter.bytes, memory.readersRoomBytes() / 2);
    return bytes <= memory.freeBytes() && waiter.charge.tryAdd(bytes);
  }

  private void lookLater() {
    CompletableFuture.delayedExecutor(LOOK_MILLIS, MILLISECONDS, Runnable::run).execute(this::look);
  }

  private synchronized void look() {
    while (!waiters.isEmpty() && tryCharge(waiters.element())) {
      Waiter next = waiters.remove();
      next.caller.thread().execute(() -> next.turn.complete(null));
    }
    if (!waiters.isEmpty()) lookLater();
  }

  private void leave(Waiter waiter) {
    synchronized (this) {
      if (waiter.turn.isDone() || !waiters.remove(waiter)) return;
    }
    waiter.turn.completeExceptionally(
        HttpError.busy("large replies have taken all the memory that is for them; retry soon"));
  }
}
