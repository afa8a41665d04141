package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Balance;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Reply;
import blackboard.wire.space.RequestId;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replies that no client will ever be done with, such as those under idempotency keys, in the
 * order in which they were given. There may be millions. Filed by their random sessions, each would
 * cost every replica a copy of a cold page; here all go to the last one, and only the leader keeps
 * an index, which it builds from the rows.
 *
 * <p>They lie among the rows of {@link Sessions}, which sweeps them, under numbers that no request
 * can have. Each holds a time, a session, a sequence number and a reply.
 */
final class ReplyLog {
  private static final long KEY = Long.MAX_VALUE;
  private static final long FIRST_ROW = Long.MIN_VALUE;
  private static final int LEAST_SLOTS = 16;

  /** A backup drops a larger reply, which a small node would not accept in one call. */
  private static final int MOST_SAVED_BYTES = 8 << 20;

  private static final long HASH_BITS = 0xffff_ffff_0000_0000L;

  private static final byte[] DROPPED =
      Outgoing.REPLIES.encode(
          new Reply.Refused(Reply.Why.EXPIRED, "it was applied, and its reply is gone"));

  /** An encoded reply begins with the number of its case, which fits one byte. */
  private static final byte REMEMBERED_TAG =
      Outgoing.REPLIES.encode(new Reply.Remembered(new byte[0]))[0];

  /** A reply, and when it was given. */
  record Entry(long millis, byte[] reply) {}

  private final Store store;

  /**
   * An open hash table, or empty until it is needed. A slot has half of a hash, and how far its row
   * is past {@link #baseRow}. Slots of rows that were swept stay until it is next built.
   */
  private long[] slots = {};

  private int usedSlots;
  private long baseRow;
  private long nextRow;

  ReplyLog(Store store) {
    this.store = store;
  }

  /** The latest, since an id is used again once its key has been forgotten. */
  @Nullable Entry find(RequestId id) {
    prepare();
    long hash = hash(id.session(), id.sequence());
    Entry latest = null;
    for (int at = home(hash); slots[at] != 0; at = next(at)) {
      byte[] row =
          ((slots[at] ^ hash) & HASH_BITS) == 0
              ? store.get(Trees.SESSIONS, KEY, KEY, baseRow + (slots[at] & ~HASH_BITS))
              : null;
      if (row != null) {
        var in = new Input(row);
        if (readSession(in).equals(id.session()) && in.varLong() == id.sequence()) {
          latest = new Entry(new Input(row).varLong(), in.raw(in.remaining()));
        }
      }
    }
    return latest;
  }

  /** The row of the next reply that is added. */
  long nextRow() {
    prepare();
    return nextRow;
  }

  static byte[] replyAt(Store store, long row) {
    var in = new Input(Objects.requireNonNull(store.get(Trees.SESSIONS, KEY, KEY, row)));
    var _ = readSession(in);
    long _ = in.varLong();
    return in.raw(in.remaining());
  }

  static boolean holds(Row row) {
    return row.high() == KEY && row.low() == KEY && row.row() < Sessions.FLOOR;
  }

  /** Whether a row holds a key's first use, which a repeat needs for as long as it is retried. */
  static boolean holdsUse(Row row) {
    int start = replyStart(row);
    return start < row.bytes().length && row.bytes()[start] == REMEMBERED_TAG;
  }

  static Memo.Replied memoOf(Row row, long ageMillis) {
    var in = new Input(row.bytes());
    Key session = readSession(in);
    long sequence = in.varLong();
    return new Memo.Replied(
        session,
        sequence,
        ageMillis,
        in.remaining() > MOST_SAVED_BYTES ? DROPPED : in.raw(in.remaining()));
  }

  /** Leaves a row only its time, its id and a refusal. */
  void dropReply(Row row) {
    var out = new Output();
    out.raw(Arrays.copyOf(row.bytes(), replyStart(row)));
    out.raw(DROPPED);
    store.put(Trees.SESSIONS, KEY, KEY, row.row(), out.toArray());
  }

  private static int replyStart(Row row) {
    var in = new Input(row.bytes());
    var _ = readSession(in);
    long _ = in.varLong();
    return in.position();
  }

  /** Completes a row that holds its time so far, and stores it. */
  void add(Output row, RequestId id, byte[] reply) {
    prepare();
    row.fixedLong(id.session().high());
    row.fixedLong(id.session().low());
    row.varLong(id.sequence());
    row.raw(reply);
    store.put(Trees.SESSIONS, KEY, KEY, nextRow, row.toArray());
    index(hash(id.session(), id.sequence()), nextRow);
  }

  /** Gives up an index that is far larger than what is left needs. */
  void swept() {
    if (slots.length > LEAST_SLOTS * (store.rowCount(Trees.SESSIONS) + 1)) {
      slots = new long[0];
    }
  }

  private void prepare() {
    if (usedSlots < slots.length / 4 * 3) {
      return;
    }
    slots = new long[Math.toIntExact(LEAST_SLOTS + 2 * store.rowCount(Trees.SESSIONS))];
    usedSlots = 0;
    nextRow = FIRST_ROW + 1;
    baseRow = FIRST_ROW;
    store.scanAt(
        Trees.SESSIONS,
        KEY,
        KEY,
        FIRST_ROW,
        row -> {
          if (row.row() >= Sessions.FLOOR) {
            return false;
          }
          if (usedSlots == 0) {
            baseRow = row.row() - 1;
          }
          var in = new Input(row.bytes());
          index(hash(readSession(in), in.varLong()), row.row());
          return true;
        });
  }

  private void index(long hash, long row) {
    int at = home(hash);
    while (slots[at] != 0) {
      at = next(at);
    }
    slots[at] = (hash & HASH_BITS) | (row - baseRow);
    usedSlots++;
    nextRow = row + 1;
  }

  private int home(long hash) {
    return (int) (((hash & ~HASH_BITS) * slots.length) >>> Integer.SIZE);
  }

  private int next(int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static Key readSession(Input row) {
    long _ = row.varLong();
    return new Key(row.fixedLong(), row.fixedLong());
  }

  private static long hash(Key session, long sequence) {
    return Balance.mix(Balance.mix(Balance.mix(session.high()) + session.low()) + sequence);
  }
}
