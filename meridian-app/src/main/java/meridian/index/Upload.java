package meridian.index;

import blackboard.client.AsyncSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/** Writes tuples from many threads, in batches, and holds the threads back if the cluster lags. */
final class Upload {
  private static final int BATCH_TUPLES = 256;
  private static final int BATCHES_IN_FLIGHT = 96;

  private final AsyncSpace space;
  private final Semaphore room = new Semaphore(BATCHES_IN_FLIGHT);

  /** Completes only with the first write that fails. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private List<Record> batch = new ArrayList<>();

  Upload(AsyncSpace space) {
    this.space = space;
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
    room.acquireUninterruptibly(BATCHES_IN_FLIGHT);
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
      saved = space.write(tuples);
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

  private void throwIfFailed() {
    if (failure.isDone()) {
      Throwable cause = failure.exceptionNow();
      throw cause instanceof RuntimeException known ? known : new CompletionException(cause);
    }
  }
}
