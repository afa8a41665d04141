package blackboard.core.raft;

import java.util.List;
import java.util.function.ToLongFunction;

/** A member's weight in a count, whether of votes, of copies of an entry or of confirmations. */
class Seat {
  final int node;
  boolean voter;
  boolean gone;

  /**
   * The member's own word. Until it has answered it counts for nothing, so nothing is lost by
   * assuming this.
   */
  boolean claimsSure = true;

  /** 0 until the member has answered. */
  long bootId;

  /** As in the counting replica's newest members. */
  long namedBootId;

  Seat(int node) {
    this.node = node;
  }

  /** A folder cannot know that its node has since run on another, but the log does. */
  boolean isSure() {
    return claimsSure && (bootId == 0 || !isSupplanted(bootId, namedBootId));
  }

  static boolean isSupplanted(long bootId, long namedBootId) {
    return namedBootId != 0 && namedBootId != bootId;
  }

  /**
   * The highest value that a quorum has reached. A quorum is a majority of all voters counting only
   * sure ones, or else every voter that has not been declared gone.
   */
  static <S extends Seat> long quorumValue(List<S> seats, ToLongFunction<S> value) {
    int voterCount = 0;
    long byEveryVoter = Long.MAX_VALUE;
    for (S seat : seats) {
      if (seat.voter) {
        voterCount++;
        if (!seat.gone) {
          byEveryVoter = Math.min(byEveryVoter, value.applyAsLong(seat));
        }
      }
    }
    long best = byEveryVoter == Long.MAX_VALUE ? 0 : byEveryVoter;
    for (S seat : seats) {
      long candidate = value.applyAsLong(seat);
      if (candidate > best && 2 * sureVotersAt(seats, value, candidate) > voterCount) {
        best = candidate;
      }
    }
    return best;
  }

  private static <S extends Seat> int sureVotersAt(
      List<S> seats, ToLongFunction<S> value, long least) {
    int count = 0;
    for (S seat : seats) {
      if (seat.voter && seat.isSure() && !seat.gone && value.applyAsLong(seat) >= least) {
        count++;
      }
    }
    return count;
  }
}
