package blackboard.client.transport;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory for one call that a server makes on behalf of another. Pages, polls and queries charge
 * a guess for what they fetch, and then whatever more their records and text are {@linkplain
 * #measure measured} to take. Without room they are refused as {@code BUSY}, and may be made again.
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

  private static final int SHORTEST_PAGE_BYTES = 1 << 10;
  private static final int SHORTENING = 8;

  private final @Nullable Account memory;
  private final @Nullable Charge charge;
  private final int pageBytes;
  private final boolean isShortened;
  private final LongSupplier requestBytes;

  /** What was charged before the call began, which a take keeps for its reply. */
  private long reservedBytes;

  private long usedBytes;

  /**
   * The part of what is used that was guessed for records and text, and that none has taken yet.
   */
  private long guessedBytes;

  private boolean isDense;
  private int mostTuples;
  private @Nullable Refused refusal;
  private boolean closed;

  /** It uses what is charged already before it charges more. The caller closes the charge. */
  public ReplyRoom(Account memory, Charge charge) {
    this(memory, charge, PAGE_BYTES, () -> 0);
  }

  /**
   * The same, with pages of no more than so many stored bytes.
   *
   * @param requestBytes what is charged for requests as they came, which are no rivals for room
   */
  public ReplyRoom(Account memory, Charge charge, int mostPageBytes, LongSupplier requestBytes) {
    this.requestBytes = requestBytes;
    reservedBytes = charge.bytes();
    isShortened = mostPageBytes < PAGE_BYTES;
    this.memory = memory;
    this.charge = charge;
    // What it could have if it were alone, which is little on a full node.
    long room = memory.freeBytes() + memory.heldBytes(Use.REPLIES);
    room = Math.min(room, memory.readersRoomBytes());
    pageBytes =
        Math.min(mostPageBytes, Math.clamp(room / (3 * COPIES), LEAST_PAGE_BYTES, PAGE_BYTES));
  }

  private ReplyRoom(int pageBytes) {
    this.memory = null;
    this.charge = null;
    this.pageBytes = pageBytes;
    isShortened = false;
    requestBytes = () -> 0;
  }

  /** Why the call has failed, if that was for lack of room. */
  public synchronized Optional<Refused> refusal() {
    return Optional.ofNullable(refusal);
  }

  /** A size of page with which a refused call may fit, if its tuples took more than was guessed. */
  public synchronized OptionalInt shorterPage() {
    return isDense && mostTuples > 1 && pageBytes > SHORTEST_PAGE_BYTES
        ? OptionalInt.of(pageBytes / SHORTENING)
        : OptionalInt.empty();
  }

  /** Whether a usual page has been too much for this call. */
  public boolean isShortened() {
    return isShortened;
  }

  /** Gives back what was reserved, unless the call has begun to use it. It may wait for long. */
  public synchronized void dropReservation() {
    if (charge != null && !closed && usedBytes <= FREE_BYTES && charge.bytes() == reservedBytes)
      charge.close();
    reservedBytes = 0;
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

  /** Charges a guess for tuples that are about to be decoded and written out. */
  public void takeForTuples(int count, long bytes) {
    if (charge == null) return;
    long copyBytes = bytes + (long) TUPLE_BYTES * count;
    synchronized (this) {
      take(COPIES * copyBytes);
      guessedBytes += (COPIES - 1) * copyBytes;
    }
  }

  /** Notes how many tuples the reply is to have. */
  public void expect(int tuples) {
    if (charge == null) return;
    synchronized (this) {
      mostTuples = Math.max(mostTuples, tuples);
    }
  }

  /** Charges for records or text as they are made, as far as no guess has covered them. */
  public void measure(long bytes) {
    if (charge == null) return;
    synchronized (this) {
      long more = bytes - guessedBytes;
      guessedBytes = Math.max(0, -more);
      if (more > 0) {
        isDense = true;
        take(more);
      }
    }
  }

  public void take(long bytes) {
    if (memory == null || charge == null) return;
    synchronized (this) {
      usedBytes += bytes;
      long more = usedBytes - FREE_BYTES - charge.bytes();
      if (closed || more <= 0 || charge.tryAdd(more) || addIfAlone(charge, more)) return;
      refusal = isAlone(memory, charge.bytes(), more) ? tooLarge() : noRoom();
      throw refusal;
    }
  }

  private Refused tooLarge() {
    return new Refused(
        Reason.TOO_LARGE,
        "as records and JSON this takes over %d MiB, which this node cannot spare; use fewer or smaller tuples, or a node with a larger heap"
            .formatted(usedBytes >> 20));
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
    if (charge == null || closed) return;
    usedBytes = COPIES * broughtBytes;
    guessedBytes = usedBytes - broughtBytes;
    charge.set(Math.max(reservedBytes, usedBytes - FREE_BYTES));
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
      refusal =
          new Refused(Reason.BUSY, "other queries have taken the memory for this one; retry soon");
      throw refusal;
    }
  }

  /** One tuple may be larger than the room, and must still be readable and takeable. */
  private boolean addIfAlone(Charge own, long more) {
    if (memory == null || !isAlone(memory, own.bytes(), more)) return false;
    long freeBytes = memory.tuplesLimitBytes() - (memory.heldBytes() - own.bytes());
    // Even a full node has so much, with what is left to its collector.
    if (usedBytes > Math.max(freeBytes, memory.limitBytes() / 3)) return false;
    own.add(more);
    return true;
  }

  private boolean isAlone(Account memory, long ownBytes, long more) {
    return memory.heldBytes(Use.REPLIES) - requestBytes.getAsLong() - ownBytes
        <= (ownBytes + more) / 8 + LEAST_PAGE_BYTES;
  }
}
