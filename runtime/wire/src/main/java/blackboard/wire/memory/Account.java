package blackboard.wire.memory;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that one process holds, by {@link Use}. Whoever is about to take memory charges it here
 * first. Any thread may call it; hot paths charge once for a batch.
 *
 * <p>Tuples stop growing short of the limit. What is left is the reserve, with which a full node
 * still follows its leaders, answers reads and gives tuples up.
 */
public final class Account {
  /** One space may hold this many times the room that is still free for tuples. */
  public static final int QUOTA_TIMES_FREE = 8;

  private static final long FEW_BYTES = 2 << 10;

  private final long limitBytes;
  private final Map<Use, AtomicLong> held = new EnumMap<>(Use.class);
  private final AtomicLong total = new AtomicLong();
  private final AtomicLong forReaders = new AtomicLong();
  private final AtomicLong unbuilt = new AtomicLong();
  private final AtomicLong searches = new AtomicLong();
  private final AtomicLong expected = new AtomicLong();
  private final AtomicLong refusals = new AtomicLong();

  private long partitionBytes;

  public Account(long limitBytes) {
    this.limitBytes = limitBytes;
    for (Use use : Use.values()) {
      held.put(use, new AtomicLong());
    }
  }

  /** The rest of the heap is for the collector to work in. */
  public static Account forHeap(long heapBytes) {
    return new Account(heapBytes / 4 * 3);
  }

  /** What a new space may take of so much free room. */
  public static long quotaOf(long freeBytes) {
    return freeBytes / (QUOTA_TIMES_FREE + 1) * QUOTA_TIMES_FREE;
  }

  /** Starts a charge of nothing. */
  public Charge open(Use use) {
    return new Charge(this, use);
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** The most that tuples may take. The rest is the reserve, which grows less than the heap. */
  public long tuplesLimitBytes() {
    return forTuples(limitBytes);
  }

  /** The same in an account with this limit. */
  public static long forTuples(long limitBytes) {
    return limitBytes - Math.min(limitBytes / 6, (512 << 20) + limitBytes / 32);
  }

  /**
   * How much more may go to rows that only an old state holds; negative if they should give way.
   * They grow as fast as a log is replayed, so they get only half of the reserve.
   */
  public long freeOldStateBytes() {
    return (limitBytes + tuplesLimitBytes()) / 2 - total.get();
  }

  /** The size of the regions into which G1 cuts a heap with this limit. */
  public int regionBytes() {
    return Math.clamp(Long.highestOneBit(limitBytes / 3 * 4 / 2048), 1 << 20, 32 << 20);
  }

  /**
   * How much more tuples may take; negative past the limit. Old versions give way to them. Tasks
   * that wait for room must not take it from themselves, so they count only beyond the reserve.
   */
  public long freeTupleBytes() {
    long taskBytes = Math.min(heldBytes(Use.TASKS), limitBytes - tuplesLimitBytes());
    return Math.min(
        tuplesLimitBytes() - heldBytes(Use.TUPLES),
        limitBytes - total.get() + heldBytes(Use.VERSIONS) + taskBytes);
  }

  /** How much more a restore or a new program may bring, which need not leave the reserve. */
  public long freeTupleBytesWithReserve() {
    return withReserve(limitBytes) - heldBytes(Use.TUPLES);
  }

  /** The most that tuples may then take in an account with this limit. */
  public static long withReserve(long limitBytes) {
    return limitBytes - limitBytes / 32;
  }

  /** Notes a change in the bytes that were accepted from other nodes, and are yet to be stored. */
  public void expectTuples(long bytes) {
    expected.addAndGet(bytes);
  }

  /**
   * Whether so many more of those may be accepted. This is the last line, behind all that senders
   * are told of the room. A few bytes always may, since they may be what frees some.
   */
  public boolean mayExpectTuples(long bytes) {
    // Stored rows take more, but a follower that is only slow must reach its allowance.
    long storedBytes = expected.get() / 8 * 9;
    return bytes <= FEW_BYTES || heldBytes(Use.TUPLES) + storedBytes + bytes <= lastLineBytes();
  }

  /** Whether those and so many more would fit even if each took many times its bytes. */
  public boolean couldExpectTimes(int times, long bytes) {
    return heldBytes(Use.TUPLES) + times * (expected.get() + bytes) <= lastLineBytes();
  }

  /** Whether the heap could bear them at all, for what must not be refused if it can be helped. */
  public boolean couldSurviveTuples(long bytes) {
    return bytes <= FEW_BYTES
        || heldBytes(Use.TUPLES) + expected.get() + bytes <= limitBytes / 8 * 9;
  }

  /** The bookkeeping of all replicas may still grow a little past this. */
  public long lastLineBytes() {
    return limitBytes / 64 * 63;
  }

  /** Notes a change in the {@link PartitionCosts}. They take their room from tuples. */
  public synchronized void addPartitions(long bytes) {
    long before = Math.max(partitionBytes, PartitionCosts.FREE_BYTES);
    partitionBytes += bytes;
    add(Use.TUPLES, Math.max(partitionBytes, PartitionCosts.FREE_BYTES) - before);
  }

  /** Whether the {@link PartitionCosts} could double, as when a node leads all that it follows. */
  public synchronized boolean hasRoomToLeadAll() {
    return 2 * partitionBytes <= PartitionCosts.FREE_BYTES || partitionBytes <= freeTupleBytes();
  }

  /** Notes a change in what is charged for tasks that do not exist, as a follower's do not. */
  public void addUnbuilt(long bytes) {
    unbuilt.addAndGet(bytes);
  }

  /** Notes a change in what leaders keep for searches that wait or go on. */
  public void addSearches(long bytes) {
    searches.addAndGet(bytes);
  }

  public long freeSearchBytes() {
    return limitBytes / 8 - searches.get();
  }

  /** How much more of the heap tasks may take, whether or not they have been charged. */
  public long freeTaskBytes() {
    return limitBytes - heldBytes(Use.TUPLES) - heldBytes(Use.TASKS) + unbuilt.get();
  }

  /** How much more {@link Use#TASKS} may take. Half is left for the inputs that tasks wait for. */
  public long freeWaitBytes() {
    return (limitBytes - heldBytes(Use.TUPLES)) / 2 - heldBytes(Use.TASKS);
  }

  public long heldBytes() {
    return total.get();
  }

  public long heldBytes(Use use) {
    return counter(use).get();
  }

  /** The most that pins, watches, replies and queries may hold together. */
  public long readersLimitBytes() {
    return limitBytes / 3;
  }

  /** What {@link Charge#tryAdd} would grant now for pins, watches, replies or queries. */
  public long freeBytes() {
    return Math.max(0, readersRoomBytes() - forReaders.get());
  }

  /** What those four may hold together now, which on a full node is less than their limit. */
  public long readersRoomBytes() {
    long room = Math.max(limitBytes - (total.get() - forReaders.get()), limitBytes / 16);
    return Math.min(room, readersLimitBytes());
  }

  /** How often a charge has been refused. */
  public long refusals() {
    return refusals.get();
  }

  synchronized boolean tryAdd(Use use, long bytes) {
    if (bytes > (use.isForReaders() ? freeBytes() : limitBytes - total.get())) {
      refusals.incrementAndGet();
      return false;
    }
    add(use, bytes);
    return true;
  }

  private AtomicLong counter(Use use) {
    return Objects.requireNonNull(held.get(use));
  }

  void add(Use use, long bytes) {
    counter(use).addAndGet(bytes);
    total.addAndGet(bytes);
    if (use.isForReaders()) {
      forReaders.addAndGet(bytes);
    }
  }
}
