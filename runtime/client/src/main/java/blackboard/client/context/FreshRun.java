package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.transport.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The wait of an operator's call in a space with runs. Its changes are made as a run is admitted,
 * ahead of that run's writes, so it first lets the writes that were confirmed before it take
 * effect.
 */
public final class FreshRun {
  private final CallContext space;

  /** All parts of the call wait for the same one. */
  private @Nullable CompletableFuture<?> run;

  public FreshRun(CallContext space) {
    this.space = space;
  }

  /** Completes on the loop thread, unless there is nothing to wait for. */
  public synchronized CompletableFuture<?> await() {
    if (!space.types().schema.inRuns()) return completedFuture(true);
    if (run == null) {
      run =
          Futures.withoutGoal(
              space.open.client.onLoop(() -> space.open.reads.fresh(space.timeoutMillis)));
    }
    return run;
  }
}
