package blackboard.client.writes;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.transport.Futures;
import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Hands writes and removals to their partitions' lanes in the order of the calls. One that needs a
 * newer program is encoded only once that has loaded, and those behind it wait. On the loop thread.
 */
public final class CallOrder {
  /** Sends a change. */
  public interface Sender<T> {
    CompletableFuture<T> send(long timeoutMillis);
  }

  private final Network network;
  private final ArrayDeque<Waiting<?>> line = new ArrayDeque<>();

  public CallOrder(Network network) {
    this.network = network;
  }

  public <T> CompletableFuture<T> add(CompletableFuture<Sender<T>> encoded, long timeoutMillis) {
    if (line.isEmpty() && encoded.isDone()) {
      return encoded.thenCompose(sender -> sender.send(timeoutMillis));
    }
    var waiting = new Waiting<>(encoded, network.nanos() + timeoutMillis * 1_000_000);
    line.add(waiting);
    var _ = encoded.whenComplete((_, _) -> network.execute(this::advance));
    network.schedule(timeoutMillis, waiting::giveUp);
    return waiting.result;
  }

  private void advance() {
    while (!line.isEmpty() && line.getFirst().isReady()) line.removeFirst().send();
  }

  private final class Waiting<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long deadlineNanos;

    /** Emptied once it has left the line, since its timer keeps this for a while yet. */
    private CompletableFuture<Sender<T>> encoded;

    private boolean over;

    Waiting(CompletableFuture<Sender<T>> encoded, long deadlineNanos) {
      this.encoded = encoded;
      this.deadlineNanos = deadlineNanos;
    }

    boolean isReady() {
      return over || encoded.isDone();
    }

    void send() {
      if (over) return;
      over = true;
      long leftMillis = Math.max(1, (deadlineNanos - network.nanos()) / 1_000_000);
      Futures.pipe(encoded.thenCompose(sender -> sender.send(leftMillis)), result);
      encoded = new CompletableFuture<>();
    }

    void giveUp() {
      if (over) return;
      over = true;
      result.completeExceptionally(
          new Refused(
              Reason.UNAVAILABLE,
              "this call or an earlier one waits for the space's newest program to load"));
      advance();
    }
  }
}
