package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Computations that would hold up the other connections of an HTTP thread. One that lacks a row
 * goes on beside the others on a virtual thread, so it is memory that bounds how many run.
 */
final class LongJobs implements AutoCloseable {
  /** The largest is a million vertices of a reach set, while their arrays are being copied. */
  static final long JOB_BYTES = 40 << 20;

  static final Duration PATIENCE = Duration.ofSeconds(15);

  private final ExecutorService threads;

  LongJobs(String name, int count) {
    threads =
        Executors.newFixedThreadPool(count, Thread.ofPlatform().daemon().name(name).factory());
  }

  <T> CompletableFuture<T> run(HttpCall call, MirrorView view, Function<MirrorView, T> body) {
    return view.hold(
        call.reserve(JOB_BYTES, PATIENCE)
            .thenComposeAsync(_ -> view.compute(body), threads)
            .whenComplete((_, _) -> call.charge().close()));
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
