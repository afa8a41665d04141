package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.CallContext;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Outages;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.Router;
import blackboard.client.typing.CallContent;
import blackboard.client.writes.Writes;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeStep;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where the first use of one idempotency key is kept. On the loop thread.
 *
 * <p>The key's <i>home</i>, which follows from the key alone, decides between calls. In a
 * free-running space a repeat must not need that partition, so before a call changes anything it
 * leaves a copy at its <i>anchor</i>, a partition that it needs anyway. A copy is only made for a
 * call that was let in, so the anchor's word counts above the home's.
 *
 * <p>The anchor is always that of the present program, and it stores no copy for a caller who
 * worked it out before a deploy. So attempts between two deploys meet there, and whoever looks
 * after a deploy sees all copies from before it. journal/a-key-without-its-home.md shows what
 * cannot be known.
 */
final class FirstUses {
  /**
   * What a key was first used for, as far as can be seen.
   *
   * @param homeKnows whether the home has it already
   */
  record Seen(KeyUse first, boolean homeKnows) {
    Seen(KeyUse first) {
      this(first, true);
    }

    /** A use that the home has yet to hear of. */
    Seen instead(KeyUse other) {
      return new Seen(other, false);
    }
  }

  /** The partition that keeps the copy, by the program of a revision. */
  record Anchor(int partition, int revision) {
    /** For a call that no deploy can move, or a use that has been let in. */
    static Anchor always(int partition) {
      return new Anchor(partition, Request.Write.UNFENCED);
    }
  }

  /** The end of an attempt whose anchor a deploy may have moved. It has changed nothing. */
  static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;

    Outdated() {
      super(null, null, false, false);
    }
  }

  /**
   * A proposal after this becomes step 0, which a take's first proposal follows as it does none.
   */
  private static final long BEFORE_STEP_ZERO = -2;

  private static final long SEQUENCE = 1;

  private static final Router.Leader AWAITED = new Router.Leader();
  private static final Router.Leader UNLESS_LOST = new Router.Leader(true);

  private final Partitions partitions;
  private final Key session;
  private final int home;
  private final boolean homeAlone;
  private final long begunMillis;
  private final long timeoutMillis;
  private final int lastRevision;

  FirstUses(CallContext space, String key, long begunMillis, int lastRevision) {
    this.lastRevision = lastRevision;
    partitions = space.open.partitions;
    session = new CallContent("key").add(key).finish();
    home = partitions.home(session);
    homeAlone = space.types().schema.inRuns();
    this.begunMillis = begunMillis;
    timeoutMillis = space.timeoutMillis;
  }

  /** Takes the key for a call, unless it has been used. */
  CompletableFuture<Seen> claim(KeyUse mine, Anchor anchor) {
    if (hasNoCopy(anchor)) {
      return remember(homeAs(anchor), AWAITED, mine, Request.Remember.NOBODY).thenApply(Seen::new);
    }
    return claim(mine, anchor, UNLESS_LOST)
        .exceptionallyCompose(
            failure -> isLost(failure) ? withoutHome(mine, anchor) : failedFuture(failure));
  }

  /** The same claim for a write to make, if that goes to the only partition that needs it. */
  Optional<Request.Write.Claim> claimAt(int partition, KeyUse mine) {
    return homeAlone && partition == home
        ? Optional.of(new Request.Write.Claim(session, SEQUENCE, mine.encode()))
        : Optional.empty();
  }

  /** Only a repeat can go on. Any other call waits, since the home may know another use. */
  private CompletableFuture<Seen> withoutHome(KeyUse mine, Anchor anchor) {
    return ask(anchor.partition(), AWAITED)
        .thenCompose(copy ->
            copy.isPresent()
                ? completedFuture(new Seen(copy.get(), false))
                : claim(mine, anchor, AWAITED));
  }

  private CompletableFuture<Seen> claim(KeyUse mine, Anchor anchor, Router.Leader target) {
    return remember(Anchor.always(home), target, mine, Request.Remember.NOBODY)
        .thenCompose(first ->
            first.isSameAs(mine)
                ? completedFuture(new Seen(mine))
                : unlessLost(ask(anchor.partition(), UNLESS_LOST))
                    .thenApply(copy -> new Seen(copy.orElse(first))));
  }

  /** Leaves the copy, and gives the one that the anchor then has. */
  CompletableFuture<KeyUse> copy(Seen seen, Anchor anchor) {
    if (seen.homeKnows() && hasNoCopy(anchor)) return completedFuture(seen.first());
    int passTo = seen.homeKnows() ? Request.Remember.NOBODY : home;
    return remember(hasNoCopy(anchor) ? homeAs(anchor) : anchor, AWAITED, seen.first(), passTo);
  }

  void renew(Seen seen, int anchor) {
    var _ = remember(Anchor.always(home), UNLESS_LOST, seen.first(), Request.Remember.NOBODY);
    var _ = copy(seen, Anchor.always(anchor));
  }

  /** Uses no key up. */
  CompletableFuture<Optional<KeyUse>> askHome() {
    return ask(home, AWAITED);
  }

  /** A partition's reply to one of a call's requests, if it has one. It changes nothing. */
  CompletableFuture<Optional<Reply>> replyTo(Key call, Trace trace) {
    var reply =
        partitions.changeAs(
            call,
            trace.sequence(),
            trace.partition(),
            AWAITED,
            id -> new Request.Remember(id, new byte[0]),
            begunMillis,
            leftMillis());
    return ifKnown(asLookup(reply));
  }

  /** Whether a take has logged a step. If not, this leaves a step that any attempt passes over. */
  CompletableFuture<Boolean> hasSteps(Key take, int partition) {
    byte[] probe = TakeStep.CODEC.encode(new TakeStep(TakeStep.WAIT, 0));
    return partitions
        .ask(
            partition,
            new Request.Advance(take, BEFORE_STEP_ZERO, probe),
            Reply.Step.class,
            0,
            leftMillis())
        .thenApply(latest -> !Arrays.equals(latest.value(), probe));
  }

  private boolean hasNoCopy(Anchor anchor) {
    return homeAlone || anchor.partition() == home;
  }

  private Anchor homeAs(Anchor anchor) {
    return homeAlone ? Anchor.always(home) : anchor;
  }

  private static <T> CompletableFuture<Optional<T>> unlessLost(
      CompletableFuture<Optional<T>> answer) {
    return answer.exceptionallyCompose(failure -> {
      if (!isLost(failure)) return failedFuture(failure);
      return completedFuture(Optional.empty());
    });
  }

  private CompletableFuture<Optional<KeyUse>> ask(int partition, Router.Leader target) {
    return ifKnown(send(Anchor.always(partition), target, new byte[0], Request.Remember.NOBODY));
  }

  static <T> CompletableFuture<Optional<T>> ifKnown(CompletableFuture<T> answer) {
    return answer
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID)
                ? completedFuture(Optional.empty())
                : failedFuture(failure));
  }

  private CompletableFuture<KeyUse> remember(
      Anchor at, Router.Leader target, KeyUse use, int passTo) {
    return send(at, target, use.encode(), passTo)
        .exceptionallyCompose(failure ->
            failedFuture(
                at.revision() != Request.Write.UNFENCED
                        && Futures.isRefusal(failure, Reason.INVALID)
                        && !partitions.hasPassed(lastRevision)
                    ? new Outdated()
                    : failure));
  }

  private CompletableFuture<KeyUse> send(
      Anchor at, Router.Leader target, byte[] value, int passTo) {
    int last = value.length == 0 ? Request.Write.UNFENCED : lastRevision;
    return asLookup(
            partitions.changeAs(
                session,
                SEQUENCE,
                at.partition(),
                target,
                id -> new Request.Remember(id, value, passTo, at.revision(), last),
                begunMillis,
                leftMillis()))
        .thenApply(first -> KeyUse.decode(((Reply.Remembered) first).value()));
  }

  private long leftMillis() {
    return Math.max(1, begunMillis + timeoutMillis - partitions.millis());
  }

  /** However it ends, the call itself has not begun. */
  private static CompletableFuture<Reply> asLookup(CompletableFuture<Reply> reply) {
    return reply.exceptionallyCompose(failure ->
        failedFuture(
            Futures.cause(failure) instanceof Unknown unknown
                ? new Refused(unknown.reason(), "cannot look up the key: " + unknown.getMessage())
                : tooLateIfExpired(failure)));
  }

  private static Throwable tooLateIfExpired(Throwable failure) {
    return Futures.isRefusal(failure, Reason.EXPIRED) ? Writes.heldUp() : failure;
  }

  private static boolean isLost(Throwable failure) {
    return Futures.cause(failure) instanceof Outages.Lost;
  }
}
