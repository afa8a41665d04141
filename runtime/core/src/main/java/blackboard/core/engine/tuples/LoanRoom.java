package blackboard.core.engine.tuples;

/**
 * How much a leader's rounds may borrow: its own share, and some of a spare that others use too.
 */
public interface LoanRoom {
  LoanRoom UNBOUNDED = new LoanRoom() {};

  default long ownBytes() {
    return Long.MAX_VALUE;
  }

  /** How much of the spare one round may take without a turn. */
  default long spareBytes() {
    return 0;
  }

  /** Whether it may take so much of the spare now. It has a place in the line until it leaves. */
  default boolean hasTurn(long bytes) {
    return true;
  }

  default void leaveLine() {}

  /** Returns what gives the bytes back. */
  default Runnable takeSpare(long bytes) {
    return () -> {};
  }

  /** The size of the space's average partition on this node. */
  default long partitionBytes() {
    return 0;
  }
}
