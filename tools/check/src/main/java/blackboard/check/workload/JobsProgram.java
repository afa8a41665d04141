package blackboard.check.workload;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Orders become jobs on other partitions, for clients to take. */
public final class JobsProgram implements Program {
  static final int SHELVES = 5;

  public record Order(long id) {}

  public record Job(long shelf, long id) {}

  /** What a client that has leased a job writes as it completes it. */
  public record Done(long id) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var orders = rules.bag(Order.class, keys, Order::id);
    var jobs = rules.bag(Job.class, keys, Job::shelf);
    rules.bag(Done.class, keys, Done::id);
    rules
        .rule("shelve", orders)
        .fire((order, out) -> out.emit(jobs, new Job(order.id() % SHELVES, order.id())));
  }
}
