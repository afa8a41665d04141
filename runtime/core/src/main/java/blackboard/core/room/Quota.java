package blackboard.core.room;

import blackboard.core.machine.Allowance;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One space's part of a node's memory. A space may hold a fixed multiple of what is still free
 * (Choudhury and Hahne's dynamic threshold), so one alone gets most of the node, and however it
 * grows, some is left for the others. Any thread may use it.
 */
public final class Quota {
  private static final int TIMES_FREE = Account.QUOTA_TIMES_FREE;
  private static final int TIMES_FREE_WITH_SPARE = 16;

  /** A live space needs an eighth of its size free in order to take writes at all. */
  private static final int LIVE_PART_KEPT_FREE = 5;

  /** However small the live spaces are, a restore leaves them this part of the room for tuples. */
  private static final int LEAST_PART_KEPT_FREE = 32;

  final Account account;

  /** While the space is being restored beside live ones, what it must leave free; else 0. */
  private volatile long keptFreeBytes;

  /** What the space's replicas here hold. */
  final AtomicLong heldBytes = new AtomicLong();

  /** What their channels have under way will take this much once it has arrived. */
  final AtomicLong comingBytes = new AtomicLong();

  /** More is set aside for a moment, until commits and acknowledgements have come in. */
  final AtomicLong passingBytes = new AtomicLong();

  final SpareLoans spareLoans;

  public final Answers answers = new Answers();

  final AtomicInteger replicaCount = new AtomicInteger();

  final OldStateBudget.Tally oldStates = new OldStateBudget.Tally();

  public Quota(Account account) {
    this.account = account;
    spareLoans = new SpareLoans(account);
  }

  /** What a space may hold on a node that has no other. */
  public static long ofLoneSpace(Account account) {
    return Account.quotaOf(account.tuplesLimitBytes());
  }

  /** For one of the space's replicas that has this size. */
  Allowance allowance(long sizeBytes) {
    return new Allowance(
        sizeBytes + freeBytes(TIMES_FREE),
        sizeBytes + freeBytes(TIMES_FREE_WITH_SPARE),
        sizeBytes + account.freeTupleBytes(),
        sizeBytes + freeBytesToLimit(),
        0,
        false);
  }

  private long freeBytesToLimit() {
    long keptBytes = keptFreeBytes;
    return keptBytes == 0
        ? account.freeTupleBytesWithReserve()
        : account.tuplesLimitBytes() - account.heldBytes(Use.TUPLES) - keptBytes;
  }

  /** Keeps a restore from filling the node so far that these spaces could not grow. */
  public void leaveRoomFor(List<Quota> live) {
    keptFreeBytes =
        live.stream()
            .mapToLong(it ->
                Math.max(
                    it.heldBytes() / LIVE_PART_KEPT_FREE,
                    account.tuplesLimitBytes() / LEAST_PART_KEPT_FREE))
            .max()
            .orElse(0);
  }

  /** How many of the space's replicas this node has. */
  public int replicaCount() {
    return replicaCount.get();
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  /** How much the space may still grow here. */
  public long freeBytes() {
    return freeBytes(TIMES_FREE);
  }

  /** Why clients cannot write to the space here, in words for a user, if so. */
  public Optional<String> full() {
    return freeBytes(TIMES_FREE) > 0 ? Optional.empty() : Optional.of(reason());
  }

  String reason() {
    return "its memory is full (this space holds %d MiB, and all spaces %d of %d MiB); %s"
        .formatted(
            heldBytes.get() >> 20,
            account.heldBytes(Use.TUPLES) >> 20,
            account.tuplesLimitBytes() >> 20,
            Remedy.USUAL);
  }

  /** The growth after which the space would hold so many times what is then free. */
  private long freeBytes(int times) {
    return (times * account.freeTupleBytes() - heldBytes.get()) / (times + 1);
  }
}
