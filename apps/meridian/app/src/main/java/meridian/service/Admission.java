package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Decides whether a request may start. Those that wait for the cluster pile up while it is cut, and
 * all end at once when it heals. They have a bound of their own and are refused first, so that
 * lookups with {@code stale=ok} go on through both.
 */
final class Admission {
  /** A request's futures and parameters, and its connection, even once the caller has hung up. */
  private static final int WAITING_BYTES = 4 << 10;

  /** A body becomes rows, tuples and their encoding, and a URL its path and its parameters. */
  private static final int INPUT_COPIES = 4;

  private static final int SMALL_INPUT_BYTES = 32 << 10;

  /** A request that waits for rows has a thread too. */
  private static final int FETCHING_BYTES = 8 << 10;

  /** A half-done search holds the rows of its cells, which the cache may have let go. */
  private static final int SEARCH_BYTES = 32 << 10;

  private final HttpError crowded =
      HttpError.busy(
          "this service has more requests than it can answer; retry soon, or run another");

  /** A future would wrap the error anew for each refusal, with a stack trace. */
  private final CompletionException crowdedInLine = new CompletionException(crowded);

  private final Account memory;
  private final Staleness usual;
  private final Charge forCluster;
  private final Charge forRows;
  private final AtomicInteger waiting = new AtomicInteger();
  private final ThreadLocal<Crowding> crowding =
      ThreadLocal.withInitial(() -> new Crowding(System::nanoTime));
  private final ThreadLocal<LookupLine> lines =
      ThreadLocal.withInitial(() -> new LookupLine(System::nanoTime));

  Admission(Account memory) {
    this(memory, Staleness.NO);
  }

  Admission(Account memory, Staleness usual) {
    this.usual = usual;
    this.memory = memory;
    forCluster = memory.open(Use.REPLIES);
    forRows = memory.open(Use.REPLIES);
  }

  int waitingCount() {
    return waiting.get();
  }

  /** For a lookup that finds that it must wait. One that need not is never refused for those. */
  void requireRoomForRows() {
    requireRoom(forRows);
  }

  /** Runs a search that may wait for rows, whether or not it has waited for its run first. */
  <T> T searching(Supplier<T> search) {
    requireRoomForRows();
    forRows.add(SEARCH_BYTES);
    try {
      return search.get();
    } finally {
      forRows.add(-SEARCH_BYTES);
    }
  }

  /**
   * Runs a write that says what its rows take once it has read them. Short rows, and rows that name
   * ways, take far more than their body was charged.
   */
  <T> CompletableFuture<T> weighing(
      HttpCall call, Function<LongConsumer, CompletableFuture<T>> write) {
    var charged = new AtomicLong();
    LongConsumer weigh =
        bytes -> {
          long excess = Math.max(0, bytes - (long) INPUT_COPIES * call.body().length);
          forCluster.add(excess - charged.getAndSet(excess));
        };
    return CompletableFuture.completedFuture(weigh)
        .thenCompose(write)
        .whenComplete((_, _) -> weigh.accept(0));
  }

  private void requireRoom(Charge charge) {
    if (charge.bytes() > memory.readersLimitBytes() / 2) {
      throw HttpError.busy("too many requests are waiting for the cluster; retry soon");
    }
  }

  /**
   * What a request's text is charged while it waits. A long job may need half of all the room, so
   * large requests that took as much would keep their own turns from coming.
   */
  private long inputBytes(HttpCall call) {
    long bytes = (long) INPUT_COPIES * (call.body().length + call.rawTarget().length());
    if (bytes <= SMALL_INPUT_BYTES) return bytes;
    long room = memory.readersRoomBytes();
    long charged = Math.min(bytes, room / 4);
    if (forCluster.bytes() + forRows.bytes() + charged > room / 16 * 7) {
      throw HttpError.busy("too many large requests are waiting; retry soon");
    }
    return charged;
  }

  /** Starts a lookup, in its turn among its thread's. */
  <T> CompletableFuture<T> admit(HttpCall call, Supplier<CompletableFuture<T>> lookup) {
    return inTurn(call, () -> start(call, lookup));
  }

  /** Lookups that have waited for one run take turns again, since they all go on at once. */
  <T> CompletableFuture<T> inTurn(HttpCall call, Supplier<CompletableFuture<T>> work) {
    LookupLine line = lines.get();
    if (!call.isOnItsThread() || line.hasTurn(call.executor())) return work.get();
    var turn = new CompletableFuture<Boolean>();
    line.join(new Turn(call, turn, crowdedInLine), call.afterNextRound());
    return turn.thenCompose(_ -> work.get());
  }

  private record Turn(HttpCall call, CompletableFuture<Boolean> come, Throwable refusal)
      implements LookupLine.Waiter {
    @Override
    public boolean hasLeft() {
      return call.isGivenUp();
    }

    @Override
    public void start() {
      come.complete(true);
    }

    @Override
    public void refuse() {
      come.completeExceptionally(refusal);
    }
  }

  /** Starts a change, which waits for no lookup. */
  <T> CompletableFuture<T> admitChange(HttpCall call, Supplier<CompletableFuture<T>> change) {
    if (crowding.get().isTooMany(call.executor())) throw crowded;
    return start(call, change);
  }

  private <T> CompletableFuture<T> start(HttpCall call, Supplier<CompletableFuture<T>> request) {
    boolean atOnce = usual.askedBy(call) == Staleness.OK && call.query("min_run").isEmpty();
    Charge charge = atOnce ? forRows : forCluster;
    long inputBytes = inputBytes(call);
    if (!atOnce) requireRoom(charge);
    CompletableFuture<T> result = request.get();
    if (!result.isDone()) {
      long bytes = (atOnce ? FETCHING_BYTES : WAITING_BYTES) + inputBytes;
      charge.add(bytes);
      waiting.incrementAndGet();
      var _ =
          result.whenComplete((_, _) -> {
            charge.add(-bytes);
            waiting.decrementAndGet();
          });
    }
    return result;
  }
}
