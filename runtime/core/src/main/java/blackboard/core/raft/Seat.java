package blackboard.core.raft;

import java.util.List;
import java.util.function.ToLongFunction;

/** A member's weight in a count, whether of votes, of copies of an entry or of confirmations. */
class Seat {
  final int node;
  boolean voter;
  boolean gone;

  /**
   * Whether it has agreed to count for nothing until it is named anew; see {@link Raft#abstain}.
   */
  boolean abstains;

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
   * sure ones, or else every voter that has not been declared gone. Those that abstain are not
   * needed either, so long as the rest are a majority.
   */
  static <S extends Seat> long quorumValue(List<S> seats, ToLongFunction<S> value) {
    int voterCount = 0;
    long byEveryVoter = Long.MAX_VALUE;
    int neededCount = 0;
    boolean someAbstain = false;
    for (S seat : seats) {
      if (seat.voter) {
        voterCount++;
        if (seat.abstains && !seat.gone) {
          someAbstain = true;
        } else if (!seat.gone) {
          neededCount++;
          byEveryVoter = Math.min(byEveryVoter, value.applyAsLong(seat));
        }
      }
    }
    boolean areEnough = someAbstain ? 2 * neededCount > voterCount : neededCount > 0;
    long best = areEnough ? byEveryVoter : 0;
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
