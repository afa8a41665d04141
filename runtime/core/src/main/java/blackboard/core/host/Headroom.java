package blackboard.core.host;

import blackboard.core.raft.Message;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.ImageOffer;

/**
 * Keeps a replica from catching up with a state that would end its node. A leader soon stops
 * heeding the allowance of one that is away, so the state may have outgrown it meanwhile. It then
 * ignores the leader, and to consensus that is no more than lost messages.
 */
final class Headroom {
  /** A smaller state is not worth a leader's word to a member that has been keeping up. */
  static final long LITTLE_BYTES = 256 << 10;

  private enum State {
    FITS,
    OUTGROWN,
    /** It fits again, but the log leads through the states that did not. */
    WANTS_IMAGE
  }

  private State state = State.FITS;

  /** Whether the whole node was outgrown while it was away, which no leader's word will show. */
  private boolean distrustsLog;

  // The leader's state that this replica is on its way to.
  private long comingIndex;
  private long comingBytes;

  boolean isOutgrown() {
    return state == State.OUTGROWN;
  }

  boolean wantsImage() {
    return state == State.WANTS_IMAGE;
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

  /** A new leader may need it to learn what is committed, and can tell no size until then. */
  boolean admits(Message message, long lastIndex) {
    if (state == State.FITS) {
      return true;
    }
    if (message instanceof Append append && append.commitIndex() > lastIndex) {
      return wantsImage() && append.previousIndex() == 0 && append.entries().isEmpty();
    }
    return !(message instanceof ImageOffer) || wantsImage();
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
