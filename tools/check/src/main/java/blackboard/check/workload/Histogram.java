package blackboard.check.workload;

import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.check.workload.HistogramProgram.Counts;
import blackboard.check.workload.HistogramProgram.Sample;
import blackboard.client.Match;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The bins must end with all that was added. Scans keep old versions of the rows alive. */
public final class Histogram implements Workload {
  private static final int MOST_HOPS = 40;

  private final boolean inRuns;
  private long added;

  public Histogram(boolean inRuns) {
    this.inRuns = inRuns;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new HistogramProgram(inRuns));
  }

  /** A trace would grow the store faster than the patches grow. */
  @Override
  public boolean traced() {
    return false;
  }

  @Override
  public List<Actor> actors() {
    return List.of(this::add, this::add, session -> session.any().count(Match.of(Counts.class)));
  }

  private CompletableFuture<?> add(Session session) {
    var sample =
        new Sample(
            session.random.nextInt(HistogramProgram.ROWS),
            session.random.nextInt(HistogramProgram.BINS),
            session.random.nextLong(1, 1L << 40),
            session.random.nextInt(MOST_HOPS));
    return session
        .save(List.of(sample))
        .thenRun(() -> added += sample.amount() * (sample.hops() + 1));
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    long sum =
        Workload.only(Counts.class, tuples).stream()
            .flatMapToLong(row -> Arrays.stream(row.bins()))
            .sum();
    session.verdict.check(SERIAL, sum == added, () -> "the bins hold " + sum + " of " + added);
    return completedFuture(true);
  }
}
