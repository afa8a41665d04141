package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call under an idempotency key. Its session comes from the key and from what the call asks, so
 * any client that repeats it sends the same request ids and gets the first replies. On the loop
 * thread.
 */
public final class Replay {
  /** A proposal after this one only renews the latest. */
  private static final long NO_STEP = -1;

  private final Partitions partitions;
  private final String key;
  private final KeyUse first;
  private final Runnable renewKey;

  /** A partition tells a repeat from a new use of the key by when the call was made. */
  private long begunMillis;

  /** After this, all trace of another attempt may have been swept. */
  private long endMillis;

  /** Where a take's steps are logged. */
  private final int home;

  private byte @Nullable [] lastProposed;

  Replay(
      Partitions partitions,
      String key,
      KeyUse first,
      int home,
      long begunMillis,
      Runnable renewKey) {
    this.renewKey = renewKey;
    this.partitions = partitions;
    this.key = key;
    this.first = first;
    this.home = home;
    this.begunMillis = begunMillis;
    endMillis = begunMillis + Timings.RETRY_CHANGE_MILLIS;
  }

  /** The use of the key that the call goes on with. */
  KeyUse first() {
    return first;
  }

  /** Whether a restore into another count of partitions has come since the key's first use. */
  public boolean hasMoved() {
    return first.hasMoved();
  }

  /** What the call has left of its time. */
  long left(long timeoutMillis) {
    return Math.max(1, begunMillis + timeoutMillis - partitions.millis());
  }

  /** Proposes a take's next step, and gives the latest. */
  public CompletableFuture<Reply.Step> advance(long after, byte[] step, long timeoutMillis) {
    long proposedMillis = partitions.millis();
    if (proposedMillis >= endMillis)
      return failedFuture(tooLate("the call was held up for minutes"));
    lastProposed = step;
    var proposal = new Request.Advance(first.session(), after, step);
    return partitions
        .ask(
            home,
            proposal,
            Reply.Step.class,
            0,
            Math.min(timeoutMillis, endMillis - proposedMillis))
        .thenApply(latest -> {
          // Whatever another attempt does comes after this one's own step, and so is still known.
          if (Arrays.equals(latest.value(), step) && proposedMillis > begunMillis) {
            begunMillis = proposedMillis;
            endMillis = proposedMillis + Timings.IDEMPOTENCY_MILLIS + Timings.RETRY_CHANGE_MILLIS;
          }
          return latest;
        });
  }

  /** A take may wait for longer than its key and its latest step are kept. */
  public void keepAliveDuring(CompletableFuture<?> take) {
    // The timer cannot be cancelled, and this object leads to the caller and so to its tuples.
    var waiting = new AtomicReference<@Nullable Replay>(this);
    var _ = take.whenComplete((_, _) -> waiting.set(null));
    keepAliveLater(partitions, waiting);
  }

  private static void keepAliveLater(
      Partitions partitions, AtomicReference<@Nullable Replay> waiting) {
    partitions.network.schedule(
        Timings.CALL_MILLIS,
        () -> {
          Replay replay = waiting.get();
          if (replay == null || partitions.millis() >= replay.endMillis) return;
          replay.keepAlive();
          keepAliveLater(partitions, waiting);
        });
  }

  private void keepAlive() {
    renewKey.run();
    if (lastProposed != null) {
      var _ = advance(NO_STEP, lastProposed, Timings.CALL_MILLIS);
    }
  }

  public <R extends Reply> CompletableFuture<R> change(
      long sequence,
      int partition,
      Function<RequestId, Request.Change> change,
      Class<R> reply,
      long timeoutMillis) {
    return partitions
        .changeAs(first.session(), sequence, partition, change, reply, begunMillis, timeoutMillis)
        .exceptionallyCompose(failure ->
            failedFuture(
                Futures.isRefusal(failure, Reason.EXPIRED)
                    ? tooLate(String.valueOf(Futures.cause(failure).getMessage()))
                    : failure));
  }

  /** For a key that a restore has moved: the version that saved a request before, if any did. */
  CompletableFuture<Optional<Long>> savedBeforeMove(
      int formerPartition, long sequence, long timeoutMillis) {
    return FirstUses.ifKnown(
        change(
                MovedKeys.sequenceOf(formerPartition, sequence),
                home,
                id -> new Request.Remember(id, new byte[0]),
                Reply.Saved.class,
                timeoutMillis)
            .thenApply(Reply.Saved::version));
  }

  private Unknown tooLate(String why) {
    return new Unknown(Reason.UNAVAILABLE, "under the idempotency key '" + key + "', " + why);
  }
}
