package blackboard.client.transport;

import blackboard.wire.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A client's changes that have not ended. On the loop thread. */
final class OpenChanges {
  /** One of them. */
  interface Change {
    /** Sends another copy if the latest is about to end at a leader that is only slow. */
    void renewIfDue();

    long bytes();

    /** Tells whether those of its copies so far that a leader may hold are answered or over. */
    BooleanSupplier heldCopiesEnded();
  }

  /** One timer serves all, since a timer for each would outlive nearly every change. */
  private static final long TICK_MILLIS = 50;

  private final Network network;
  private final Set<Change> open = new LinkedHashSet<>();
  private long overMillis = Long.MIN_VALUE;
  private CompletableFuture<Boolean> none = new CompletableFuture<>();
  private long bytes;
  private boolean isTicking;

  OpenChanges(Network network) {
    this.network = network;
  }

  void add(Change change, CompletableFuture<?> result) {
    open.add(change);
    var _ = result.whenComplete((_, _) -> remove(change));
  }

  private void remove(Change change) {
    open.remove(change);
    bytes -= change.bytes();
    if (open.isEmpty() && none.getNumberOfDependents() > 0) {
      CompletableFuture<Boolean> awaited = none;
      none = new CompletableFuture<>();
      awaited.complete(true);
    }
  }

  /** Gives the size of all their brief copies. */
  long addBytes(long more) {
    bytes += more;
    return bytes;
  }

  private void tickLater() {
    if (isTicking) return;
    isTicking = true;
    network.schedule(
        TICK_MILLIS,
        () -> {
          isTicking = false;
          List.copyOf(open).forEach(Change::renewIfDue);
          if (millisInDoubt() > 0) tickLater();
        });
  }

  void noteBriefCopy(long copyOverMillis) {
    overMillis = Math.max(overMillis, copyOverMillis);
    tickLater();
  }

  /**
   * Completes once each brief copy that has been sent so far is answered or has ended. It does not
   * tell one change from another, so in a busy client that takes as long as the latest copy lasts.
   */
  CompletableFuture<Boolean> copiesEnded() {
    long millis = millisInDoubt();
    if (millis == 0) return CompletableFuture.completedFuture(true);
    CompletableFuture<Boolean> ended = none.copy();
    network.schedule(millis, () -> ended.complete(true));
    return ended;
  }

  /** The same for the copies that a leader may hold as well. */
  CompletableFuture<Boolean> heldCopiesEnded() {
    var ended = new CompletableFuture<Boolean>();
    completeOnceAll(open.stream().map(Change::heldCopiesEnded).toList(), ended);
    return copiesEnded().thenCompose(_ -> ended);
  }

  private void completeOnceAll(List<BooleanSupplier> awaited, CompletableFuture<Boolean> ended) {
    List<BooleanSupplier> left = awaited.stream().filter(it -> !it.getAsBoolean()).toList();
    if (left.isEmpty()) {
      ended.complete(true);
    } else {
      network.schedule(TICK_MILLIS, () -> completeOnceAll(left, ended));
    }
  }

  private long millisInDoubt() {
    long nowMillis = Math.floorDiv(network.nanos(), 1_000_000);
    return open.isEmpty() || overMillis <= nowMillis ? 0 : overMillis - nowMillis;
  }
}
