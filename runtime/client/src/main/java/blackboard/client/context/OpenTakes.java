package blackboard.client.context;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.transport.Futures;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A client's takes and leases that may still have a tuple on its way, or one to give back. */
@SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
public final class OpenTakes {
  /** The result of a take whose holder has yet to decide what goes back. */
  public interface Undecided {
    /** The client is being closed. */
    void hurry();
  }

  /** Each caller's future, and the one that ends once nothing is left to do for it. */
  private final IdentityHashMap<CompletableFuture<?>, CompletableFuture<?>> open =
      new IdentityHashMap<>();

  private boolean stopped;

  /** Starts a take, whose failure becomes its caller's. */
  public void start(CompletableFuture<?> caller, Supplier<CompletableFuture<Boolean>> take) {
    var ended = new CompletableFuture<Boolean>();
    Futures.then(ended, caller, _ -> {});
    var _ = ended.whenComplete((_, _) -> remove(caller));
    if (add(caller, ended)) {
      Futures.pipe(Futures.guarded(take), ended);
    } else {
      ended.completeExceptionally(new Refused(Reason.UNAVAILABLE, "the client is closed"));
    }
  }

  /**
   * Refuses new takes, withdraws the open ones, and hurries the holders of handovers. Completes
   * once all have ended.
   */
  public CompletableFuture<Boolean> stop() {
    List<CompletableFuture<?>> callers;
    List<CompletableFuture<?>> ends;
    synchronized (this) {
      stopped = true;
      callers = List.copyOf(open.keySet());
      ends = List.copyOf(open.values());
    }
    var closed = new Unknown(Reason.UNAVAILABLE, "the client was closed during the call");
    for (CompletableFuture<?> caller : callers) {
      caller.completeExceptionally(closed);
      if (!caller.isCompletedExceptionally() && caller.join() instanceof Undecided held) {
        held.hurry();
      }
    }
    return Futures.ended(ends);
  }

  /**
   * Completes once the partitions know what became of the takes that have ended for their callers.
   */
  public synchronized CompletableFuture<Boolean> settled() {
    return Futures.ended(
        open.entrySet().stream()
            .filter(it -> it.getKey().isDone())
            .<CompletableFuture<?>>map(Map.Entry::getValue)
            .toList());
  }

  /** Completes once a take has nothing left to give back. */
  public synchronized CompletableFuture<Boolean> after(CompletableFuture<?> caller) {
    return Futures.ended(Stream.ofNullable(open.get(caller)).toList());
  }

  private synchronized boolean add(CompletableFuture<?> caller, CompletableFuture<?> ended) {
    if (!stopped) open.put(caller, ended);
    return !stopped;
  }

  private synchronized void remove(CompletableFuture<?> caller) {
    open.remove(caller);
  }
}
