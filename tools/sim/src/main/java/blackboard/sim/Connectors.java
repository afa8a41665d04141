package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.ONCE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.Feature;
import blackboard.check.History;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rival connectors, which append one log to a bag and drain the bag into another. Each goes on from
 * where it last was, as an old owner does that wakes. Both logs must end up the same at each key.
 */
final class Connectors {
  record Streamed(long key, long position) {}

  /** The history needs each record once, and no one call is the one that moved it. */
  private static final History.Span SOME_TIME = new History.Span(Long.MIN_VALUE, Long.MAX_VALUE);

  private final int keyCount;
  private final List<Streamed> source = new ArrayList<>();
  private final List<Streamed> sink = new ArrayList<>();
  private final long[] sunkBatches;
  private int savedCount;

  Connectors(int keyCount, int partitions) {
    this.keyCount = keyCount;
    sunkBatches = new long[partitions];
  }

  List<Workload.Actor> actors() {
    return List.of(appender(), appender(), drainer(), drainer());
  }

  private Workload.Actor appender() {
    int[] next = {0};
    return session -> {
      int from = session.random.nextInt(4) == 0 ? savedCount : next[0];
      int end = from + session.random.nextInt(1, 8);
      while (source.size() < end) {
        source.add(new Streamed(session.random.nextInt(keyCount), source.size()));
        session.history.writes.add(
            new History.Write(SOME_TIME, source.getLast(), History.Result.SAVED));
      }
      return append(session.any(), from, end).thenRun(() -> next[0] = end);
    };
  }

  private CompletableFuture<Void> append(AsyncSpace space, int from, int end) {
    return Appender.open(space, "source")
        .thenCompose(appender -> {
          Appender.Batch batch = appender.batch(from, end);
          source.subList(from, end).forEach(it -> batch.add(it.position, _ -> it));
          return batch.save();
        })
        .thenRun(() -> savedCount = Math.max(savedCount, end));
  }

  private Workload.Actor drainer() {
    long[] done = new long[sunkBatches.length];
    return session -> {
      int partition = session.random.nextInt(done.length);
      session.noteLeasing();
      return drainer(session.any(), session.random.nextInt(1, 6))
          .after(partition, done[partition])
          .thenAccept(batch -> {
            if (session.random.nextInt(4) == 0) return;
            if (commit(batch)) session.reach(Feature.CONNECTORS);
            done[partition] = sunkBatches[partition];
          });
    };
  }

  private static Drainer drainer(AsyncSpace space, int most) {
    return new Drainer(space, "Streamed", "sink", most, Integer.MAX_VALUE);
  }

  private boolean commit(Drainer.Batch batch) {
    if (batch.number() != sunkBatches[batch.partition()] + 1) return false;
    sunkBatches[batch.partition()]++;
    return sink.addAll(Workload.only(Streamed.class, batch.tuples()));
  }

  CompletableFuture<?> windDown(Session session) {
    session.noteLeasing();
    return session
        .insist(space -> append(space, savedCount, source.size()))
        .thenCompose(_ -> drainRest(session))
        .thenRun(() -> {
          session.verdict.check(
              ATOMIC, sink.containsAll(source), () -> "a connector lost a record");
          sink.forEach(it -> session.history.takes.add(new History.Take(SOME_TIME, it)));
          var byKey = Collectors.groupingBy(Streamed::key);
          session.verdict.check(
              ONCE,
              sink.stream().collect(byKey).equals(source.stream().collect(byKey)),
              () -> "connectors doubled or reordered records: " + sink);
        });
  }

  private CompletableFuture<Boolean> drainRest(Session session) {
    return CompletableFuture.allOf(
            IntStream.range(0, sunkBatches.length)
                .mapToObj(it ->
                    session
                        .insist(space -> drainer(space, 1000).after(it, sunkBatches[it]))
                        .thenApply(this::commit))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> session.insist(space -> space.count(Match.of(Streamed.class))))
        .thenCompose(left -> left == 0 ? completedFuture(true) : drainRest(session));
  }
}
