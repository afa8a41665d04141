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

  private static final double LARGER = 1.25;

  private final Account memory;
  private final PartnerSizes partners;
  private final Storage storage;
  private final List<Replica> replicas;
  private long reviewedFreeBytes;
  private boolean isSummed;
  private long expectedBytes;
  private long unweighedBytes;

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

  void reviewIfChanged() {
    long freeBytes = memory.freeTupleBytes();
    if (Math.abs(freeBytes - reviewedFreeBytes) >= slackBytes()) {
      reviewedFreeBytes = freeBytes;
      replicas.forEach(Replica::reviewRoom);
    }
  }

  /** Has the next weighing count every replica again. */
  void forgetSum() {
    isSummed = false;
  }

  /** A replica may have what the others' rows leave of the whole account, once they catch up. */
  void weigh(Replica one, int leader, PeerMessage.Holds holds) {
    expectedBytes = expectedBytes() - one.countedBytes();
    // The bookkeeping of all replicas goes on growing a little after they have been weighed.
    long limitBytes = memory.limitBytes() / 64 * 63;
    if (storage.full().isPresent()) {
      // A node that spent its last bytes on a hopeless attempt could not even vote.
      limitBytes = Math.min(limitBytes, memory.heldBytes(Use.TUPLES) + storage.freeBytes() / 2);
    }
    one.weigh(leader, holds, limitBytes - expectedBytes - unweighedBytes + one.unweighedBytes());
    expectedBytes += one.countExpectedBytes();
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
    }
    return expectedBytes;
  }
}
