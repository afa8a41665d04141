package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.ClientContext;
import blackboard.client.idempotency.TupleSource;
import blackboard.client.takes.CompletionSource;
import blackboard.client.transport.Futures;
import blackboard.program.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The verbs of one space. Any thread may use it. Each call waits for its result, through elections
 * and moves, and otherwise throws {@link Refused} (nothing changed) or {@link
 * BlackboardException.Unknown} (it may have).
 *
 * <p>Every read sees one consistent state that includes every write acknowledged before it began.
 */
public final class Space {

  private final AsyncSpace async;
  private final Executor queries;

  Space(AsyncSpace async, Executor queries) {
    this.async = async;
    this.queries = queries;
  }

  /** The same space, with verbs that return futures. */
  public AsyncSpace async() {
    return async;
  }

  /** Its name, partition count and revision. */
  public SpaceInfo spec() {
    return async.spec();
  }

  /**
   * The same space for one write, removal, take or lease under an idempotency key. Repeated with
   * the same key within ten minutes, by any client, the call applies once in all and returns its
   * first result. Calls under keys are not ordered with other calls that are under way at the same
   * time.
   */
  public Space once(String idempotencyKey) {
    return new Space(async.once(idempotencyKey), queries);
  }

  /** The same space with another limit on how long a call is retried. */
  public Space within(Duration timeout) {
    return new Space(async.within(timeout), queries);
  }

  /**
   * For the repeat of a read or an {@link #await} whose time ran out. It waits only for what that
   * call waited for, so it may lack the writes that were acknowledged since that began.
   *
   * @param goal from {@link Progress#goal} or {@link Refused#goal}
   */
  public Space keeping(String goal) {
    return new Space(async.keeping(goal), queries);
  }

  public Saved write(Record... tuples) {
    return write(Arrays.asList(tuples));
  }

  /**
   * Adds tuples to bags and stores rows in tables, and returns once all are durable. The tuples at
   * one key apply in order. The write as a whole is not atomic.
   */
  public Saved write(List<? extends Record> tuples) {
    return whenThereIsRoom(() -> async.write(tuples));
  }

  /** As {@link AsyncSpace#writeFrom}. */
  @Internal
  public Saved writeFrom(Supplier<List<Record>> records, TupleSource text) {
    return whenThereIsRoom(() -> async.writeFrom(records, text));
  }

  /** Goes on with a text that {@link #writeFrom} has begun. The records are saved as they are. */
  @Internal
  public Saved writeMoreFrom(List<Record> records, TupleSource text) {
    return whenThereIsRoom(() -> async.writeMoreFrom(records, text));
  }

  private Saved whenThereIsRoom(Supplier<CompletableFuture<Saved>> write) {
    ClientContext client = async.open.client;
    long deadlineNanos = System.nanoTime() + async.timeoutMillis * 1_000_000;
    while (true) {
      try {
        return client.awaitChange(write.get());
      } catch (Refused e) {
        if (e.reason() != Reason.BUSY || System.nanoTime() - deadlineNanos >= 0) throw e;
        LockSupport.parkNanos(
            Math.min(e.retryAfter().toNanos(), deadlineNanos - System.nanoTime()));
      }
      while (client.pendingBytes.get() > client.settings.pendingBytes() / 2
          && System.nanoTime() - deadlineNanos < 0) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  /** Removes the row at a key of a table, if it is there. Returns the first version without it. */
  public long remove(Match<?> key) {
    return remove(key, 0);
  }

  /** Removes one of the rows at a key of a table. */
  public long remove(Match<?> key, long row) {
    return async.open.client.awaitChange(async.remove(key, row));
  }

  /** One match, which stays where it is. */
  public <T extends Record> Optional<T> read(Match<T> match) {
    return Futures.await(async.read(match));
  }

  /** One match, waiting for it if there is none yet. */
  public <T extends Record> Optional<T> read(Match<T> match, Duration wait) {
    return Futures.await(async.read(match, wait));
  }

  /** All matches. */
  public <T extends Record> List<T> readAll(Match<T> match) {
    return Futures.await(async.readAll(match));
  }

  /** All matches, fetched a page ahead of the stream's reader, who may pause for up to a minute. */
  public <T extends Record> Stream<T> scan(Match<T> match) {
    return new Scan<T>(
            async.page(match, Scan.PAGE, Optional.empty()),
            (most, cursor) -> async.page(match, most, cursor))
        .stream();
  }

  /**
   * The matches in one part of the partitions, counted from 0, so that several threads or clients
   * can share a large scan. Each part has a snapshot of its own. The match must not fix the key.
   */
  public <T extends Record> Stream<T> scan(Match<T> match, int part, int parts) {
    long all = spec().partitions();
    int first = (int) (all * Objects.checkIndex(part, parts) / parts);
    int end = (int) (all * (part + 1) / parts);
    return first == end ? Stream.empty() : scan(match.within(new Match.Span(first, end)));
  }

  /**
   * Up to {@code most} matches: the first, or those after a cursor that any client got within the
   * last minute.
   */
  public <T extends Record> Page<T> page(Match<T> match, int most, Optional<String> cursor) {
    return Futures.await(async.page(match, most, cursor));
  }

  public long count(Match<?> match) {
    return Futures.await(async.count(match));
  }

  /** Consumes one match. */
  public <T extends Record> Optional<T> take(Match<T> match) {
    return Futures.await(async.take(match));
  }

  /** Consumes one match, waiting for it if there is none yet. */
  public <T extends Record> Optional<T> take(Match<T> match, Duration wait) {
    return Futures.await(async.take(match, wait));
  }

  /** Consumes up to {@code most} matches, all from one partition, waiting for the first. */
  public <T extends Record> List<T> take(Match<T> match, int most, Duration wait) {
    return Futures.await(async.take(match, most, wait));
  }

  /** Sets one match in a bag aside. It returns to the bag unless the lease is completed in time. */
  public <T extends Record> Optional<Leased<T>> lease(
      Match<T> match, Duration lease, Duration wait) {
    return Futures.await(async.lease(match, lease, wait));
  }

  /** Leases up to {@code most} matches, all from one partition, waiting for the first. */
  public <T extends Record> List<Leased<T>> lease(
      Match<T> match, int most, Duration lease, Duration wait) {
    return Futures.await(async.lease(match, most, lease, wait));
  }

  /**
   * Completes many leases, each all or nothing by itself, and returns those that had run out or
   * were settled. The same call is safe to repeat, and gives the same result.
   */
  public List<String> complete(List<Completion> completions) {
    return awaitHeld(async.complete(completions));
  }

  /**
   * Consumes a leased tuple and emits some bag tuples, all or nothing. It is safe to repeat, and is
   * refused as {@code EXPIRED} if the lease has run out.
   */
  public void complete(String lease, List<? extends Record> outputs) {
    awaitHeld(async.complete(lease, outputs));
  }

  /** As {@link AsyncSpace#completeFrom}. */
  @Internal
  public List<String> completeFrom(CompletionSource text) {
    return awaitHeld(async.completeFrom(text));
  }

  /** As {@link AsyncSpace#completeOneFrom}. */
  @Internal
  public void completeOneFrom(CompletionSource text) {
    awaitHeld(async.completeOneFrom(text));
  }

  /** Makes a lease run out this long from now. Zero returns the tuple at once. */
  public void renew(String lease, Duration more) {
    awaitHeld(async.renew(lease, more));
  }

  /** Renews many leases, and returns those that had run out or were settled. */
  public List<String> renew(List<String> leases, Duration more) {
    return awaitHeld(async.renew(leases, more));
  }

  private <T> T awaitHeld(CompletableFuture<T> change) {
    return async.open.client.awaitHeldChange(change);
  }

  /** Starts to record each match that arrives from now on, and returns the first cursor. */
  public String watch(Match<?> match) {
    return Futures.await(async.watch(match));
  }

  /** The events after a cursor, waiting for one if there is none yet. */
  public <T extends Record> Events<T> poll(String cursor, Class<T> type, Duration wait) {
    return Futures.await(async.poll(cursor, type, wait));
  }

  /** Ends a watch, given any of its cursors. */
  public void unwatch(String cursor) {
    Futures.await(async.unwatch(cursor));
  }

  /** Waits until no task can fire, or says what the space still waits for. */
  public Progress await(Duration wait) {
    return Futures.await(async.await(wait));
  }

  /** A readable version that includes every write acknowledged so far. */
  public Version freshVersion() {
    return Version.of(Futures.await(async.freshVersion()));
  }

  /**
   * The newest readable version, once it is at least {@code least} or the wait is over. A
   * free-running space makes one only for {@link #freshVersion} or a read.
   */
  public Version latestVersion(long least, Duration wait) {
    return Version.of(Futures.await(async.latestVersion(least, wait)));
  }

  /** Runs one of the program's queries in this process, on a fresh snapshot. */
  public <R> R query(Record question, Class<R> answer) {
    return Futures.await(async.query(question, answer, queries));
  }

  @Internal
  public <R> R queryFrom(Function<Schema, Record> text, Class<R> answer) {
    return Futures.await(async.queryFrom(text, answer, queries));
  }

  /** Why some matches have not fired. */
  public <T extends Record> List<Explanation<T>> explain(Match<T> match, int most) {
    return Futures.await(async.explain(match, most));
  }

  public Parked parked(int most) {
    return Futures.await(async.parked(most));
  }

  /** Tries a parked task again, and returns whether it was still parked. */
  public boolean retry(String task) {
    return awaitHeld(async.unpark(Optional.of(task), false)) > 0;
  }

  /** Tries every parked task again, and returns how many there were. */
  public long retryAll() {
    return awaitHeld(async.unpark(Optional.empty(), false));
  }

  /** Removes a parked task's trigger, and returns whether it was still parked. */
  public boolean discard(String task) {
    return awaitHeld(async.unpark(Optional.of(task), true)) > 0;
  }

  /** The same even if its bag is declared {@code neverDiscard}, for a tool that mends the state. */
  public boolean discardAnyway(String task) {
    return awaitHeld(async.discardAnyway(task)) > 0;
  }

  public long discardAll() {
    return awaitHeld(async.unpark(Optional.empty(), true));
  }

  /** Lists the taken tuples whose delivery was never confirmed. */
  public InDoubt inDoubt(int most) {
    return Futures.await(async.inDoubt(most));
  }

  /** Puts a tuple back that its taker never got, and returns whether it was still in doubt. */
  public boolean returnInDoubt(String id) {
    return awaitHeld(async.resolveInDoubt(Optional.of(id), false)).count() > 0;
  }

  /** Forgets a tuple that its taker did get, and returns whether it was still in doubt. */
  public boolean discardInDoubt(String id) {
    return awaitHeld(async.resolveInDoubt(Optional.of(id), true)).count() > 0;
  }

  /** Each partition's figures. */
  public List<Stats> stats() {
    return Futures.await(async.stats());
  }

  /** Each partition's committed steps, if the space is traced. */
  public List<List<Step>> trace() {
    return Futures.await(async.trace());
  }

  /**
   * Starts to mirror some tables in at most about so much heap, and returns once there is a view.
   */
  public Mirror mirror(long maxBytes, List<Class<? extends Record>> tables) {
    return Mirror.start(async, maxBytes, tables);
  }
}
