package blackboard.backup;

import blackboard.client.transport.Futures;
import blackboard.wire.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats one job, whatever became of it or of any other. On the loop thread. */
final class Duty {
  private final Network network;
  private final long gapMillis;
  private final Supplier<CompletableFuture<Boolean>> job;
  private final Consumer<Throwable> failures;
  private final CompletableFuture<?> end;
  private long runs;
  private boolean isRunning;
  private boolean isWantedAgain;

  Duty(
      Network network,
      long gapMillis,
      Supplier<CompletableFuture<Boolean>> job,
      Consumer<Throwable> failures,
      CompletableFuture<?> end) {
    this.network = network;
    this.gapMillis = gapMillis;
    this.job = job;
    this.failures = failures;
    this.end = end;
  }

  /** Runs it now, or as soon as the run under way has ended. */
  void hurry() {
    isWantedAgain = isRunning;
    if (isRunning || end.isDone()) return;
    isRunning = true;
    long run = ++runs;
    var _ =
        Futures.guarded(job)
            .whenCompleteAsync(
                (_, failure) -> {
                  isRunning = false;
                  if (failure != null) failures.accept(failure);
                  network.schedule(
                      isWantedAgain ? 0 : gapMillis,
                      () -> {
                        if (runs == run) hurry();
                      });
                },
                network);
  }
}
