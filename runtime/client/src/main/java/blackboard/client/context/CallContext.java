package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.reads.Reads;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.GivenUp;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ProgramCopy;
import blackboard.client.typing.Types;
import blackboard.client.writes.Writes;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** What one caller's calls to a space share: its program, its timeout, its key and its room. */
public final class CallContext {
  /** The most tuples on one page, or in one take. */
  public static final int MAX_PAGE = 100_000;

  private static final long MAX_MILLIS = Duration.ofDays(3650).toMillis();

  public final OpenSpace open;
  public final Typing typing;
  public final long timeoutMillis;
  public final Optional<String> idempotencyKey;
  public final ReplyRoom room;

  /** Runs as each change sets out, and stops it by throwing. */
  public final Runnable beforeChange;

  public final BooleanSupplier isGivenUp;
  public final Reads reads;

  /** A partition that is past it refuses a write's records, unless it has them already. */
  public final int lastRevision;

  public CallContext(OpenSpace open, ProgramCopy program) {
    this(
        open,
        new Typing(open, program),
        open.client.settings.timeoutMillis(),
        Optional.empty(),
        ReplyRoom.UNBOUNDED,
        () -> {},
        () -> false,
        open.reads,
        Request.Write.UNFENCED);
  }

  private CallContext(
      OpenSpace open,
      Typing typing,
      long timeoutMillis,
      Optional<String> idempotencyKey,
      ReplyRoom room,
      Runnable beforeChange,
      BooleanSupplier isGivenUp,
      Reads reads,
      int lastRevision) {
    this.lastRevision = lastRevision;
    this.reads = reads;
    this.open = open;
    this.typing = typing;
    this.timeoutMillis = timeoutMillis;
    this.idempotencyKey = idempotencyKey;
    this.room = room;
    this.beforeChange = beforeChange;
    this.isGivenUp = isGivenUp;
  }

  public CallContext once(String key) {
    return new CallContext(
        open,
        typing,
        timeoutMillis,
        Optional.of(key),
        room,
        beforeChange,
        isGivenUp,
        reads,
        lastRevision);
  }

  public CallContext within(Duration timeout) {
    return new CallContext(
        open,
        typing,
        Math.max(1, millis(timeout)),
        idempotencyKey,
        room,
        beforeChange,
        isGivenUp,
        reads,
        lastRevision);
  }

  public CallContext charging(ReplyRoom replyRoom) {
    return new CallContext(
        open,
        typing,
        timeoutMillis,
        idempotencyKey,
        replyRoom,
        beforeChange,
        isGivenUp,
        reads,
        lastRevision);
  }

  public CallContext checking(Runnable check) {
    return new CallContext(
        open, typing, timeoutMillis, idempotencyKey, room, check, isGivenUp, reads, lastRevision);
  }

  public CallContext until(BooleanSupplier hasGivenUp) {
    return new CallContext(
        open,
        typing,
        timeoutMillis,
        idempotencyKey,
        room,
        beforeChange,
        () -> hasGivenUp.getAsBoolean() || isGivenUp.getAsBoolean(),
        reads,
        lastRevision);
  }

  public CallContext keeping(String goal) {
    return reading(open.reads.keeping(Tokens.readGoal(goal, open.partitions)));
  }

  public boolean hasGoal() {
    return !reads.equals(open.reads);
  }

  public CallContext withoutGoal() {
    return reading(open.reads);
  }

  private CallContext reading(Reads other) {
    return new CallContext(
        open,
        typing,
        timeoutMillis,
        idempotencyKey,
        room,
        beforeChange,
        isGivenUp,
        other,
        lastRevision);
  }

  public CallContext upTo(int revision) {
    return new CallContext(
        open,
        typing,
        timeoutMillis,
        idempotencyKey,
        room,
        beforeChange,
        isGivenUp,
        reads,
        revision);
  }

  public Types types() {
    return typing.types();
  }

  /** Makes the copies of a change for as long as its caller waits. */
  public Function<RequestId, Request.Change> whileWanted(
      Function<RequestId, Request.Change> change) {
    return id -> {
      if (isGivenUp.getAsBoolean()) throw new GivenUp();
      return change.apply(id);
    };
  }

  /** Starts a change on the network's thread. */
  public <T> CompletableFuture<T> settingOut(Supplier<CompletableFuture<T>> change) {
    long endMillis = open.partitions.millis() + Math.max(timeoutMillis, Timings.CALL_MILLIS);
    return open.client.onLoop(() -> {
      beforeChange.run();
      if (open.partitions.millis() > endMillis) throw Writes.heldUp();
      return change.get();
    });
  }

  /** The deployed program, past a revision. A caller's own copy stays what it is. */
  public CompletableFuture<Types> deployedAfter(int revision) {
    return typing.atLeast(revision + 1).thenCompose(it -> open.downloaded.at(it.spec));
  }

  /** The last revision for what one has made of a text. A caller's own program is left alone. */
  public int lastFor(int revision) {
    return typing.program().equals(open.downloaded) ? revision : Request.Write.UNFENCED;
  }

  /**
   * An older constructor may have changed what a text said, so if partitions refuse what it made,
   * their program reads the text.
   *
   * @param again gets the space with what is left of the call's time
   */
  public <T> CompletableFuture<T> readAgainIfPassed(
      int lastRevision,
      CompletableFuture<T> change,
      Function<CallContext, CompletableFuture<T>> again) {
    long endMillis = open.partitions.millis() + timeoutMillis;
    return change.exceptionallyCompose(failure ->
        Futures.isRefusal(failure, Reason.INVALID) && open.partitions.hasPassed(lastRevision)
            ? typing
                .atLeast(open.partitions.enteredRevision())
                .thenComposeAsync(
                    _ -> {
                      long leftMillis = endMillis - open.partitions.millis();
                      if (leftMillis <= 0) throw Writes.heldUp();
                      return again.apply(within(Duration.ofMillis(leftMillis)));
                    },
                    open.client.background)
            : failedFuture(failure));
  }

  public static void requireCount(int most) {
    if (most < 1 || most > MAX_PAGE) {
      throw new Refused(
          Reason.INVALID, "ask for 1 to " + MAX_PAGE + " tuples at a time, not " + most);
    }
  }

  /** Only partitions add this to a clock, so it may be millions of years. */
  public static long leaseMillis(Duration lease) {
    return Math.clamp(TimeUnit.MILLISECONDS.convert(lease), 0, Timings.MAX_LEASE_MILLIS);
  }

  /** Clamped so that sums of times cannot overflow, even in nanoseconds. */
  public static long millis(Duration duration) {
    return duration.compareTo(Duration.ofMillis(MAX_MILLIS)) > 0
        ? MAX_MILLIS
        : Math.max(0, duration.toMillis());
  }
}
