package blackboard.sim;

import static blackboard.check.Promise.ONCE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.Feature;
import blackboard.check.Session;
import blackboard.client.Match;
import blackboard.sim.RandomProgram.Rare;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The clients of a long storm that outwait the time for which replies are kept. They use {@link
 * Rare} tuples, which nothing else touches.
 */
final class LongWaits {
  static final long MINUTE_MILLIS = 60_000;
  static final long STORM_MILLIS = 20 * MINUTE_MILLIS;

  private static final Duration WAIT = Duration.ofMinutes(30);

  private long count;

  /** Waits under a key, and repeats the call well within the window of its end. */
  CompletableFuture<?> takeAndRepeat(Session session) {
    long id = count++;
    Match<Rare> match = Match.of(Rare.class).where("id", id);
    Match<Rare> template = session.random.nextBoolean() ? match : match.where("key", id % 2);
    String key = "long wait " + id;
    long waitedMillis = session.random.nextLong(14 * MINUTE_MILLIS);
    long laterMillis = session.random.nextLong(6 * MINUTE_MILLIS);
    var written =
        session
            .rest(waitedMillis)
            .thenCompose(
                _ -> session.save(List.of(new Rare(id % 2, id, 1), new Rare(id % 2, id, 2))));
    return session
        .takeUnder(key, template, WAIT)
        .thenCombine(written, (first, _) -> first)
        .thenCompose(first ->
            session.rest(laterMillis).thenCompose(_ -> repeat(session, key, template, first)))
        .thenRun(() -> {
          if (!session.isHurried() && waitedMillis + laterMillis > 11 * MINUTE_MILLIS) {
            session.reach(Feature.LONG_WAIT);
          }
        });
  }

  private static CompletableFuture<Boolean> repeat(
      Session session, String key, Match<Rare> template, Optional<Rare> first) {
    return session
        .insist(space -> space.once(key).take(template, WAIT))
        .thenApply(again ->
            session.verdict.check(
                ONCE,
                again.equals(first),
                () -> "a keyed take got " + first + ", and its repeat " + again));
  }

  /** Gives up a take long before its match is written. The checkers notice if it still takes. */
  CompletableFuture<?> hangUp(Session session) {
    long id = count++;
    var take = session.any().take(Match.of(Rare.class).where("key", id % 2).where("id", id), WAIT);
    return session
        .rest(session.random.nextLong(MINUTE_MILLIS))
        .thenRun(() -> take.cancel(false))
        .thenCompose(_ -> session.rest(MINUTE_MILLIS))
        .thenCompose(_ ->
            session.isHurried()
                ? completedFuture(true)
                : session.save(List.of(new Rare(id % 2, id, 0))).thenApply(_ -> true));
  }

  /** Completes a lease with minutes to spare, which must count however long the run then lasts. */
  CompletableFuture<?> completeInTime(Session session) {
    long id = count++;
    return session
        .save(List.of(new Rare(id % 2, id, 0)))
        .thenCompose(_ ->
            session.lease(
                Match.of(Rare.class).where("id", id), Duration.ofMinutes(4), Duration.ZERO))
        .thenCompose(leased ->
            session
                .rest(session.random.nextLong(MINUTE_MILLIS))
                .thenCompose(_ -> session.complete(leased.orElseThrow(), List.of())))
        .thenAccept(inTime -> {
          if (!inTime) {
            throw new SimulationFailure(
                "a lease of four minutes was refused as over after one at most");
          }
        });
  }
}
