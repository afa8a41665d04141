package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.takes.Handover;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takers that never say what became of their tuples, with and without idempotency keys, and an
 * operator who returns some of those. The checkers demand that each is back or listed.
 */
final class VanishingTakers {
  private static final Duration UNTIL_KNOWN = Duration.ofHours(1);

  /** Each holds snapshots up for seconds. */
  private static final int MOST_TAKES = 3;

  /** A tuple that is not listed by then, in a healed cluster, is left to the checkers. */
  private static final int MOST_LOOKS = 60;

  private static final long LOOK_MILLIS = 500;

  private int takes;

  CompletableFuture<?> takeAndVanish(Session session) {
    if (takes == MOST_TAKES) return session.rest(1000);
    Match<? extends Record> match =
        Match.of(RandomProgram.TYPES.get(session.random.nextInt(RandomProgram.TYPES.size())));
    int most = session.random.nextInt(1, 4);
    Optional<String> key =
        Optional.of("vanishing " + session.random.nextLong())
            .filter(_ -> session.random.nextBoolean());
    return session
        .<Handover<?>>insist(space ->
            key.map(space::once)
                .orElse(space)
                .within(UNTIL_KNOWN)
                .takeFor(match, most, Optional.empty(), Duration.ZERO)
                .thenApply(it -> it))
        .thenCompose(held -> {
          if (session.random.nextBoolean()) held.doubt();
          held.leaveInDoubt();
          List<Record> tuples = held.tuples().stream().map(Record.class::cast).toList();
          if (tuples.isEmpty()) return session.rest(200);
          takes++;
          session.history.unconfirmed.addAll(tuples);
          return whenListed(session, tuples.getFirst(), MOST_LOOKS);
        });
  }

  private static CompletableFuture<Boolean> whenListed(Session session, Record tuple, int looks) {
    return session
        .sleep(LOOK_MILLIS)
        .thenCompose(_ -> session.insist(space -> space.inDoubt(AsyncSpace.MAX_PAGE)))
        .thenCompose(all ->
            all.tuples().stream()
                .filter(it -> it.tuple().equals(tuple))
                .findFirst()
                .map(it -> perhapsReturn(session, it))
                .orElseGet(() ->
                    looks == 0
                        ? completedFuture(false)
                        : whenListed(session, tuple, session.isHurried() ? looks - 1 : looks)));
  }

  private static CompletableFuture<Boolean> perhapsReturn(Session session, InDoubt.Item listed) {
    if (session.random.nextInt(3) == 0) return completedFuture(true);
    return session
        .insist(space -> space.resolveInDoubt(Optional.of(listed.id()), false))
        .thenApply(_ -> true)
        .exceptionallyCompose(failure ->
            Session.reason(failure).equals(Optional.of(Reason.INVALID))
                ? completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }
}
