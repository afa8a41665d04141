package blackboard.client.transport;

import blackboard.wire.Network;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a caller that is leaving when its writes can no longer apply. It does not tell one change
 * from another, so in a busy client that takes as long as the latest copy lasts. On the loop
 * thread.
 */
final class OpenChanges {
  private final Network network;
  private int count;
  private long overMillis = Long.MIN_VALUE;
  private CompletableFuture<Boolean> none = new CompletableFuture<>();

  OpenChanges(Network network) {
    this.network = network;
  }

  void add(CompletableFuture<?> change) {
    count++;
    var _ =
        change.whenComplete((_, _) -> {
          if (--count == 0 && none.getNumberOfDependents() > 0) {
            CompletableFuture<Boolean> awaited = none;
            none = new CompletableFuture<>();
            awaited.complete(true);
          }
        });
  }

  void noteBriefCopy(long copyOverMillis) {
    overMillis = Math.max(overMillis, copyOverMillis);
  }

  /** Completes once each brief copy that has been sent so far is answered or has ended. */
  CompletableFuture<Boolean> copiesEnded() {
    long nowMillis = Math.floorDiv(network.nanos(), 1_000_000);
    if (count == 0 || overMillis <= nowMillis) return CompletableFuture.completedFuture(true);
    CompletableFuture<Boolean> ended = none.copy();
    network.schedule(overMillis - nowMillis, () -> ended.complete(true));
    return ended;
  }
}
