package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replies to completions, many to a row. In the {@link ReplyLog} each would take twice as much
 * as a small job, so that workers would fill the queue that they drain.
 *
 * <p>A completion's session is a hash of its content. The replies of one period lie in rows that
 * each cover a range of hashes, begin it with their number, and split when they are full. They are
 * among the rows of {@link Sessions}, which sweeps them. No backup has them, as none has leases.
 */
record PackedReplies(Context context, Sessions sessions) {
  private static final long KEY = ReplyLog.KEY - 1;
  private static final long PERIOD_MILLIS = 3 * 60_000;
  private static final int MOST_IN_ROW = 16;

  /** Any client gives a completion this number. */
  private static final long SEQUENCE = 1;

  /** It has 94 bits of the session. */
  private record Entry(long hash, int check, byte[] reply) {
    Entry(RequestId id, byte[] reply) {
      this(id.session().high() >>> 2, (int) id.session().low(), reply);
    }
  }

  byte @Nullable [] find(RequestId id) {
    if (!suits(id)) {
      return null;
    }
    var wanted = new Entry(id, new byte[0]);
    long first = Math.max(0, context.clockMillis - Timings.KEEP_SHARED_ID_MILLIS) / PERIOD_MILLIS;
    for (long period = context.clockMillis / PERIOD_MILLIS; period >= first; period--) {
      for (Entry entry : read(period, rowOf(period, wanted.hash))) {
        if (entry.hash == wanted.hash && entry.check == wanted.check) {
          return entry.reply;
        }
      }
    }
    return null;
  }

  /** Returns false if it cannot be kept here. */
  boolean add(RequestId id, byte[] reply) {
    if (!suits(id)) {
      return false;
    }
    var added = new Entry(id, reply);
    long period = context.clockMillis / PERIOD_MILLIS;
    long row = rowOf(period, added.hash);
    List<Entry> entries = read(period, row);
    // Equal hashes could not be parted by a split.
    if (entries.stream().anyMatch(it -> it.hash == added.hash)) {
      return false;
    }
    entries.add(added);
    if (entries.size() > MOST_IN_ROW) {
      entries.sort(Comparator.comparingLong(Entry::hash));
      List<Entry> upper = entries.subList(entries.size() / 2, entries.size());
      write(period, upper.getFirst().hash, upper);
      upper.clear();
    }
    write(period, row, entries);
    return true;
  }

  private static boolean suits(RequestId id) {
    return id.isShared() && id.sequence() == SEQUENCE;
  }

  private long rowOf(long period, long hash) {
    long[] found = {0};
    context.store.scanBack(
        Trees.SESSIONS,
        KEY,
        period,
        hash,
        row -> {
          found[0] = row.high() == KEY && row.low() == period ? row.row() : 0;
          return false;
        });
    return found[0];
  }

  private List<Entry> read(long period, long row) {
    var in =
        new Input(
            Objects.requireNonNullElse(sessions.find(new Key(KEY, period), row), new byte[0]));
    var entries = new ArrayList<Entry>();
    while (in.hasRemaining()) {
      entries.add(new Entry(in.fixedLong(), in.fixedInt(), in.bytes()));
    }
    return entries;
  }

  private void write(long period, long row, List<Entry> entries) {
    var out = new Output();
    for (Entry entry : entries) {
      out.fixedLong(entry.hash);
      out.fixedInt(entry.check);
      out.bytes(entry.reply);
    }
    sessions.keep(new Key(KEY, period), row, out.toArray(), Timings.KEEP_SHARED_ID_MILLIS);
  }
}
