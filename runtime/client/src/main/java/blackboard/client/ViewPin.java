package blackboard.client;

import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Keeps one view's version at the replicas while it has readers, who all share the one pin. */
final class ViewPin {
  /** A partition that takes longer is passed over, since the reader may not need it. */
  private static final long PATIENCE_MILLIS = 1000;

  private final AsyncSpace space;
  private final long version;
  private CompletableFuture<Boolean> placed = CompletableFuture.completedFuture(true);
  private long holder;
  private int readers;

  ViewPin(AsyncSpace space, long version) {
    this.space = space;
    this.version = version;
  }

  <T> T during(Supplier<T> read) {
    try {
      Futures.await(enter().copy());
      return read.get();
    } finally {
      leave();
    }
  }

  private synchronized CompletableFuture<Boolean> enter() {
    if (readers++ == 0) {
      // A holder of its own, or the last pin's release could overtake this one and undo it.
      holder = ThreadLocalRandom.current().nextLong();
      placed = pin(holder, space.timeoutMillis);
    }
    return placed;
  }

  private synchronized void leave() {
    if (--readers == 0) {
      var _ = pin(holder, 0);
    }
  }

  private CompletableFuture<Boolean> pin(long as, long millis) {
    OpenSpace open = space.open;
    return Futures.ended(
        List.of(
            open.client.onLoop(() ->
                open.reads.pin(version, as, 0, open.partitions.count, millis, PATIENCE_MILLIS))));
  }
}
