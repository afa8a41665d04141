package meridian.index.load;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.rules.IdPage;
import meridian.rules.IncidentReport;
import meridian.rules.NextBlocks;
import meridian.rules.WayPage;

/** Writes tuples from many threads, in batches, and holds the threads back if the cluster lags. */
public final class Upload {
  private static final int BATCH_TUPLES = 256;
  private static final int BATCHES_IN_FLIGHT = 96;

  /** A page of ids or ways is as large as this many of a cell's tuples. */
  private static final int PAGE_WEIGHT = 8;

  private static final int INCIDENT_ENDS_PER_WEIGHT = 256;

  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Not the common pool, whose threads may all be building cells and waiting for room. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final Function<List<Record>, CompletableFuture<Saved>> writer;
  private final int batchesInFlight;
  private final Semaphore room;

  /** Completes only with the first write that fails. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  public Upload(Function<List<Record>, CompletableFuture<Saved>> writer) {
    this(writer, BATCHES_IN_FLIGHT);
  }

  public Upload(Function<List<Record>, CompletableFuture<Saved>> writer, int batchesInFlight) {
    this.writer = writer;
    this.batchesInFlight = batchesInFlight;
    room = new Semaphore(batchesInFlight);
  }

  /** Returns once all that a maker has handed out is saved. Makers share the room in flight. */
  public <T> T all(Function<Consumer<Record>, T> maker) {
    var lot = new Lot();
    T made = maker.apply(lot::add);
    lot.finish();
    return made;
  }

  public void all(List<? extends Record> tuples) {
    all(tuples.stream());
  }

  public void all(Stream<? extends Record> tuples) {
    var lot = new Lot();
    tuples.forEach(lot::add);
    lot.finish();
  }

  /** Saves tuples as one batch, and returns the first run that has them all, or 0 for none. */
  public long whole(List<Record> tuples) {
    if (tuples.isEmpty()) {
      return 0;
    }
    long run = send(tuples).join();
    throwIfFailed();
    return run;
  }

  /** Returns once no batch is on its way, and sends no more. */
  public void stop() {
    failure.completeExceptionally(new IllegalStateException("the upload has stopped"));
    room.acquireUninterruptibly(batchesInFlight);
    room.release(batchesInFlight);
  }

  private static int weightOf(Record tuple) {
    return switch (tuple) {
      case IdPage _, WayPage _ -> PAGE_WEIGHT;
      case IncidentReport.Restated incident ->
          1 + incident.ends().length / INCIDENT_ENDS_PER_WEIGHT;
      case NextBlocks next -> weightOf(next.blocks());
      default -> 1;
    };
  }

  private final class Lot {
    private final Queue<CompletableFuture<?>> sent = new ConcurrentLinkedQueue<>();
    private List<Record> batch = new ArrayList<>();
    private int weight;

    void add(Record tuple) {
      List<Record> full;
      synchronized (this) {
        batch.add(tuple);
        weight += weightOf(tuple);
        full = weight < BATCH_TUPLES ? List.of() : takeBatch();
      }
      sent(full);
    }

    void finish() {
      sent(takeBatch());
      sent.forEach(CompletableFuture::join);
      throwIfFailed();
    }

    private void sent(List<Record> tuples) {
      if (!tuples.isEmpty()) {
        sent.add(send(tuples));
      }
    }

    private synchronized List<Record> takeBatch() {
      List<Record> taken = batch;
      batch = new ArrayList<>();
      weight = 0;
      return taken;
    }
  }

  /** The result never fails, and holds on to no tuple. */
  private CompletableFuture<Long> send(List<Record> tuples) {
    throwIfFailed();
    CompletableFuture<Saved> saved;
    room.acquireUninterruptibly();
    try {
      saved = write(tuples, System.nanoTime());
    } catch (RuntimeException e) {
      saved = CompletableFuture.failedFuture(e);
    }
    return saved.handle((runs, error) -> {
      if (error != null) {
        failure.completeExceptionally(error);
      }
      room.release();
      return error == null ? runs.version() : 0;
    });
  }

  /**
   * Batches of large cells can fill the client's own queue, and a refused write changed nothing.
   */
  private CompletableFuture<Saved> write(List<Record> tuples, long firstTriedNanos) {
    throwIfFailed();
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
