package blackboard.client;

import blackboard.wire.space.Reply;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.TraceEvent;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class AsyncSpace {
  private AsyncSpace() {}

  public SpaceSpec spec() {
    throw new UnsupportedOperationException();
  }

  /**
   * The same space, whose next change applies once however often any client repeats it under this
   * key.
   */
  public AsyncSpace once(String idempotencyKey) {
    throw new UnsupportedOperationException();
  }

  /** The same space with another limit on how long a call is retried. */
  public AsyncSpace within(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Saved> write(Record... tuples) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Saved> write(List<? extends Record> tuples) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Optional<T>> read(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Optional<T>> read(Match<T> match, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<List<T>> readAll(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Page<T>> page(
      Match<T> match, int most, Optional<String> cursor) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Optional<T>> take(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Optional<T>> take(Match<T> match, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> CompletableFuture<Optional<Leased<T>>> lease(
      Match<T> match, Duration lease, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> complete(String lease, List<? extends Record> outputs) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> renew(String lease, Duration more) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Long> count(Match<?> match) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Reply.Progress> await(Duration wait) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Reply.Version> freshVersion() {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Reply.Version> latestVersion(long least, Duration wait) {
    throw new UnsupportedOperationException();
  }

  /** By partition. */
  public CompletableFuture<List<Reply.Stats>> stats() {
    throw new UnsupportedOperationException();
  }

  /** By partition, from a fresh snapshot. */
  public CompletableFuture<List<List<TraceEvent>>> trace() {
    throw new UnsupportedOperationException();
  }
}
