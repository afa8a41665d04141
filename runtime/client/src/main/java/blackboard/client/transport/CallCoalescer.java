package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.wire.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Lets calls leave together while very many are open, so that those for one node share a packet.
 * Changes under idempotency keys cannot share a request, and with many nodes each would else travel
 * alone. On the loop thread.
 */
final class CallCoalescer {
  /** With fewer open nothing waits, and the wait never holds a client below 64,000 a second. */
  private static final int OPEN_PER_MILLI = 64;

  private static final int LONGEST_MILLIS = 10;

  private final Network network;
  private final IntSupplier nodeCount;
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private int open;

  CallCoalescer(Network network, IntSupplier nodeCount) {
    this.network = network;
    this.nodeCount = nodeCount;
  }

  <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> call) {
    open++;
    return departure().thenCompose(_ -> call.get()).whenComplete((_, _) -> open--);
  }

  private CompletableFuture<Boolean> departure() {
    if (waiting.isEmpty()) {
      if (open < OPEN_PER_MILLI) return completedFuture(true);
      // The fewer the nodes, the sooner each has enough calls for a packet.
      int longestMillis = Math.clamp(nodeCount.getAsInt() * 2L / 3, 1, LONGEST_MILLIS);
      network.schedule(Math.min(longestMillis, open / OPEN_PER_MILLI), this::leave);
    }
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  private void leave() {
    List<CompletableFuture<Boolean>> leaving = waiting;
    waiting = new ArrayList<>();
    leaving.forEach(each -> each.complete(true));
  }
}
