package blackboard.core.mesh;

import blackboard.core.limits.HostTimings;
import blackboard.core.mesh.Handshake.Receipt;
import java.util.Optional;

/**
 * Judges whether the frames that this node sends on one link arrive. Beats cannot show that, since
 * they are small and travel the other way; a link with a wrong MTU passes all of them.
 *
 * <p>Time is counted in ticks and progress in bytes, so neither a pause nor a long frame looks like
 * a stall. A link that has stalled stays <i>failed</i> until a large frame has passed on a new
 * connection. journal/a-link-must-deliver.md has the measurements.
 */
final class Delivery {
  /** This is several packets at any MTU, so that a link which loses many seldom passes. */
  static final int PROOF_BYTES = 64 << 10;

  /** This is more than one packet even of 9,000 bytes. */
  static final int TRIAL_BYTES = 12 << 10;

  static final String FAILURE = "it beats, but what is sent to it does not arrive";

  private static final int MOST_DOUBLINGS = 6;

  private final LinkStalls pauses = new LinkStalls();
  private long sentFrames;

  /** The count of frames up to the last urgent one. */
  private long urgentFrames;

  private long readFrames;
  private long readBytes;
  private int stalledMillis;
  private int provingMillis;
  private boolean hasFailed;

  /**
   * A proof gets twice as long for each earlier one that was still arriving when its time ended.
   */
  private int doublings;

  /** For how long a failed link is left alone, if the node can do without it. */
  private int restMillis;

  /** The time since the link last failed or came back. */
  private long sinceChangeMillis = HostTimings.RELAPSE_MILLIS;

  boolean hasFailed() {
    return hasFailed;
  }

  /** How the link shows that it loses packets, if it does, in words for a user. */
  Optional<String> loss() {
    if (hasFailed) {
      return Optional.of(FAILURE);
    } else if (sinceChangeMillis < RecentCount.MEMORY_MILLIS) {
      return Optional.of(
          "until %d s ago, what was sent to it did not arrive"
              .formatted(Math.ceilDiv(sinceChangeMillis, 1000)));
    } else if (pauses.areFrequent()) {
      return Optional.of(
          "what was sent to it was held up for %d ms or more %d times in %d s"
              .formatted(
                  LinkStalls.LEAST_MILLIS, pauses.count(), RecentCount.MEMORY_MILLIS / 1000));
    }
    return Optional.empty();
  }

  /** Whether a frame is overdue, though perhaps not yet for long enough to fail the link. */
  boolean isPaused() {
    return pauses.isPaused();
  }

  boolean isResting() {
    return hasFailed && sinceChangeMillis < restMillis;
  }

  /** Whether the present connection has yet to carry the frame that may end a failure. */
  boolean owesProof() {
    return hasFailed && sentFrames == 0;
  }

  boolean awaitsReceipt() {
    return readFrames < sentFrames;
  }

  boolean awaitsUrgentReceipt() {
    return readFrames < urgentFrames;
  }

  void beginConnection() {
    urgentFrames = 0;
    sentFrames = 0;
    readFrames = 0;
    readBytes = 0;
    stalledMillis = 0;
    provingMillis = 0;
  }

  void frameSent() {
    sentFrames++;
  }

  /** Marks the last frame as urgent. */
  void urge() {
    urgentFrames = sentFrames;
  }

  void tick(int millis) {
    sinceChangeMillis += millis;
    pauses.tick(millis);
  }

  /**
   * Notes what the peer has read, and returns whether the connection must be given up.
   *
   * @param awakeMillis for how long the peer is known to have run since its last receipt
   * @param roundTripMillis the least time that any receipt for a frame can take
   */
  boolean stalls(Receipt receipt, int awakeMillis, long roundTripMillis, int patienceMillis) {
    boolean moves = receipt.frames() > readFrames || receipt.bytes() > readBytes;
    readFrames = receipt.frames();
    readBytes = receipt.bytes();
    boolean isAwaited = readFrames < sentFrames && !receipt.pushesBack();
    stalledMillis = isAwaited && !moves ? stalledMillis + awakeMillis : 0;
    pauses.note(isAwaited, moves, awakeMillis, roundTripMillis);
    provingMillis = isAwaited && hasFailed ? provingMillis + awakeMillis : 0;
    if (readFrames > 0) {
      recover();
    }
    long mostMillis = Math.max(HostTimings.STALLED_LINK_MILLIS + roundTripMillis, patienceMillis);
    if (stalledMillis <= mostMillis) {
      if (!hasFailed || provingMillis <= mostMillis << doublings) {
        return false;
      }
      doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
    }
    if (!hasFailed) {
      hasFailed = true;
      restMillis =
          sinceChangeMillis >= HostTimings.RELAPSE_MILLIS
              ? 0
              : Math.clamp(
                  2L * restMillis,
                  HostTimings.STALLED_LINK_MILLIS,
                  HostTimings.LONGEST_REST_MILLIS);
      sinceChangeMillis = 0;
    }
    return true;
  }

  void recover() {
    if (hasFailed) {
      hasFailed = false;
      doublings = 0;
      sinceChangeMillis = 0;
    }
  }
}
