package meridian.index.build;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a load's jobs side by side, as many as the heap has room for, and stops at a failure. */
final class LoadJobs {
  /** The rest is for tuples on their way to the cluster, and for the collector. */
  private static final double HEAP_SHARE = 0.55;

  private final int mebibytes = (int) (HEAP_SHARE * (Runtime.getRuntime().maxMemory() >> 20));
  private final Semaphore room = new Semaphore(mebibytes, true);

  /** More jobs than cores would only take memory. */
  private final int leastMebibytes = mebibytes / Runtime.getRuntime().availableProcessors();

  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Waits for room. The job must not ask for more, or wait for one that does. */
  <T> T withRoom(long bytes, Supplier<T> job) {
    int wanted = Math.clamp(bytes >> 20, leastMebibytes, mebibytes);
    room.acquireUninterruptibly(wanted);
    try {
      stopIfFailed();
      return job.get();
    } finally {
      room.release(wanted);
    }
  }

  /** Each job gets a thread. All have ended when this returns or throws. */
  <A, B> List<B> each(List<A> items, Function<A, B> job) {
    List<CompletableFuture<B>> jobs =
        items.stream()
            .map(item ->
                CompletableFuture.supplyAsync(() -> job.apply(item), Thread::startVirtualThread)
                    .whenComplete((_, error) -> noteFailure(error)))
            .toList();
    CompletableFuture.allOf(jobs.toArray(CompletableFuture[]::new)).exceptionally(_ -> null).join();
    stopIfFailed();
    return jobs.stream().map(CompletableFuture::join).toList();
  }

  private void noteFailure(@Nullable Throwable error) {
    if (error != null) {
      failure.compareAndSet(null, error instanceof CompletionException ? error.getCause() : error);
    }
  }

  void stopIfFailed() {
    switch (failure.get()) {
      case null -> {}
      case RuntimeException known -> throw known;
      case Error error -> throw error;
      case Throwable other -> throw new CompletionException(other);
    }
  }
}
