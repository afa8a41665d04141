package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Each walker visits a new key at each step, and in runs each step is a stage. */
record Walk(boolean inRuns, int steps) implements Program {
  record Walker(long key, int step) {}

  record Arrived(long key) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var walkers = rules.bag(Walker.class, keys, Walker::key);
    var arrived = rules.bag(Arrived.class, keys, Arrived::key);
    var rule = rules.rule("step", walkers);
    if (inRuns) {
      rules.inRuns();
      rule = rule.stage(Walker::step);
    }
    rule.fire((walker, out) -> {
      if (walker.step < steps) {
        out.emit(walkers, new Walker(walker.key * 31 + 7, walker.step + 1));
      } else {
        out.emit(arrived, new Arrived(walker.key));
      }
    });
  }
}
