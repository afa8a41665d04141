package blackboard.client.transport;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Network;
import blackboard.wire.control.ClusterMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a name from leading to a space that has been dropped. Nodes that are cut off go on giving
 * out their last map, so a name counts only once the control group, or else most nodes, have been
 * asked since. Calls to a space that was opened without that wait for it. On the loop thread.
 */
public final class NameConfirmations {
  private static final long RETRY_MILLIS = 100;

  private final Network network;
  private final MapCache directory;
  private final Supplier<CompletableFuture<?>> askControl;

  /** The spaces in doubt, each with the number of the attempt that failed to confirm it. */
  private final Map<Integer, Long> doubted = new HashMap<>();

  private @Nullable CompletableFuture<ClusterMap> latest;
  private long attempts;
  private String trouble = "";

  /**
   * Makes one that doubts nothing.
   *
   * @param askControl has the directory learn the control group's map, or soon fails
   */
  public NameConfirmations(
      Network network, MapCache directory, Supplier<CompletableFuture<?>> askControl) {
    this.network = network;
    this.directory = directory;
    this.askControl = askControl;
  }

  /** The best map to look a name up in. If that is unconfirmed, so is the space of that name. */
  public CompletableFuture<ClusterMap> mapFor(String name) {
    long attempt = attempts + 1;
    return confirm()
        .exceptionally(_ -> {
          ClusterMap map = directory.known().orElseThrow();
          map.space(name).ifPresent(space -> doubted.merge(space.spec().id(), attempt, Math::max));
          return map;
        });
  }

  boolean doubts(int space) {
    return !doubted.isEmpty() && doubted.containsKey(space);
  }

  /** Completes once the space is no longer in doubt, or is refused at the deadline. */
  CompletableFuture<Boolean> await(int space, long deadlineNanos) {
    var result = new CompletableFuture<Boolean>();
    await(space, deadlineNanos, result);
    return result;
  }

  private void await(int space, long deadlineNanos, CompletableFuture<Boolean> result) {
    if (!doubts(space)) {
      result.complete(true);
    } else if (network.nanos() - deadlineNanos >= 0) {
      result.completeExceptionally(
          new Refused(
              Reason.UNAVAILABLE,
              "most nodes do not answer, so the space may have been dropped; " + trouble));
    } else {
      if (latest == null || latest.isDone()) latest = confirm();
      network.schedule(RETRY_MILLIS, () -> await(space, deadlineNanos, result));
    }
  }

  public CompletableFuture<ClusterMap> confirm() {
    long attempt = ++attempts;
    return askControl
        .get()
        .thenApply(_ -> true)
        .exceptionallyCompose(failure -> {
          trouble = String.valueOf(Futures.cause(failure).getMessage());
          return directory.askMost();
        })
        .thenApply(confirmed -> {
          if (!confirmed) throw new Refused(Reason.UNAVAILABLE, trouble);
          doubted.values().removeIf(since -> since < attempt);
          return directory.known().orElseThrow();
        });
  }
}
