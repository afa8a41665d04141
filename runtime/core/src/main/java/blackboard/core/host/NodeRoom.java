package blackboard.core.host;

import blackboard.core.log.Storage;
import blackboard.core.mesh.PeerMessage;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.util.List;

/** Tells a node's replicas how much room they have together, as that changes or a leader asks. */
final class NodeRoom {
  /** Leaders hear of a change in this node's room once it is this part of what is free. */
  private static final int ROOM_PARTS = 64;

  private static final long LEAST_ROOM_CHANGE_BYTES = 16 << 10;

  /**
   * A small row takes several times its entry's bytes, with its place in the store and its tasks.
   */
  private static final int STORED_TIMES_LOGGED = 8;

  /** The same at the very most. */
  private static final int MOST_TIMES_FILED = 16;

  private static final double LARGER = 1.25;

  private final Account memory;
  private final PartnerSizes partners;
  private final Storage storage;
  private final List<Replica> replicas;
  private long reviewedFreeBytes;
  private boolean isSummed;
  private long expectedBytes;

  /** What tuples take beside the committed rows: their tasks, and what leaders have added. */
  private long besideRowsBytes;

  private long unweighedBytes;
  private long unweighedFileBytes;

  /** The list is the host's own, and changes as replicas open and close. */
  NodeRoom(Account memory, Storage storage, PartnerSizes partners, List<Replica> replicas) {
    this.partners = partners;
    this.memory = memory;
    this.storage = storage;
    this.replicas = replicas;
  }

  /** A smaller change of the free room is no news. */
  long slackBytes() {
    return Math.max(LEAST_ROOM_CHANGE_BYTES, Math.abs(memory.freeTupleBytes()) / ROOM_PARTS);
  }

  /** What a start may load beyond the present tuples. The reserve has room for the least. */
  long spareAtStartBytes() {
    long reserveBytes = memory.limitBytes() - memory.tuplesLimitBytes();
    return Math.max(reserveBytes / 4 * 3, memory.freeTupleBytes() / 2);
  }

  void reviewIfChanged() {
    long freeBytes = memory.freeTupleBytes();
    if (Math.abs(freeBytes - reviewedFreeBytes) >= slackBytes()) {
      reviewedFreeBytes = freeBytes;
      forgetSum();
      replicas.forEach(Replica::reviewRoom);
    }
  }

  /** Has the next weighing count every replica again. */
  void forgetSum() {
    isSummed = false;
  }

  /** A replica may have what the others' rows leave of the whole account, once they catch up. */
  void weigh(Replica one, int leader, PeerMessage.Holds holds) {
    long othersBytes = expectedBytes() - one.countedBytes();
    long limitBytes = memory.lastLineBytes();
    if (storage.full().isPresent()) {
      // A node that spent its last bytes on a hopeless attempt could not even vote.
      limitBytes = Math.min(limitBytes, memory.heldBytes(Use.TUPLES) + storage.freeBytes() / 2);
    }
    long roomBytes =
        limitBytes - othersBytes - besideRowsBytes - unweighedBytes + one.unweighedBytes();
    // A file says little of what its rows will take, so a close call waits until all have loaded.
    long loadingBytes = Math.max(0, unweighedFileBytes - one.unweighedFileBytes());
    boolean isClose =
        holds.sizeBytes() <= roomBytes
            && holds.sizeBytes() > roomBytes - MOST_TIMES_FILED * loadingBytes;
    if (isClose || (one.isUndecided() && isLoading())) {
      one.putOffWeighing(holds);
    } else {
      one.weigh(leader, holds, roomBytes);
    }
    expectedBytes = othersBytes + one.countExpectedBytes();
  }

  /** Whether some replica is reading a state of unknown size from this node's disk. */
  boolean isLoading() {
    var _ = expectedBytes();
    return unweighedFileBytes > 0;
  }

  /**
   * Whether a replica may take so many more bytes of {@link UnweighedEntries}. Nodes that are alike
   * fill together, so a long log of theirs is one of updates, and must keep no group from serving.
   */
  boolean mayTakeUnweighed(int leader, long bytes, boolean wasAway) {

    long freeBytes =
        Math.min(
            memory.freeTupleBytesWithReserve(),
            Account.withReserve(memory.limitBytes()) - expectedBytes());
    long mostBytes =
        wasAway ? freeBytes / STORED_TIMES_LOGGED : Math.max(freeBytes, memory.limitBytes() / 4);
    if (unweighedBytes + bytes <= mostBytes) {
      return true;
    }
    partners.askIfDue(leader);
    return partners.limitBytes(leader).isPresent() && !isLarger(leader);
  }

  void addUnweighed(long bytes) {
    unweighedBytes += bytes;
  }

  boolean isLarger(int node) {
    return partners.limitBytes(node).orElse(0L) > LARGER * memory.limitBytes();
  }

  /** Thousands may be weighed at once, so the sum is not taken anew for each. */
  private long expectedBytes() {
    if (!isSummed) {
      isSummed = true;
      expectedBytes = replicas.stream().mapToLong(Replica::countExpectedBytes).sum();
      // A state that is being restored is charged before it counts as stored.
      if (replicas.stream().noneMatch(Replica::isRestoring)) {
        long storedBytes = replicas.stream().mapToLong(Replica::storedBytes).sum();
        besideRowsBytes = Math.max(0, memory.heldBytes(Use.TUPLES) - storedBytes);
      }
      unweighedFileBytes = replicas.stream().mapToLong(Replica::unweighedFileBytes).sum();
    }
    return expectedBytes;
  }
}
