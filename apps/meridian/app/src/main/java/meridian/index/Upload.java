package meridian.index;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Writes tuples from many threads, in batches, and holds the threads back if the cluster lags. */
final class Upload {
  private static final int BATCH_TUPLES = 256;
  private static final int BATCHES_IN_FLIGHT = 96;

  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Not the common pool, whose threads may all be building cells and waiting for room. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final Function<List<Record>, CompletableFuture<Saved>> writer;
  private final Semaphore room;
  private final int batchesInFlight;

  /** Completes only with the first write that fails. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private List<Record> batch = new ArrayList<>();

  Upload(Function<List<Record>, CompletableFuture<Saved>> writer) {
    this(writer, BATCHES_IN_FLIGHT);
  }

  Upload(Function<List<Record>, CompletableFuture<Saved>> writer, int batchesInFlight) {
    this.writer = writer;
    this.batchesInFlight = batchesInFlight;
    room = new Semaphore(batchesInFlight);
  }

  void add(Record tuple) {
    List<Record> full;
    synchronized (this) {
      batch.add(tuple);
      full = batch.size() < BATCH_TUPLES ? List.of() : takeBatch();
    }
    send(full);
  }

  /** Returns once every tuple is saved. */
  void finish() {
    send(takeBatch());
    room.acquireUninterruptibly(batchesInFlight);
    throwIfFailed();
  }

  private synchronized List<Record> takeBatch() {
    List<Record> taken = batch;
    batch = new ArrayList<>();
    return taken;
  }

  private void send(List<Record> tuples) {
    if (tuples.isEmpty()) {
      return;
    }
    throwIfFailed();
    CompletableFuture<?> saved;
    room.acquireUninterruptibly();
    try {
      saved = write(tuples, System.nanoTime());
    } catch (RuntimeException e) {
      saved = CompletableFuture.failedFuture(e);
    }
    var _ =
        saved.whenComplete((_, error) -> {
          if (error != null) {
            failure.completeExceptionally(error);
          }
          room.release();
        });
  }

  /**
   * Batches of large cells can fill the client's own queue, and a refused write changed nothing.
   */
  private CompletableFuture<Saved> write(List<Record> tuples, long firstTriedNanos) {
    return writer
        .apply(tuples)
        .exceptionallyCompose(error -> {
          Throwable cause = error instanceof CompletionException ? error.getCause() : error;
          boolean busy = cause instanceof Refused refused && refused.reason() == Reason.BUSY;
          if (!busy || System.nanoTime() - firstTriedNanos > PATIENCE_NANOS) {
            return CompletableFuture.failedFuture(error);
          }
          return CompletableFuture.completedFuture(tuples)
              .thenComposeAsync(again -> write(again, firstTriedNanos), LATER);
        });
  }

  private void throwIfFailed() {
    if (failure.isDone()) {
      Throwable cause = failure.exceptionNow();
      throw cause instanceof RuntimeException known ? known : new CompletionException(cause);
    }
  }
}
