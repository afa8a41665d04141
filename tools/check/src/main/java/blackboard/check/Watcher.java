package blackboard.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows one type from before a trial's first write, for the serial replay to judge. */
public final class Watcher {
  private final Class<? extends Record> type;
  private final List<Record> seen = new ArrayList<>();
  private String cursor = "";

  public Watcher(Class<? extends Record> type) {
    this.type = type;
  }

  public CompletableFuture<?> start(Session session) {
    session.history.watches.add(new History.Watch(type, seen));
    return session.insist(space -> space.watch(Match.of(type))).thenAccept(it -> cursor = it);
  }

  /** Tells whether there were any events. */
  public CompletableFuture<Boolean> poll(Session session, Duration wait) {
    return session
        .insist(space -> space.poll(cursor, type, wait))
        .thenApply(events -> {
          cursor = events.cursor();
          return seen.addAll(events.tuples()) && session.reach(Feature.WATCH);
        });
  }

  public CompletableFuture<Boolean> catchUp(Session session) {
    return poll(session, Duration.ZERO)
        .thenCompose(more -> more ? catchUp(session) : completedFuture(true));
  }
}
