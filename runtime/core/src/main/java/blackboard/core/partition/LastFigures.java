package blackboard.core.partition;

import blackboard.wire.space.Reply;
import java.util.Optional;

/** A leader's figures from a recent step, for the metrics to use while it is too busy to answer. */
final class LastFigures {
  private static final long REST_NANOS = 1_000_000_000;

  /** Finding the oldest task can take a walk through all of them. */
  private static final long REST_NANOS_PER_TASK = 2000;

  private volatile Optional<Reply.Stats> figures = Optional.empty();
  private long dueNanos;

  /** Any thread may ask. */
  Optional<Reply.Stats> get() {
    return figures;
  }

  void renewIfDue(Leader leader, Partition.Load load, long nowNanos) {
    Optional<Reply.Stats> last = figures;
    // An alert goes by whether anything is parked or in doubt, so that is never left for later.
    if (last.isEmpty()
        || nowNanos - dueNanos >= 0
        || (last.get().parked() > 0) != (load.parked() > 0)
        || (last.get().inDoubt() > 0) != (load.inDoubt() > 0)) {
      figures = leader.figures();
      dueNanos = nowNanos + REST_NANOS + REST_NANOS_PER_TASK * leader.backlog();
    }
  }

  void makeDue(long nowNanos) {
    dueNanos = nowNanos;
  }

  void clear() {
    figures = Optional.empty();
  }
}
