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
 * cost every replica a copy of a cold page; here all go to the last one, and a {@link ReplyIndex}
 * finds them.
 *
 * <p>They lie among the rows of {@link Sessions}, which sweeps them, under numbers that no request
 * can have. Each holds a time, a session, a sequence number and a reply.
 */
final class ReplyLog {
  static final long KEY = Long.MAX_VALUE;
  static final long FIRST_ROW = Long.MIN_VALUE;

  /** A backup drops a larger reply, which a small node would not accept in one call. */
  private static final int MOST_SAVED_BYTES = 8 << 20;

  private static final byte[] DROPPED =
      Outgoing.REPLIES.encode(
          new Reply.Refused(Reply.Why.EXPIRED, "it was applied, and its reply is gone"));

  /** An encoded reply begins with the number of its case, which fits one byte. */
  private static final byte REMEMBERED_TAG =
      Outgoing.REPLIES.encode(new Reply.Remembered(new byte[0]))[0];

  /** A reply, when it was given, and where it lies. */
  record Entry(long millis, byte[] reply, long row) {}

  private final Store store;
  private final ReplyIndex index;
  private boolean hasCaughtUp;

  /** The index is this log's from now on. It may be empty, or behind. */
  ReplyLog(Store store, ReplyIndex index) {
    this.store = store;
    this.index = index;
  }

  /** The latest, since an id is used again once its key has been forgotten. */
  @Nullable Entry find(RequestId id) {
    prepare();
    long[] latest = {FIRST_ROW};
    index.forEachRow(
        hash(id.session(), id.sequence()),
        row -> {
          byte[] bytes = row > latest[0] ? bytesAt(store, row) : null;
          if (bytes != null) {
            var in = new Input(bytes);
            if (readSession(in).equals(id.session()) && in.varLong() == id.sequence()) {
              latest[0] = row;
            }
          }
        });
    byte[] bytes = latest[0] == FIRST_ROW ? null : bytesAt(store, latest[0]);
    return bytes == null
        ? null
        : new Entry(new Input(bytes).varLong(), replyAt(store, latest[0]), latest[0]);
  }

  /** The row of the next reply that is added. */
  long nextRow() {
    prepare();
    return index.nextRow();
  }

  static byte @Nullable [] bytesAt(Store store, long row) {
    return store.get(Trees.SESSIONS, KEY, KEY, row);
  }

  static byte[] replyAt(Store store, long row) {
    var in = new Input(Objects.requireNonNull(bytesAt(store, row)));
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
    replace(row.row(), DROPPED);
  }

  /** Gives a row another reply. It keeps its time and its id. */
  void replace(long number, byte[] reply) {
    var row = new Row(KEY, KEY, number, Objects.requireNonNull(bytesAt(store, number)));
    var out = new Output();
    out.raw(Arrays.copyOf(row.bytes(), replyStart(row)));
    out.raw(reply);
    store.put(Trees.SESSIONS, KEY, KEY, number, out.toArray());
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
    store.put(Trees.SESSIONS, KEY, KEY, index.nextRow(), row.toArray());
    index.add(hash(id.session(), id.sequence()), index.nextRow(), store);
  }

  /** Gives up an index that is far larger than what is left needs. */
  void swept() {
    if (index.isOversized(store)) {
      index.catchUp(store, Long.MAX_VALUE);
    }
  }

  private void prepare() {
    if (!hasCaughtUp) {
      hasCaughtUp = true;
      index.catchUp(store, Long.MAX_VALUE);
    }
  }

  static long hashOf(byte[] row) {
    var in = new Input(row);
    return hash(readSession(in), in.varLong());
  }

  /** Tells a row from any other that has had its number. */
  static long fingerprintOf(byte[] row) {
    return hashOf(row) + new Input(row).varLong();
  }

  private static Key readSession(Input row) {
    long _ = row.varLong();
    return new Key(row.fixedLong(), row.fixedLong());
  }

  private static long hash(Key session, long sequence) {
    return Balance.mix(Balance.mix(Balance.mix(session.high()) + session.low()) + sequence);
  }
}
