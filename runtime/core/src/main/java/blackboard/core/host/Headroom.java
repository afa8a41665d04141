package blackboard.core.host;

import blackboard.core.limits.HostTimings;
import blackboard.core.raft.Message;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.ImageOffer;
import java.util.function.BooleanSupplier;

/**
 * Keeps a replica from catching up with a state that would end its node. A leader soon stops
 * heeding the allowance of one that is away, so the state may have outgrown it meanwhile. It then
 * ignores the leader, and to consensus that is no more than lost messages.
 */
final class Headroom {
  /** A smaller state is not worth a leader's word to a member that has been keeping up. */
  static final long LITTLE_BYTES = 256 << 10;

  /** This leaves time to abstain and to withdraw, and ends before the leader gives up. */
  static final int MOST_IGNORED_PROBES =
      HostTimings.SILENT_FOLLOWER_MILLIS / HostTimings.LEADER_TICK_MILLIS * 3 / 4;

  private enum State {
    FITS,
    OUTGROWN,
    /** It fits again, but the log leads through the states that did not. */
    WANTS_IMAGE
  }

  private State state = State.FITS;

  /** Whether the whole node was outgrown while it was away, which no leader's word will show. */
  private boolean distrustsLog;

  /** Whether a leader's word has come while the node could not judge it. */
  private boolean isUndecided;

  // The leader's state that this replica is on its way to.
  private long comingIndex;
  private long comingBytes;

  private long ignoredTerm;
  private long ignoredProbes;
  private long commitIndexAtFirstProbe;

  boolean isOutgrown() {
    return state == State.OUTGROWN;
  }

  boolean wantsImage() {
    return state == State.WANTS_IMAGE;
  }

  boolean isUndecided() {
    return isUndecided;
  }

  /** Whether it does not catch up by the log for now. */
  boolean waits() {
    return isUndecided || state != State.FITS;
  }

  /** It ignores what would make it catch up, until {@link #resume}. */
  void putOff() {
    isUndecided = true;
  }

  /** The leader repeats its word before each attempt. */
  void resume() {
    isUndecided = false;
  }

  long comingIndex() {
    return comingIndex;
  }

  /** What it will hold once it has applied more than this index. */
  long comingBytes(long appliedIndex) {
    return appliedIndex < comingIndex ? comingBytes : 0;
  }

  /** Takes the leader's word on its state, and whether this replica's log lacks some of that. */
  void hear(long index, long sizeBytes, boolean fits, boolean lacks) {
    if (!lacks) {
      reset();
    } else if (!fits) {
      state = State.OUTGROWN;
    } else if (state == State.OUTGROWN || distrustsLog) {
      state = State.WANTS_IMAGE;
    }
    // A leader names the peak of its log and then its present size, and a replay passes both.
    long peakBytes = state == State.FITS && index == comingIndex ? comingBytes : 0;
    comingIndex = index;
    comingBytes = isOutgrown() ? 0 : Math.max(sizeBytes, peakBytes);
  }

  /**
   * Whether the replica should heed a message.
   *
   * @param isSpare whether the other voters that it can reach are a majority
   */
  boolean admits(Message message, long lastIndex, boolean diskIsFull, BooleanSupplier isSpare) {
    if (!(message instanceof Append append)) {
      return !(message instanceof ImageOffer && (isOutgrown() || isUndecided));
    }
    boolean isBehind = append.commitIndex() > lastIndex;
    boolean wouldCatchUp = isBehind || append.previousIndex() > lastIndex;
    if (isUndecided && wouldCatchUp) {
      return false;
    } else if (state == State.FITS) {
      return !(wouldCatchUp && diskIsFull) || isNeeded(append, isSpare);
    } else if (isBehind) {
      return wantsImage() && append.previousIndex() == 0 && append.entries().isEmpty();
    }
    // A new leader may need it to learn what is committed, and can tell no size until then.
    return wantsImage() || isNeeded(append, isSpare);
  }

  /** Entries that may not fit are a last resort, for a leader that has found no other way. */
  private boolean isNeeded(Append append, BooleanSupplier isSpare) {
    // Rivals that reach only this replica depose each other, so the count outlasts barren terms.
    if (append.term() != ignoredTerm && append.commitIndex() > commitIndexAtFirstProbe) {
      ignoredProbes = 0;
      commitIndexAtFirstProbe = append.commitIndex();
    }
    ignoredProbes += append.probe() ? 1 : 0;
    ignoredTerm = append.term();
    return ignoredProbes > MOST_IGNORED_PROBES || !isSpare.getAsBoolean();
  }

  void distrustLog() {
    distrustsLog = true;
  }

  /** It has begun to take an image, lacks nothing, or leads. */
  void reset() {
    distrustsLog = false;
    state = State.FITS;
  }
}
