package blackboard.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Stats;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One workload in one fresh space, from its first write to its verdict. On the loop thread. */
public final class Trial {
  private final Workload workload;
  private final Session session;
  private final long pauseMillis;
  private final List<Schema> revisions = new ArrayList<>();
  private final Set<Integer> acting = new TreeSet<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  private String phase = "preparing";

  /** Each actor rests for about {@code pauseMillis} between its calls. */
  public Trial(Workload workload, Session session, long pauseMillis) {
    this.workload = workload;
    this.session = session;
    this.pauseMillis = pauseMillis;
    for (Program program : workload.revisions()) {
      revisions.add(Schema.of(program, revisions.isEmpty() ? null : revisions.getLast().layout()));
    }
  }

  /** The workload's programs, which the space must have run in this order. */
  public List<Schema> revisions() {
    return revisions;
  }

  /** Starts the clients. The result comes once they have stopped, after {@link #stop}. */
  public CompletableFuture<?> start() {
    return workload
        .prepare(session)
        .thenCompose(_ -> {
          phase = "acting";
          List<Workload.Actor> actors = workload.actors();
          IntStream.range(0, actors.size()).forEach(acting::add);
          for (int i = 0; i < actors.size(); i++) {
            repeat(actors.get(i), i);
          }
          return stopped;
        })
        .thenCompose(_ -> workload.windDown(session));
  }

  public void stop() {
    session.hurry();
  }

  /** What the trial is doing and what last held it up, for when it takes too long. */
  public String state() {
    return phase
        + (acting.isEmpty() ? "" : " as actors " + acting)
        + "; the last setback was: "
        + session.lastSetback();
  }

  private void repeat(Workload.Actor actor, int number) {
    if (session.isHurried()) {
      acting.remove(number);
      if (acting.isEmpty()) {
        stopped.complete(true);
      }
      return;
    }
    var _ =
        session
            .rest(session.random.nextLong(2 * pauseMillis + 1))
            .thenCompose(_ -> actor.act(session))
            .whenComplete((_, failure) -> {
              if (failure == null || session.isSetback(failure)) {
                repeat(actor, number);
              } else {
                stopped.completeExceptionally(failure);
              }
            });
  }

  /**
   * Waits for the end and reads it. The result runs the checkers, which may take a while, so it may
   * be used on another thread.
   */
  public CompletableFuture<Supplier<Verdict>> finish() {
    return readEnding()
        .thenCompose(ending -> {
          phase = "concluding";
          return workload.conclude(session, ending.tuples()).thenApply(_ -> () -> judge(ending));
        });
  }

  /** The verdict on what the clients have seen so far, for a trial that is stuck. */
  public Verdict judgeUnfinished() {
    Checkers.checkUnfinished(session.history, workload, revisions, session.verdict);
    return session.verdict;
  }

  private Verdict judge(Ending ending) {
    Checkers.check(session.history, workload, ending, session.verdict);
    return session.verdict;
  }

  /**
   * A write whose result is unknown may yet land, and a timer may fire, so the reading counts only
   * if neither did from before the await until after it. Nor may a leader have changed, since that
   * sets a partition's clock back, and the wait for timers would then have been too short.
   */
  private CompletableFuture<Ending> readEnding() {
    phase = "reading the first trace";
    return readTerms()
        .thenCompose(termsBefore ->
            readTrace()
                .thenCompose(before ->
                    session
                        .sleep(workload.timerWaitMillis())
                        .thenCompose(_ -> awaitFinish())
                        .thenCompose(_ -> workload.catchUp(session))
                        .thenCompose(_ -> readState())
                        .thenCompose(ending ->
                            readTerms()
                                .thenCompose(terms ->
                                    terms.equals(termsBefore)
                                            && disturbances(before) == disturbances(ending.trace())
                                        ? completedFuture(ending)
                                        : readEnding()))));
  }

  /** Each partition's term, if timers are checked. */
  private CompletableFuture<List<Long>> readTerms() {
    return workload.timerWaitMillis() == 0
        ? completedFuture(List.of())
        : session
            .insist(AsyncSpace::stats)
            .thenApply(all -> all.stream().map(Stats::term).toList());
  }

  private long disturbances(Optional<List<List<TraceEvent>>> trace) {
    boolean timed = revisions.getLast().changesWithTime();
    return trace.orElse(List.of()).stream()
        .flatMap(List::stream)
        .filter(event -> timed || event instanceof TraceEvent.Wrote)
        .count();
  }

  private CompletableFuture<Boolean> awaitFinish() {
    phase = "awaiting the end";
    return session
        .insist(space -> space.await(Duration.ofSeconds(2)))
        .thenCompose(progress -> {
          session.noteSetback(progress.reason());
          return progress.finished() ? completedFuture(true) : awaitFinish();
        });
  }

  private CompletableFuture<Ending> readState() {
    phase = "reading the final state";
    List<Record> tuples = new ArrayList<>();
    List<Record> parked = new ArrayList<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (var type : revisions.getLast().types()) {
      Match<? extends Record> all = Match.of(type.recordClass().asSubclass(Record.class));
      reads.add(session.insist(space -> space.readAll(all)).thenAccept(tuples::addAll));
    }
    List<Record> inDoubt = new ArrayList<>();
    reads.add(
        session
            .insist(space -> space.inDoubt(AsyncSpace.MAX_PAGE))
            .thenAccept(all ->
                all.tuples().stream()
                    .filter(it -> !it.reachedNobody())
                    .forEach(it -> inDoubt.add(it.tuple()))));
    reads.add(session.insist(this::readParked).thenAccept(parked::addAll));
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> readTrace())
        .thenApply(trace ->
            new Ending(revisions, tuples, parked, trace, workload.timerWaitMillis() > 0, inDoubt));
  }

  private CompletableFuture<List<Record>> readParked(AsyncSpace space) {
    return space
        .parked(AsyncSpace.MAX_PAGE)
        .thenApply(all -> {
          workload.checkParked(all, session.verdict);
          return all.tasks().stream().map(Parked.Task::trigger).toList();
        });
  }

  private CompletableFuture<Optional<List<List<TraceEvent>>>> readTrace() {
    return workload.traced()
        ? session.insist(AsyncSpace::storedTrace).thenApply(Optional::of)
        : completedFuture(Optional.empty());
  }
}
