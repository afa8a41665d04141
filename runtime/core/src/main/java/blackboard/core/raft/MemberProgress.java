package blackboard.core.raft;

import java.util.ArrayDeque;

/** A leader's record of one member, itself included. */
final class MemberProgress extends Seat {
  enum Mode {
    /** Looking for the last entry that the logs share, one question at a time. */
    PROBING,
    /** Sending entries without waiting, as far as the window allows. */
    STREAMING,
    /** Sending the state, because the entries that the member needs are gone. */
    IMAGE
  }

  private record Batch(long lastIndex, long bytes) {}

  private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
  private long inFlightBytes;

  Mode mode = Mode.STREAMING;
  long nextIndex;

  /** The member holds everything up to here durably. */
  long matchIndex;

  long toldCommitIndex;
  long toldRound;
  long confirmedRound;
  boolean probeDue;

  /** How many ticks in a row the member has owed an answer and given none. */
  int silentTicks;

  /** How often it has come back so lately that it may still be loading its state. */
  int recentReturns;

  /** How often this leader has changed the boot id that is named for it. */
  int namings;

  boolean isAskedToAbstain;

  MemberProgress(int node, long nextIndex) {
    super(node);
    this.nextIndex = nextIndex;
  }

  /** A new name may make it sure again, and so ends its abstention. */
  void name(long id) {
    if (id != namedBootId) {
      namedBootId = id;
      namings++;
      abstains = false;
    }
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  void sent(long lastIndex, long bytes) {
    inFlight.add(new Batch(lastIndex, bytes));
    inFlightBytes += bytes;
    nextIndex = lastIndex + 1;
  }

  void matched(long index) {
    matchIndex = Math.max(matchIndex, index);
    while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlight.removeFirst().bytes();
    }
  }

  void restart(Mode newMode, long newNextIndex) {
    mode = newMode;
    nextIndex = Math.max(newNextIndex, matchIndex + 1);
    probeDue = newMode == Mode.PROBING;
    inFlight.clear();
    inFlightBytes = 0;
  }
}
