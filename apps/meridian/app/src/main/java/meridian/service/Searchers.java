package meridian.service;

import blackboard.client.MirrorView;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import meridian.index.RoadIndex;
import meridian.index.region.RunMissed;
import meridian.index.search.LongSearchException;
import org.jspecify.annotations.Nullable;

/**
 * Threads for the lookups that turn out to take milliseconds. On an HTTP thread one of those would
 * hold up all that thread's connections, while other threads stood idle.
 */
final class Searchers implements AutoCloseable {
  private static final int WAITING_PER_THREAD = 4;
  private static final int MOST_RESTARTS = 3;
  private static final int RESTART_SECONDS = 3;

  /** Reads the index, which is that of the given run. It may be called more than once. */
  interface Lookup<T> {
    T answer(RoadIndex index, long run);
  }

  private final ThreadPoolExecutor threads;
  private final Admission admission;
  private volatile LongFunction<CompletableFuture<MirrorView>> laterRun =
      _ -> new CompletableFuture<>();

  /** When all are busy the caller searches after all, so that its {@link LookupLine} sees that. */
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

  /** Says where a lookup that meets a {@link RunMissed} gets a later run. */
  void beginAgainAt(LongFunction<CompletableFuture<MirrorView>> atLeast) {
    laterRun = atLeast;
  }

  /**
   * Begins on the calling thread, and starts again on one of these if the search is long. A search
   * that has had to wait has a thread of its own, and stays there: starting again would repeat its
   * questions to other regions.
   */
  <T> CompletableFuture<T> run(MirrorView view, Lookup<T> lookup) {
    return view.compute(v ->
            admitted(
                v,
                () ->
                    lookup.answer(
                        v.mayWait() ? RoadIndex.restartable(v) : RoadIndex.brief(v), v.version())))
        .exceptionallyCompose(failure ->
            cause(failure) instanceof LongSearchException
                ? runAside(view, lookup)
                : again(failure, view, lookup, MOST_RESTARTS));
  }

  /** Begins on one of these. */
  <T> CompletableFuture<T> runAside(MirrorView view, Lookup<T> lookup) {
    return aside(view, lookup, MOST_RESTARTS);
  }

  /** With no restarts left it keeps to its run, and fetches what other regions no longer have. */
  private <T> CompletableFuture<T> aside(MirrorView view, Lookup<T> lookup, int restarts) {
    Function<MirrorView, RoadIndex> index = restarts > 0 ? RoadIndex::restartable : RoadIndex::of;
    return view.hold(
            CompletableFuture.completedFuture(view)
                .thenComposeAsync(
                    _ ->
                        view.compute(
                            v -> admitted(v, () -> lookup.answer(index.apply(v), v.version()))),
                    threads))
        .exceptionallyCompose(failure -> again(failure, view, lookup, restarts));
  }

  private <T> CompletableFuture<T> again(
      Throwable failure, MirrorView view, Lookup<T> lookup, int restarts) {
    if (!(cause(failure) instanceof RunMissed missed) || restarts == 0) {
      return CompletableFuture.failedFuture(failure);
    }
    // The run is agreed on the network's thread, which must not be the caller that searches.
    return laterRun
        .apply(missed.next)
        .thenApply(Optional::of)
        .orTimeout(RESTART_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty())
        .thenComposeAsync(
            later ->
                later.isPresent()
                    ? aside(later.get().within(view.patience()), lookup, restarts - 1)
                    : aside(view, lookup, 0),
            Thread::startVirtualThread);
  }

  private static @Nullable Throwable cause(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  private <T> T admitted(MirrorView view, Supplier<T> search) {
    return view.mayWait() ? admission.searching(search) : search.get();
  }

  long count() {
    return threads.getCompletedTaskCount();
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
