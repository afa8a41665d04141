package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Where the first use of one idempotency key is kept. On the loop thread.
 *
 * <p>The key's <i>home</i>, which follows from the key alone, decides between calls. In a
 * free-running space a call must not need that partition, so before it changes anything it leaves a
 * copy at its <i>anchor</i>, a partition that it needs anyway. While the home is lost, a call looks
 * for a copy everywhere else, and its anchor tells the home later. A copy is only made for a call
 * that was let in, so the anchor's word counts above the home's. journal/a-key-without-its-home.md
 * shows what cannot be known.
 */
final class KeyUses {
  /**
   * What a key was first used for, as far as can be seen.
   *
   * @param lost the partitions that could not be asked, if the home is one of them
   * @param presumed whether it is the caller's own use, and one of those may know an earlier one
   */
  record Seen(FirstUse first, Set<Integer> lost, boolean presumed) {
    Seen(FirstUse first) {
      this(first, Set.of(), false);
    }
  }

  private static final Router.Leader AWAITED = new Router.Leader();
  private static final Router.Leader UNLESS_LOST = new Router.Leader(true);

  private final Partitions partitions;
  private final Key session;
  private final int home;
  private final boolean homeAlone;
  private final long begunMillis;
  private final long timeoutMillis;

  KeyUses(AsyncSpace space, String key, long begunMillis) {
    partitions = space.open.partitions;
    session = new Replay.Content("key").add(key).finish();
    home = partitions.home(session);
    homeAlone = space.types().schema.inRuns();
    this.begunMillis = begunMillis;
    timeoutMillis = space.timeoutMillis;
  }

  /** Takes the key for a call, unless it has been used. */
  CompletableFuture<Seen> claim(FirstUse mine, int anchor) {
    if (hasNoCopy(anchor)) {
      return remember(home, AWAITED, mine, Request.Remember.NOBODY).thenApply(Seen::new);
    }
    return remember(home, UNLESS_LOST, mine, Request.Remember.NOBODY)
        .thenCompose(first ->
            first.equals(mine)
                ? completedFuture(new Seen(mine))
                : askAnchor(anchor, first.isAcrossDeployFrom(mine))
                    .thenApply(copy -> new Seen(copy.orElse(first))))
        .exceptionallyCompose(
            failure -> isLost(failure) ? withoutHome(mine, anchor) : failedFuture(failure));
  }

  /** Leaves the copy, and gives the one that the anchor then has. */
  CompletableFuture<FirstUse> copy(Seen seen, int anchor) {
    if (hasNoCopy(anchor)) return completedFuture(seen.first());
    int passTo = seen.lost().isEmpty() ? Request.Remember.NOBODY : home;
    return remember(anchor, AWAITED, seen.first(), passTo);
  }

  void renew(Seen seen, int anchor) {
    var _ = remember(home, UNLESS_LOST, seen.first(), Request.Remember.NOBODY);
    var _ = copy(seen, anchor);
  }

  /** Uses no key up. */
  CompletableFuture<Optional<FirstUse>> askHome() {
    return ask(home, AWAITED);
  }

  private boolean hasNoCopy(int anchor) {
    return homeAlone || anchor == home;
  }

  /**
   * Across a deploy, the home may hold an attempt that never applied, while the anchor has yet to
   * tell it of the one that did. Then a lost anchor is waited for.
   */
  private CompletableFuture<Optional<FirstUse>> askAnchor(int anchor, boolean acrossDeploy) {
    return acrossDeploy ? ask(anchor, AWAITED) : askUnlessLost(anchor, new TreeSet<>());
  }

  /** The anchor goes first: while this client reaches nobody, all the others would seem lost. */
  private CompletableFuture<Seen> withoutHome(FirstUse mine, int anchor) {
    return ask(anchor, AWAITED)
        .thenCompose(copy ->
            copy.isPresent()
                ? completedFuture(new Seen(copy.get(), Set.of(home), false))
                : askAll(mine));
  }

  private CompletableFuture<Seen> askAll(FirstUse mine) {
    var lost = new TreeSet<>(Set.of(home));
    return partitions
        .onAll(partition -> askUnlessLost(partition, lost))
        .thenApply(answers -> {
          Optional<FirstUse> first = answers.stream().flatMap(Optional::stream).findFirst();
          return new Seen(first.orElse(mine), lost, first.isEmpty());
        });
  }

  private CompletableFuture<Optional<FirstUse>> askUnlessLost(int partition, Set<Integer> lost) {
    return ask(partition, UNLESS_LOST)
        .exceptionallyCompose(failure -> {
          if (!isLost(failure)) return failedFuture(failure);
          lost.add(partition);
          return completedFuture(Optional.empty());
        });
  }

  private CompletableFuture<Optional<FirstUse>> ask(int partition, Router.Leader target) {
    return send(partition, target, new byte[0], Request.Remember.NOBODY)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID)
                ? completedFuture(Optional.empty())
                : failedFuture(failure));
  }

  private CompletableFuture<FirstUse> remember(
      int partition, Router.Leader target, FirstUse use, int passTo) {
    return send(partition, target, use.encode(), passTo);
  }

  private CompletableFuture<FirstUse> send(
      int partition, Router.Leader target, byte[] value, int passTo) {
    return partitions
        .changeAs(
            session,
            1,
            partition,
            target,
            id -> new Request.Remember(id, value, passTo),
            begunMillis,
            Math.max(1, begunMillis + timeoutMillis - partitions.millis()))
        .thenApply(first -> FirstUse.decode(((Reply.Remembered) first).value()))
        .exceptionallyCompose(failure ->
            failedFuture(
                Futures.cause(failure) instanceof Unknown unknown
                    ? new Refused(
                        unknown.reason(), "cannot look up the key: " + unknown.getMessage())
                    : tooLateIfExpired(failure)));
  }

  private static Throwable tooLateIfExpired(Throwable failure) {
    return Futures.isRefusal(failure, Reason.EXPIRED) ? Writes.heldUp() : failure;
  }

  private static boolean isLost(Throwable failure) {
    return Futures.cause(failure) instanceof Outages.Lost;
  }
}
