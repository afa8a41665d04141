package meridian.index.release;

import blackboard.client.Saved;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Rests after each batch of an upload, so that the served map's writes seldom queue behind one. A
 * busy cluster saves a batch more slowly, and so gets longer rests (journal/a-paced-upload.md).
 */
record RestingWriter(
    Function<List<Record>, CompletableFuture<Saved>> writer,
    LongSupplier nanoClock,
    Function<Duration, CompletableFuture<?>> timer) {
  private static final int RESTS_PER_BATCH = 3;

  /** A batch that has waited for an election says nothing of the load. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(500).toNanos();

  /** Completes once the tuples are saved and the rest is over. */
  CompletableFuture<Saved> write(List<Record> tuples) {
    CompletableFuture<Saved> saving = writer.apply(tuples);
    long sentNanos = nanoClock.getAsLong();
    return saving.thenCompose(saved -> {
      long restNanos = RESTS_PER_BATCH * (nanoClock.getAsLong() - sentNanos);
      return timer
          .apply(Duration.ofNanos(Math.min(LONGEST_REST_NANOS, restNanos)))
          .thenApply(_ -> saved);
    });
  }
}
