package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.command.CommandException;
import blackboard.node.data.Documents;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times workers that empty a bag: each leases a batch, and completes every job with a result. */
@Command(name = "lease", description = "Outside workers lease jobs and complete them.")
final class LeaseBench extends Bench {
  private static final Duration TERM = Duration.ofMinutes(5);
  private static final int WARMING_JOBS = 100_000;

  @Option(names = "--jobs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int jobs = 2_000_000;

  @Option(names = "--workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int workers = 32;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Jobs in each lease. Default: ${DEFAULT-VALUE}.")
  private int batch = 500;

  @Override
  Program program() {
    return new Queue();
  }

  @Override
  void validate() {
    if (jobs < 1 || workers < 1 || batch < 1) {
      throw new CommandException("--jobs, --workers and --batch must be positive");
    }
  }

  @Override
  void prepare(Space space) {}

  @Override
  void warm(Space space) {
    writeAll(space, Math.min(jobs, WARMING_JOBS), Queue.Job::new);
    inParallel(workers, () -> work(space));
  }

  @Override
  Map<String, Object> measure(Space space) {
    writeAll(space, jobs, Queue.Job::new);
    long start = System.nanoTime();
    inParallel(workers, () -> work(space));
    double elapsed = secondsSince(start);
    check(space);
    return Documents.object(
        "jobs_per_s",
        Math.round(jobs / elapsed),
        "seconds",
        elapsed,
        "partitions",
        space.spec().partitions(),
        "jobs_checked",
        jobs);
  }

  private void work(Space space) {
    while (true) {
      List<Leased<Queue.Job>> held =
          space.lease(Match.of(Queue.Job.class), batch, TERM, Duration.ZERO);
      if (held.isEmpty()) return;
      List<String> expired =
          space.complete(
              held.stream()
                  .map(it -> new Completion(it.lease(), List.of(new Queue.Done(it.tuple().id()))))
                  .toList());
      if (!expired.isEmpty()) throw new CommandException(expired.size() + " leases ran out");
    }
  }

  private void check(Space space) {
    var seen = new BitSet(jobs);
    space.scan(Match.of(Queue.Done.class)).forEach(done -> seen.set((int) done.id()));
    long results = space.count(Match.of(Queue.Done.class));
    long left = space.count(Match.of(Queue.Job.class));
    if (results != jobs || seen.cardinality() != jobs || left != 0) {
      throw new CommandException(
          "%d jobs gave %d results, for %d of them, and %d are left"
              .formatted(jobs, results, seen.cardinality(), left));
    }
  }
}
