package blackboard.check;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.check.History.Result;
import blackboard.check.History.Span;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.program.TupleType;
import blackboard.wire.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A workload's way to a space. Each call goes through any one of several clients, with a patience
 * drawn at random, and is written down in the {@link History}.
 */
public final class Session {
  public static final List<Duration> PATIENCE =
      List.of(Duration.ofMillis(150), Duration.ofSeconds(1), Duration.ofSeconds(5));
  private static final Duration UNTIL_KNOWN = Duration.ofMinutes(9);
  private static final long RETRY_MILLIS = 50;

  public final RandomGenerator random;
  public final History history = new History();
  public final Verdict verdict = new Verdict();

  private final List<AsyncSpace> clients;
  private final Network loop;
  private final LongSupplier clock;
  private final Set<Feature> reached = EnumSet.noneOf(Feature.class);
  private final List<CompletableFuture<Boolean>> resting = new ArrayList<>();
  private boolean hurried;
  private boolean keysOnly;
  private boolean leasing;
  private long keyCount;
  private long acknowledgedVersion;
  private String lastSetback = "none";

  /** All the clients must share the loop. The clock must also time any outage. */
  public Session(
      List<AsyncSpace> clients, Network loop, LongSupplier clock, RandomGenerator random) {
    this.clients = clients;
    this.loop = loop;
    this.clock = clock;
    this.random = random;
  }

  /** The latest reason that a call was given up or had to be made again. */
  public String lastSetback() {
    return lastSetback;
  }

  /** The highest version that any write has been told it is part of. */
  public long acknowledgedVersion() {
    return acknowledgedVersion;
  }

  private Saved noteVersion(Saved saved) {
    acknowledgedVersion = Math.max(acknowledgedVersion, saved.version());
    return saved;
  }

  public CompletableFuture<Boolean> sleep(long millis) {
    var woken = new CompletableFuture<Boolean>();
    loop.schedule(millis, () -> woken.complete(true));
    return woken;
  }

  /** As {@link #sleep}, but only until the trial is told to stop. */
  public CompletableFuture<Boolean> rest(long millis) {
    CompletableFuture<Boolean> woken = sleep(hurried ? 0 : millis);
    resting.removeIf(CompletableFuture::isDone);
    resting.add(woken);
    return woken;
  }

  void hurry() {
    hurried = true;
    List.copyOf(resting).forEach(woken -> loop.execute(() -> woken.complete(true)));
  }

  public boolean isHurried() {
    return hurried;
  }

  /** For a trial in which a run may outlast the patience of any one call. */
  public void changeOnlyUnderKeys() {
    keysOnly = true;
  }

  /** Notes that a feature has taken effect, and returns true. */
  public boolean reach(Feature feature) {
    reached.add(feature);
    return true;
  }

  public Set<Feature> reached() {
    return EnumSet.copyOf(reached);
  }

  /** Whether a lease has been asked for, so that a tuple which is set aside may not be parked. */
  public boolean hasLeased() {
    return leasing;
  }

  /** Any client, for calls that the history need not know of. */
  public AsyncSpace any() {
    return clients
        .get(random.nextInt(clients.size()))
        .within(PATIENCE.get(random.nextInt(PATIENCE.size())));
  }

  /** Writes, and half of the time accepts a refusal or an unknown result. */
  public CompletableFuture<?> write(List<? extends Record> tuples) {
    if (random.nextBoolean()) {
      return save(tuples);
    }
    long began = clock.getAsLong();
    return any()
        .write(tuples)
        .thenApply(this::noteVersion)
        .whenComplete((_, failure) -> {
          Result ifFailed = cause(failure) instanceof Refused ? Result.REFUSED : Result.UNKNOWN;
          noteWrite(began, tuples, failure == null ? Result.SAVED : ifFailed);
        });
  }

  /** Writes, and goes on until the tuples are saved. */
  public CompletableFuture<Saved> save(List<? extends Record> tuples) {
    long began = clock.getAsLong();
    return once(space -> space.write(tuples))
        .thenApply(this::noteVersion)
        .whenComplete((_, failure) ->
            noteWrite(began, tuples, failure == null ? Result.SAVED : Result.UNKNOWN));
  }

  /** Removes the table's row in which this tuple would lie. */
  public CompletableFuture<?> removeRowOf(Record tuple) {
    long began = clock.getAsLong();
    TupleType type = any().type(tuple.getClass().getSimpleName());
    Match<?> key = Match.of(tuple.getClass()).at(type.rawKeyOf(tuple));
    return change(space -> space.remove(key, type.rowOf(tuple)))
        .thenRun(() -> {
          reach(Feature.REMOVE);
          history.removals.add(new History.Write(since(began), tuple, Result.SAVED));
        });
  }

  /** Reads every match from one state. The scope must say what the match says. */
  public <T extends Record> CompletableFuture<List<T>> read(
      Match<T> match, Predicate<Record> scope) {
    long began = clock.getAsLong();
    return any()
        .readAll(match)
        .thenApply(seen -> {
          history.reads.add(new History.Read(since(began), scope, List.copyOf(seen)));
          return seen;
        });
  }

  public <T extends Record> CompletableFuture<List<T>> readAll(Class<T> type) {
    return read(Match.of(type), type::isInstance);
  }

  /** Waits a while for the end; if it is reported, looks at once at the tuples of one type. */
  public CompletableFuture<?> awaitThenRead(Class<? extends Record> type, Predicate<Record> scope) {
    long began = clock.getAsLong();
    return any()
        .await(Duration.ofMillis(random.nextLong(1000)))
        .thenCompose(progress -> {
          Span span = since(began);
          return progress.finished()
              ? read(Match.of(type), scope)
                  .thenApply(
                      seen -> history.finishes.add(new History.Finish(span, List.copyOf(seen))))
              : completedFuture(false);
        });
  }

  public <T extends Record> CompletableFuture<Optional<T>> take(
      Match<T> match, Predicate<Record> scope, Duration wait) {
    long began = clock.getAsLong();
    return change(space -> space.take(match, wait)).thenApply(it -> noteTake(began, scope, it));
  }

  /** Cancels a take after a while, unless it has ended. The history then knows no tuple of it. */
  public <T extends Record> CompletableFuture<?> takeOrCancel(
      Match<T> match, Predicate<Record> scope, long millis) {
    long began = clock.getAsLong();
    AsyncSpace space = any();
    CompletableFuture<Optional<T>> take = space.take(match);
    var _ = take.thenAccept(it -> noteTake(began, _ -> false, it));
    return sleep(millis)
        .thenCompose(_ -> {
          take.cancel(false);
          if (take.isCompletedExceptionally()) {
            history.givenUp.add(new History.GivenUp(since(began), scope));
          }
          return space.after(take);
        });
  }

  /** Takes under a key that the caller may use again. */
  public <T extends Record> CompletableFuture<Optional<T>> takeUnder(
      String key, Match<T> match, Duration wait) {
    long began = clock.getAsLong();
    return insist(space -> space.once(key).take(match, wait))
        .thenApply(it -> noteTake(began, _ -> false, it));
  }

  private <T extends Record> Optional<T> noteTake(
      long began, Predicate<Record> scope, Optional<T> taken) {
    if (taken.isPresent()) {
      reach(Feature.TAKE);
      history.takes.add(new History.Take(since(began), taken.get()));
    } else {
      history.misses.add(new History.Miss(since(began), scope));
    }
    return taken;
  }

  public <T extends Record> CompletableFuture<Optional<Leased<T>>> lease(
      Match<T> match, Duration length, Duration wait) {
    long began = clock.getAsLong();
    leasing = true;
    return change(space -> space.lease(match, length, wait))
        .thenApply(leased -> {
          leased.ifPresent(it -> history.leases.add(new History.Lease(since(began), it.tuple())));
          return leased;
        });
  }

  public <T extends Record> CompletableFuture<List<Leased<T>>> lease(
      Match<T> match, int most, Duration length) {
    long began = clock.getAsLong();
    leasing = true;
    return change(space -> space.lease(match, most, length, Duration.ZERO))
        .thenApply(leased -> {
          leased.forEach(it -> history.leases.add(new History.Lease(since(began), it.tuple())));
          return leased;
        });
  }

  /** For a workload that leases by other means. */
  public void noteLeasing() {
    leasing = true;
  }

  /** Completes a lease, and tells whether it was in time. */
  public CompletableFuture<Boolean> complete(Leased<?> leased, List<? extends Record> outputs) {
    long began = clock.getAsLong();
    history.completions.add((Record) leased.tuple());
    return change(space -> completeWhenRoom(space, leased, outputs))
        .thenApply(inTime -> {
          if (inTime) {
            reach(Feature.LEASE);
            history.takes.add(new History.Take(since(began), (Record) leased.tuple()));
          }
          noteWrite(began, outputs, inTime ? Result.SAVED : Result.REFUSED);
          return inTime;
        });
  }

  /**
   * A full partition ends even a patient call, and as unknown if an earlier attempt went
   * unanswered. A completion is safe to repeat.
   */
  private CompletableFuture<Boolean> completeWhenRoom(
      AsyncSpace space, Leased<?> leased, List<? extends Record> outputs) {
    return space
        .complete(leased.lease(), outputs)
        .thenApply(_ -> true)
        .exceptionallyCompose(failure -> {
          if (reason(failure).equals(Optional.of(Reason.FULL)) && isSetback(failure)) {
            return sleep(RETRY_MILLIS).thenCompose(_ -> completeWhenRoom(space, leased, outputs));
          }
          return reason(failure).equals(Optional.of(Reason.EXPIRED))
              ? completedFuture(false)
              : failedFuture(failure);
        });
  }

  /** Makes a change whose result must be known: in one patient call, or again under one key. */
  private <T> CompletableFuture<T> change(Function<AsyncSpace, CompletableFuture<T>> call) {
    if (keysOnly || random.nextBoolean()) {
      return once(call);
    }
    return call.apply(any().within(UNTIL_KNOWN))
        .exceptionallyCompose(failure ->
            cause(failure) instanceof Refused && isSetback(failure)
                ? sleep(RETRY_MILLIS).thenCompose(_ -> change(call))
                : failedFuture(new IllegalStateException("a patient call failed", failure)));
  }

  private <T> CompletableFuture<T> once(Function<AsyncSpace, CompletableFuture<T>> call) {
    String key = "change " + keyCount++;
    return insist(space -> call.apply(space.once(key)));
  }

  /** Repeats a call until faults no longer stop it. */
  public <T> CompletableFuture<T> insist(Function<AsyncSpace, CompletableFuture<T>> call) {
    return call.apply(any())
        .exceptionallyCompose(failure ->
            isSetback(failure)
                ? sleep(RETRY_MILLIS).thenCompose(_ -> insist(call))
                : failedFuture(failure));
  }

  boolean isSetback(Throwable failure) {
    lastSetback = String.valueOf(cause(failure).getMessage());
    return isPassing(failure);
  }

  /** Whether a call failed in a way that faults or load explain. */
  public static boolean isPassing(Throwable failure) {
    return reason(failure)
        .map(reason ->
            switch (reason) {
              case BUSY, FULL, UNAVAILABLE, EXPIRED -> true;
              case INVALID, NOT_FOUND, TOO_LARGE, FORBIDDEN -> false;
            })
        .orElse(false);
  }

  void noteSetback(String reason) {
    lastSetback = reason;
  }

  public static Optional<Reason> reason(Throwable failure) {
    if (!(cause(failure) instanceof BlackboardException known)) {
      return Optional.empty();
    }
    return switch (known) {
      case Refused refused -> Optional.of(refused.reason());
      case Unknown unknown -> Optional.of(unknown.reason());
    };
  }

  private static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private void noteWrite(long began, List<? extends Record> tuples, Result result) {
    Span span = since(began);
    tuples.forEach(tuple -> history.writes.add(new History.Write(span, tuple, result)));
  }

  private Span since(long began) {
    return new Span(began, clock.getAsLong());
  }
}
