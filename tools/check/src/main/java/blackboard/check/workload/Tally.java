package blackboard.check.workload;

import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.check.workload.TallyProgram.Add;
import blackboard.check.workload.TallyProgram.Notice;
import blackboard.check.workload.TallyProgram.Sum;
import blackboard.check.workload.TallyProgram.Total;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Each read must be exact for precisely the writes whose run is at most the read's own. */
public final class Tally implements Workload {
  private record Reading(String what, long run, long amount) {}

  private final int mostAddsPerWrite;
  private final TreeMap<Long, Long> addedByRun = new TreeMap<>();
  private final List<Reading> readings = new ArrayList<>();

  public Tally(int mostAddsPerWrite) {
    this.mostAddsPerWrite = mostAddsPerWrite;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new TallyProgram());
  }

  @Override
  public List<Actor> actors() {
    return List.of(
        this::add,
        this::add,
        this::takeNotice,
        session -> read(session, Total.class, Total::amount),
        session -> read(session, Sum.class, Sum::amount));
  }

  /** The writes lie on other partitions than the row that is taken. */
  private CompletableFuture<?> takeNotice(Session session) {
    long acknowledged = addedByRun.values().stream().mapToLong(it -> it).sum();
    return session
        .take(Match.of(Notice.class).at(TallyProgram.KEYS - 1L), _ -> false, Duration.ZERO)
        .thenAccept(taken ->
            taken.ifPresent(notice ->
                session.verdict.check(
                    FRESH,
                    notice.amount() >= acknowledged,
                    () -> "a take got " + notice + " after " + acknowledged + " had been added")));
  }

  private CompletableFuture<?> add(Session session) {
    List<Add> adds = new ArrayList<>();
    for (int i = session.random.nextInt(mostAddsPerWrite); i >= 0; i--) {
      long key = session.random.nextInt(TallyProgram.KEYS);
      adds.add(
          new Add(key, session.random.nextLong(1, 1L << 30), session.random.nextInt(5), false));
    }
    return session
        .save(adds)
        .thenAccept(saved -> {
          for (int i = 0; i < adds.size(); i++) {
            addedByRun.merge(saved.versions()[i], adds.get(i).amount(), Long::sum);
          }
        });
  }

  private <T extends Record> CompletableFuture<?> read(
      Session session, Class<T> type, ToLongFunction<T> amount) {
    long acknowledged = addedByRun.isEmpty() ? 0 : addedByRun.lastKey();
    return session
        .any()
        .page(Match.of(type), 2 * TallyProgram.KEYS, Optional.empty())
        .thenAccept(page -> {
          long sum = page.tuples().stream().mapToLong(amount).sum();
          readings.add(new Reading(type.getSimpleName(), page.version(), sum));
          session.verdict.check(
              FRESH,
              page.version() >= acknowledged,
              () -> "a read got run " + page.version() + " after a write to " + acknowledged);
        });
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    long last = Workload.only(Total.class, tuples).stream().mapToLong(Total::amount).sum();
    readings.add(new Reading("the final Total", Long.MAX_VALUE, last));
    for (Reading reading : readings) {
      long exact =
          addedByRun.headMap(reading.run, true).values().stream().mapToLong(it -> it).sum();
      session.verdict.check(SERIAL, reading.amount == exact, () -> reading + " should be " + exact);
    }
    return completedFuture(true);
  }
}
