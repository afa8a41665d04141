package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Verdict;
import blackboard.check.Workload;
import blackboard.client.Match;
import blackboard.sim.Storm;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import meridian.rules.Meridian;
import org.junit.jupiter.api.Test;

/** The rules on the real runtime, in the simulator, while nodes crash and messages are lost. */
class StormTest {
  private static final long FIRST_SEED = Long.getLong("meridian.seed", 0);
  private static final long STORMS = Long.getLong("meridian.storms", 24);

  @Test
  void everyAnswerMatchesDijkstraThroughFaults() {
    LongStream.range(FIRST_SEED, FIRST_SEED + STORMS)
        .parallel()
        .forEach(seed -> {
          try {
            Verdict verdict = Storm.run(seed, new Traffic(new Trial(seed)));
            assertThat(verdict.passed()).as(verdict::toString).isTrue();
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("replay with -Dmeridian.storms=1 -Dmeridian.seed=" + seed, e);
          }
        });
  }

  /** One client changes the graph, reads the whole index back, and checks it. */
  private static final class Traffic implements Workload {
    private final Trial trial;
    private RoadIndex index;

    Traffic(Trial trial) {
      this.trial = trial;
    }

    @Override
    public List<Program> revisions() {
      return List.of(new Meridian());
    }

    @Override
    public CompletableFuture<?> prepare(Session session) {
      Interpreter loaded = new Interpreter();
      loaded.load(trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
      index = new RoadIndex(loaded);
      return session.save(loaded.rows());
    }

    @Override
    public List<Actor> actors() {
      return List.of(
          session -> session.save(trial.change(index)).thenCompose(_ -> readAndCheck(session)));
    }

    private CompletableFuture<?> readAndCheck(Session session) {
      List<Record> rows = new ArrayList<>();
      return CompletableFuture.allOf(
              RoadIndex.TABLES.stream()
                  .map(table ->
                      session
                          .insist(space -> space.readAll(Match.of(table)))
                          .thenAccept(rows::addAll))
                  .toArray(CompletableFuture<?>[]::new))
          .thenCompose(_ -> conclude(session, rows));
    }

    @Override
    public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
      assertThat(tuples).allMatch(tuple -> RoadIndex.TABLES.contains(tuple.getClass()));
      Interpreter copy = new Interpreter();
      tuples.forEach(copy::write);
      trial.check(new RoadIndex(copy));
      trial.checkChanges(new RoadIndex(copy));
      return CompletableFuture.completedFuture(true);
    }
  }
}
