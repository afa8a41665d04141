package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.LoanRoom;

/**
 * Counts what a leader's rounds expect to be lent. A round waits for room only before it starts,
 * when it holds no key, so those that have room never wait for those that lack it.
 */
final class LoanBudget {
  /** However many rounds are wanted, each that needs a turn may borrow so much. */
  private static final long LEAST_LOAN_BYTES = 32 << 10;

  private final LoanRoom room;
  private long usedOwnBytes;
  private boolean isInLine;
  private boolean wasRefused;

  LoanBudget(LoanRoom room) {
    this.room = room;
  }

  /** Runs a job that starts rounds, and returns whether any found no room. */
  boolean refusesAny(Runnable starts) {
    wasRefused = false;
    starts.run();
    leaveLineUnlessRefused();
    return wasRefused;
  }

  /** Whether a round may start whose first task needs so much. */
  boolean admits(long leastBytes) {
    if (leastBytes <= freeOwnBytes()) {
      return true;
    }
    isInLine = true;
    wasRefused = wasRefused || !room.hasTurn(Math.max(LEAST_LOAN_BYTES, leastBytes));
    return !wasRefused;
  }

  /** What each of so many rounds should borrow. */
  long usualBytes(long rounds) {
    long share = Math.max(LEAST_LOAN_BYTES, room.ownBytes() / rounds);
    return share <= freeOwnBytes() ? share : Math.min(share, mostBytes());
  }

  /** The most that the round which was just admitted may borrow. */
  long mostBytes() {
    boolean hasTurn = isInLine && !wasRefused;
    return Math.max(hasTurn ? LEAST_LOAN_BYTES : 0, freeOwnBytes() + room.spareBytes());
  }

  /** Charges for that round, and returns what ends the charge. */
  Runnable charge(long leastBytes, long bytes) {
    // Large rounds leave the leader's own share to those that fit in it.
    long ownBytes = leastBytes > freeOwnBytes() ? 0 : Math.min(bytes, freeOwnBytes());
    usedOwnBytes += ownBytes;
    Runnable returnSpare = bytes > ownBytes ? room.takeSpare(bytes - ownBytes) : () -> {};
    leaveLineUnlessRefused();
    return () -> {
      usedOwnBytes -= ownBytes;
      returnSpare.run();
    };
  }

  private void leaveLineUnlessRefused() {
    if (isInLine && !wasRefused) {
      isInLine = false;
      room.leaveLine();
    }
  }

  private long freeOwnBytes() {
    return Math.max(0, room.ownBytes() - usedOwnBytes);
  }
}
