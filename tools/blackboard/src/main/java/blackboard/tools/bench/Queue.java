package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Jobs for workers outside the cluster, and their results. It has no rules. */
public final class Queue implements Program {
  public record Job(long id) {}

  public record Done(long id) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    rules.bag(Job.class, ids, Job::id);
    rules.bag(Done.class, ids, Done::id);
  }
}
