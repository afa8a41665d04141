package meridian.service;

import blackboard.client.MirrorView;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import meridian.index.LongSearchException;
import meridian.index.RoadIndex;

/**
 * Threads for the lookups that turn out to take milliseconds. On an HTTP thread one of those would
 * hold up all that thread's connections, while other threads stood idle.
 */
final class Searchers implements AutoCloseable {
  private static final int WAITING_PER_THREAD = 4;

  /** Reads the index, which is that of the given run. It may be called more than once. */
  interface Lookup<T> {
    T answer(RoadIndex index, long run);
  }

  private final ThreadPoolExecutor threads;
  private final Admission admission;

  /** When all are busy the caller searches after all, so that its {@link Crowding} sees that. */
  Searchers(int count, Admission admission) {
    this.admission = admission;
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(count * WAITING_PER_THREAD),
            Thread.ofPlatform().daemon().name("search").factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());
  }

  /** Begins on the calling thread, and starts again on one of these if the search is long. */
  <T> CompletableFuture<T> run(MirrorView view, Lookup<T> lookup) {
    return view.compute(v -> lookup.answer(RoadIndex.brief(admitted(v)), v.version()))
        .exceptionallyCompose(failure ->
            failure instanceof LongSearchException
                    || failure.getCause() instanceof LongSearchException
                ? runAside(view, lookup)
                : CompletableFuture.failedFuture(failure));
  }

  /** Begins on one of these. */
  <T> CompletableFuture<T> runAside(MirrorView view, Lookup<T> lookup) {
    return CompletableFuture.completedFuture(view)
        .thenComposeAsync(same -> inFull(same, lookup), threads);
  }

  private <T> CompletableFuture<T> inFull(MirrorView view, Lookup<T> lookup) {
    return view.compute(v -> lookup.answer(RoadIndex.of(admitted(v)), v.version()));
  }

  private MirrorView admitted(MirrorView view) {
    if (view.mayWait()) {
      admission.requireRoomForRows();
    }
    return view;
  }

  long count() {
    return threads.getCompletedTaskCount();
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
