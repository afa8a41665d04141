package blackboard.node.data;

import java.util.OptionalLong;

/** How old the writes may be that a copy lacks. Any thread may use it. */
final class Lag {
  private volatile OptionalLong coveredNanos = OptionalLong.empty();

  void covered(long untilNanos) {
    coveredNanos = OptionalLong.of(untilNanos);
  }

  /** A copy without a state lacks all writes, however recently its command was started. */
  double seconds() {
    OptionalLong until = coveredNanos;
    return until.isEmpty()
        ? Double.POSITIVE_INFINITY
        : (System.nanoTime() - until.getAsLong()) / 1e9;
  }
}
