package blackboard.core.host;

import blackboard.core.log.Entry;
import blackboard.core.machine.Machine;
import blackboard.core.raft.Message.Append;

/**
 * Bounds what a replica takes from a leader that has not said how large their state is. One that
 * has just restarted cannot know until its first commit, for which it may need this very replica.
 * What a replica has saved it must apply, at every start, so it abstains or lets the group wait
 * instead.
 */
final class UnweighedEntries {
  /** So that a group which lacks next to nothing does not wait because of the node's others. */
  private static final long FREE_BYTES = 2 << 10;

  private final NodeRoom room;
  private final Machine machine;

  /** Whether leaders may have stopped heeding its allowance since it was last current. */
  private boolean wasAway = true;

  private long weighedIndex;
  private long bytes;
  private long lastIndex;
  private long refusedTerm;
  private long refusedBytes;
  private int leader;

  UnweighedEntries(NodeRoom room, Machine machine) {
    this.machine = machine;
    this.room = room;
  }

  /** Whether the replica should heed an append, which then counts as taken. */
  boolean admit(int from, Append append, long ownLastIndex) {
    if (append.previousTerm() == append.term()
        && Math.max(append.previousIndex(), append.commitIndex()) <= ownLastIndex) {
      wasAway = false;
    }
    long more = bytesOf(append, ownLastIndex);
    // It stays silent once it has refused, since a leader tells its size to a silent follower.
    long wanted = Math.max(more, append.term() == refusedTerm ? refusedBytes : 0);
    leader = from;
    refusedBytes = 0;
    if (wanted > 0
        && bytes + wanted > FREE_BYTES
        && !room.mayTakeUnweighed(from, wanted, wasAway)) {
      refusedTerm = append.term();
      refusedBytes = wanted;
      return false;
    }
    if (more > 0) {
      bytes += more;
      room.addUnweighed(more);
      lastIndex = append.previousIndex() + append.entries().size();
    }
    return true;
  }

  /** A leader's own entries follow its first commit, by when it knows its size. */
  private long bytesOf(Append append, long ownLastIndex) {
    if (append.previousIndex() > ownLastIndex || append.previousTerm() == append.term()) {
      return 0;
    }
    long knownIndex = Math.max(ownLastIndex, wasAway ? weighedIndex : append.commitIndex());
    long index = append.previousIndex();
    long sum = 0;
    for (Entry entry : append.entries()) {
      if (++index > knownIndex && entry.term() < append.term()) {
        sum += UnappliedEntries.plainLength(entry, machine);
      }
    }
    return sum;
  }

  /** Whether it ignores a leader whose node is known to be larger. */
  boolean areTooMany() {
    return refusedBytes > 0 && room.isLarger(leader);
  }

  /** It has heard how large the state is at an entry. */
  void weighed(long index, boolean fits) {
    wasAway |= !fits;
    weighedIndex = fits ? index : 0;
    refusedBytes = 0;
  }

  /** It leads. */
  void reset() {
    wasAway = false;
    refusedBytes = 0;
  }

  long bytes() {
    return bytes;
  }

  void noteAbsence() {
    wasAway = true;
  }

  /** From now on the node's account has the entries up to this one. */
  void applied(long index) {
    if (bytes > 0 && index >= lastIndex) {
      room.addUnweighed(-bytes);
      bytes = 0;
    }
  }
}
