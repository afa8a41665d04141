package blackboard.core.room;

import blackboard.core.engine.tuples.LoanRoom;

/** One leader's part of what a space's rounds may borrow on a node. */
public record LeadersLoanRoom(LeadersSurroundings node, int partition) implements LoanRoom {
  /** A lent row is copied several times on its way, and a full node must bear that. */
  private static final int LOANS_PER_ACCOUNT = 48;

  @Override
  public long ownBytes() {
    return node.room().shareOf(node.memory().limitBytes() / LOANS_PER_ACCOUNT);
  }

  @Override
  public long spareBytes() {
    return node.quota().spareLoans.freeBytes(node.nanos());
  }

  @Override
  public boolean hasTurn(long bytes) {
    return node.quota().spareLoans.hasTurn(partition, bytes, node.nanos());
  }

  @Override
  public void leaveLine() {
    node.quota().spareLoans.leave(partition);
  }

  @Override
  public Runnable takeSpare(long bytes) {
    return node.quota().spareLoans.take(bytes, node.nanos());
  }

  @Override
  public long partitionBytes() {
    return node.room().shareOf(node.quota().heldBytes());
  }
}
