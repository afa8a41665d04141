package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Context;
import blackboard.core.engine.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The replies to clients' changes, stored with their effects so that a repeat changes nothing. Each
 * row starts with the time at which it was written. A session's row -1 says below which sequence
 * number its client is done, and so stands for all those replies. A request that is done with none
 * has its reply in the {@link ReplyLog}, unless it was stored in format 1.
 *
 * <p>A take under an idempotency key is a series of steps, which may go on for longer than a reply
 * is kept. So its session has one row with the latest step, which each proposal renews.
 */
final class Sessions {
  static final long FLOOR = -1;

  private static final long LATEST_STEP = Long.MAX_VALUE;

  /** A step must outlast the reply to the request that it leads to, which is retried this long. */
  private static final long STEP_HEAD_START_MILLIS = Timings.RETRY_CHANGE_MILLIS;

  private static final long SWEEP_MILLIS = 100;

  /** Each sweep sees this share of the rows, so all are seen within about a minute. */
  private static final int SWEEPS_PER_PASS = 600;

  private static final int MIN_ROWS_PER_SWEEP = 32;

  private final Context context;
  private final Store store;
  private final ReplyLog replyLog;
  private @Nullable Row sweepFrom;
  private long sweptMillis;

  Sessions(Context context) {
    this.context = context;
    this.store = context.store;
    this.replyLog = new ReplyLog(store);
  }

  /** The reply that this request got before, or none if it is new. */
  byte @Nullable [] replyTo(RequestId id) {
    if (id.sequence() < 0 || id.sequence() == LATEST_STEP || id.doneBelow() > id.sequence()) {
      throw Refusal.invalid(
          "request %d cannot be done below %d".formatted(id.sequence(), id.doneBelow()));
    }
    Input stored = read(id.session(), id.sequence());
    if (stored != null) {
      return stored.raw(stored.remaining());
    }
    byte[] logged = replyLog.find(id);
    if (logged != null) {
      return logged;
    }
    if (id.sequence() < floor(id.session()) || id.ageMillis() > Timings.IDEMPOTENCY_MILLIS) {
      throw new Refusal(
          Reply.Why.EXPIRED, "the request is too old to tell whether it was applied before");
    }
    return null;
  }

  void record(RequestId id, byte[] reply) {
    Key session = id.session();
    Output row = stamped();
    if (id.doneBelow() <= 0) {
      replyLog.add(row, id, reply);
      return;
    }
    row.raw(reply);
    store.put(Trees.SESSIONS, session.high(), session.low(), id.sequence(), row.toArray());
    if (id.doneBelow() > floor(session)) {
      Row done;
      while ((done = store.firstAt(Trees.SESSIONS, session.high(), session.low(), 0)) != null
          && done.row() < id.doneBelow()) {
        store.remove(Trees.SESSIONS, session.high(), session.low(), done.row());
      }
      Output floor = stamped();
      floor.varLong(id.doneBelow());
      store.put(Trees.SESSIONS, session.high(), session.low(), FLOOR, floor.toArray());
    }
  }

  Reply.Step advance(Request.Advance proposal) {
    Key session = proposal.session();
    Input stored = read(session, LATEST_STEP);
    Reply.Step latest =
        stored == null
            ? lastStepOfFormatTwo(session)
            : new Reply.Step(stored.varLong(), stored.raw(stored.remaining()));
    if (latest == null || latest.number() == proposal.after()) {
      latest = new Reply.Step(proposal.after() + 2, proposal.value());
    }
    var row = new Output();
    row.varLong(context.clockMillis + STEP_HEAD_START_MILLIS);
    row.varLong(latest.number());
    row.raw(latest.value());
    store.put(Trees.SESSIONS, session.high(), session.low(), LATEST_STEP, row.toArray());
    return latest;
  }

  /** Each step was then a reply of its own, numbered from 1, with gaps of one for its request. */
  private Reply.@Nullable Step lastStepOfFormatTwo(Key session) {
    Reply.Step last = null;
    for (long number = 1; number <= (last == null ? 1 : last.number() + 2); number++) {
      byte[] reply = replyTo(new RequestId(session, number, 0, 0));
      if (reply != null && Outgoing.REPLIES.decode(reply) instanceof Reply.Remembered step) {
        last = new Reply.Step(number, step.value());
      }
    }
    return last;
  }

  /** Removes some old rows. It waits for an entry that is being written anyway. */
  void sweep() {
    long sweeps =
        Math.min(SWEEPS_PER_PASS / 60, (context.clockMillis - sweptMillis) / SWEEP_MILLIS);
    if (sweeps <= 0 || context.clockMillis < Timings.KEEP_REPLY_MILLIS) {
      return;
    }
    sweptMillis = context.clockMillis;
    long most = sweeps * (MIN_ROWS_PER_SWEEP + store.rowCount(Trees.SESSIONS) / SWEEPS_PER_PASS);
    var rows = new ArrayList<Row>();
    Store.Visitor collect = row -> rows.add(row) && rows.size() < most;
    boolean ended =
        sweepFrom == null
            ? store.scan(Trees.SESSIONS, collect)
            : store.scan(
                Trees.SESSIONS, sweepFrom.high(), sweepFrom.low(), sweepFrom.row(), collect);
    sweepFrom = ended ? null : rows.getLast();
    for (Row row : rows) {
      if (new Input(row.bytes()).varLong() + Timings.KEEP_REPLY_MILLIS < context.clockMillis) {
        store.remove(Trees.SESSIONS, row.high(), row.low(), row.row());
      }
    }
    replyLog.swept();
  }

  private long floor(Key session) {
    Input stored = read(session, FLOOR);
    return stored == null ? 0 : stored.varLong();
  }

  private @Nullable Input read(Key session, long row) {
    byte[] bytes = store.get(Trees.SESSIONS, session.high(), session.low(), row);
    if (bytes == null) {
      return null;
    }
    var in = new Input(bytes);
    long _ = in.varLong();
    return in;
  }

  private Output stamped() {
    var out = new Output();
    out.varLong(context.clockMillis);
    return out;
  }
}
