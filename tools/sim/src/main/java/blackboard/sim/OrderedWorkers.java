package blackboard.sim;

import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.Feature;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The clients of a bag that is leased in order. Each key's tuples are numbered from 0. */
final class OrderedWorkers {
  record Queued(long key, long number) {}

  private final long[] written = new long[2];

  /** The tuples whose completion has been asked for, and has not been found too late. */
  private final List<Queued> completing = new ArrayList<>();

  List<Workload.Actor> actors() {
    return List.of(this::write, this::work, this::work);
  }

  private CompletableFuture<?> write(Session session) {
    return session.save(
        session
            .random
            .ints(session.random.nextInt(1, 4), 0, written.length)
            .mapToObj(key -> new Queued(key, written[key]++))
            .toList());
  }

  private CompletableFuture<?> work(Session session) {
    var random = session.random;
    return session
        .lease(
            Match.of(Queued.class),
            random.nextInt(1, 5),
            Duration.ofMillis(random.nextLong(10, 400)))
        .thenCompose(batch -> {
          List<Queued> tuples = batch.stream().map(Leased::tuple).toList();
          for (Queued it : tuples) {
            session.verdict.check(
                SERIAL,
                mayFollow(it) || tuples.contains(before(it)),
                () -> it + " was leased ahead of an older tuple");
          }
          return session
              .sleep(random.nextLong(150))
              .thenCompose(_ ->
                  CompletableFuture.allOf(
                      batch.stream()
                          .map(it -> completeOrForget(session, it))
                          .toArray(CompletableFuture<?>[]::new)));
        });
  }

  /** A batch's completions race each other, and some are never made. */
  private CompletableFuture<?> completeOrForget(Session session, Leased<Queued> leased) {
    if (session.random.nextInt(6) == 0) return completedFuture(false);
    Queued tuple = leased.tuple();
    completing.add(tuple);
    return session
        .complete(leased, List.of())
        .thenApply(inTime ->
            inTime
                ? session.reach(Feature.LEASE_IN_ORDER)
                    && session.verdict.check(
                        SERIAL,
                        mayFollow(tuple),
                        () -> tuple + " was completed ahead of an older tuple")
                : completing.remove(tuple));
  }

  private boolean mayFollow(Queued tuple) {
    return tuple.number == 0 || completing.contains(before(tuple));
  }

  private static Queued before(Queued tuple) {
    return new Queued(tuple.key, tuple.number - 1);
  }

  /** By now every completion's outcome is known. */
  void conclude(Session session) {
    for (Queued it : completing) {
      session.verdict.check(SERIAL, mayFollow(it), () -> it + " is done, and an older one is not");
    }
  }
}
