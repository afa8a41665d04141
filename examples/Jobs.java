import blackboard.api.Program;
import blackboard.api.Rules;

/**
 * A job queue for workers outside the cluster, such as {@code worker.py}. No rule takes a {@code
 * Job}: a worker leases one, and completes the lease with a {@code Result}. If the worker dies, the
 * lease runs out and another gets the job.
 */
public class Jobs implements Program {
  public record Job(long id, String batch, String text) {}

  public record Result(long id, String batch, String sha256) {}

  public record Done(long id, String sha256) {}

  public record Progress(String batch, long done) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var batches = rules.hashed(String.class);
    rules.bag(Job.class, ids, Job::id);
    var results = rules.bag(Result.class, batches, Result::batch);
    var progress = rules.table(Progress.class, batches, Progress::batch);
    var done = rules.bag(Done.class, ids, Done::id);

    rules
        .rule("tally", results)
        .with(progress.slot())
        .fire((result, batch, out) -> {
          long before = batch.exists() ? batch.get().done() : 0;
          batch.set(new Progress(result.batch(), before + 1));
          out.emit(done, new Done(result.id(), result.sha256()));
        });
  }
}
