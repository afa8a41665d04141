package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import org.jspecify.annotations.Nullable;

/**
 * The memory for one call that a server makes on behalf of another. Pages, polls and queries charge
 * what they fetch before they decode it, and are refused as {@code BUSY} when there is no room.
 * They have changed nothing then, and may be made again.
 */
@Internal
public final class ReplyRoom implements AutoCloseable {
  public static final int PAGE_BYTES = 8 << 20;

  /** For a program's own calls. */
  public static final ReplyRoom UNBOUNDED = new ReplyRoom(PAGE_BYTES);

  /** A tuple is held as it came, as a record, and twice as text while that is being written. */
  private static final int COPIES = 4;

  /** What a tuple costs in memory besides its bytes. */
  public static final int TUPLE_BYTES = 100;

  private static final int LEAST_PAGE_BYTES = 64 << 10;

  /** A call this small is never refused, so reads of a few tuples do not queue behind scans. */
  private static final int FREE_BYTES = 16 << 10;

  private final @Nullable Account memory;
  private final @Nullable Charge charge;
  private final int pageBytes;
  private long usedBytes;
  private boolean refused;
  private boolean closed;

  /** It uses what is charged already before it charges more. The caller closes the charge. */
  public ReplyRoom(Account memory, Charge charge) {
    this.memory = memory;
    this.charge = charge;
    // What it could have if it were alone, which is little on a full node.
    long room = memory.freeBytes() + memory.heldBytes(Use.REPLIES);
    room = Math.min(room, memory.readersRoomBytes());
    pageBytes = Math.clamp(room / (3 * COPIES), LEAST_PAGE_BYTES, PAGE_BYTES);
  }

  private ReplyRoom(int pageBytes) {
    this.memory = null;
    this.charge = null;
    this.pageBytes = pageBytes;
  }

  /** Whether a call has failed for lack of room. */
  public synchronized boolean hasRefused() {
    return refused;
  }

  /** What the largest page takes. */
  public long mostBytes() {
    return (COPIES + 2L) * pageBytes;
  }

  /** Charges nothing more, though parts of a call that has ended may still arrive. */
  @Override
  public synchronized void close() {
    closed = true;
  }

  public boolean isBounded() {
    return charge != null;
  }

  public int pageBytes() {
    return pageBytes;
  }

  /** For a page that is read ahead, which outlives the call. Only a few small ones are. */
  public ReplyRoom forLater() {
    return isBounded() ? uncharged(pageBytes) : this;
  }

  /** For pages that some other charge covers. */
  public static ReplyRoom uncharged(int pageBytes) {
    return new ReplyRoom(pageBytes);
  }

  /** Charges for tuples that are about to be decoded and written out. */
  public void takeForTuples(int count, long bytes) {
    take(COPIES * (bytes + (long) TUPLE_BYTES * count));
  }

  public void take(long bytes) {
    if (charge == null) return;
    synchronized (this) {
      usedBytes += bytes;
      long more = usedBytes - FREE_BYTES - charge.bytes();
      if (closed || more <= 0 || charge.tryAdd(more) || addIfAlone(charge, more)) return;
      refused = true;
    }
    throw noRoom();
  }

  public static Refused noRoom() {
    return new Refused(Reason.BUSY, "other replies have taken the memory for this one; retry soon");
  }

  /** For what a call could do without. It leaves half of the room to others. */
  public synchronized boolean takeIfSpare(long bytes) {
    if (memory == null || charge == null || closed) return true;
    long more = usedBytes + bytes - FREE_BYTES - charge.bytes();
    boolean isSpare = memory.freeBytes() - more >= memory.readersRoomBytes() / 2;
    if (more > 0 && !(isSpare && charge.tryAdd(more))) return false;
    usedBytes += bytes;
    return true;
  }

  /** Lets the call use again what it has taken. It stays charged. */
  public synchronized void release(long bytes) {
    if (charge != null) usedBytes -= bytes;
  }

  /**
   * Sets room aside before a take is sent, since its tuples cannot be refused once they have come.
   * Most takes get little or nothing, so together they have at most half of the room on a guess.
   *
   * @param knownBytes the size of the tuple that is next, if an earlier attempt has shown it
   * @return how many bytes of tuples it may bring; 0 if the known tuple has no room yet
   */
  public synchronized int offerForTake(int knownBytes, int mostBytes) {
    if (memory == null || charge == null || closed) return Math.max(knownBytes, mostBytes);
    long spare = memory.freeBytes() - memory.readersRoomBytes() / 2;
    long guess = Math.min(mostBytes, spare / (8 * COPIES));
    long bytes = Math.max(knownBytes, Math.max(guess, FREE_BYTES / COPIES));
    long more = COPIES * bytes - FREE_BYTES - charge.bytes();
    if (more <= 0 || charge.tryAdd(more)) return (int) bytes;
    if (knownBytes == 0) return FREE_BYTES / COPIES;
    return addIfAlone(charge, more) ? (int) bytes : 0;
  }

  /** Gives back what was set aside for a take, but for what it has brought. */
  public synchronized void settleTake(long broughtBytes) {
    if (charge != null && !closed) charge.set(Math.max(0, COPIES * broughtBytes - FREE_BYTES));
  }

  /** Charges what a query may allocate before it is weighed. */
  public Charge takeForQuery(long bytes) {
    Charge working = (memory == null ? new Account(0) : memory).open(Use.QUERIES);
    if (memory == null || working.tryAdd(bytes)) return working;
    synchronized (this) {
      boolean reserved = charge != null && !closed && charge.bytes() - usedBytes >= bytes;
      if (reserved || memory.heldBytes(Use.QUERIES) == 0) {
        working.add(bytes);
        return working;
      }
      refused = true;
    }
    throw new Refused(Reason.BUSY, "other queries have taken the memory for this one; retry soon");
  }

  /** One tuple may be larger than the room, and must still be readable and takeable. */
  private boolean addIfAlone(Charge own, long more) {
    boolean isAlone =
        memory != null
            && memory.heldBytes(Use.REPLIES) - own.bytes()
                <= (own.bytes() + more) / 8 + LEAST_PAGE_BYTES
            && usedBytes <= memory.limitBytes() / 4;
    if (isAlone) own.add(more);
    return isAlone;
  }
}
