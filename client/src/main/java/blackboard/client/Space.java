package blackboard.client;

import blackboard.wire.space.Reply;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.TraceEvent;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Space {
  private Space() {}

  public SpaceSpec spec() {
    throw new UnsupportedOperationException();
  }

  /**
   * The same space, whose next change applies once however often any client repeats it under this
   * key.
   */
  public Space once(String idempotencyKey) {
    throw new UnsupportedOperationException();
  }

  /** The same space with another limit on how long a call is retried. */
  public Space within(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  public Saved write(Record... tuples) {
    throw new UnsupportedOperationException();
  }

  public Saved write(List<? extends Record> tuples) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Optional<T> read(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Optional<T> read(Match<T> match, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> List<T> readAll(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Page<T> page(Match<T> match, int most, Optional<String> cursor) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Optional<T> take(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Optional<T> take(Match<T> match, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Optional<Leased<T>> lease(
      Match<T> match, Duration lease, Duration wait) {
    throw new UnsupportedOperationException();
  }

  public void complete(String lease, List<? extends Record> outputs) {
    throw new UnsupportedOperationException();
  }

  public void renew(String lease, Duration more) {
    throw new UnsupportedOperationException();
  }

  public long count(Match<?> match) {
    throw new UnsupportedOperationException();
  }

  public Reply.Progress await(Duration wait) {
    throw new UnsupportedOperationException();
  }

  public Reply.Version freshVersion() {
    throw new UnsupportedOperationException();
  }

  public Reply.Version latestVersion(long least, Duration wait) {
    throw new UnsupportedOperationException();
  }

  /** By partition. */
  public List<Reply.Stats> stats() {
    throw new UnsupportedOperationException();
  }

  /** By partition, from a fresh snapshot. */
  public List<List<TraceEvent>> trace() {
    throw new UnsupportedOperationException();
  }

  public AsyncSpace async() {
    throw new UnsupportedOperationException();
  }

  public <T extends Record> Stream<T> scan(Match<T> match) {
    throw new UnsupportedOperationException();
  }

  public <R> R query(Record question, Class<R> answer) {
    throw new UnsupportedOperationException();
  }

  /** Starts a mirror of some tables, and returns once it has a view. */
  public Mirror mirror(long maxBytes, List<Class<? extends Record>> tables) {
    throw new UnsupportedOperationException();
  }
}
