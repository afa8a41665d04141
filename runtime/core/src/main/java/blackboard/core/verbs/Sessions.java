package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.FormatChange;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.TakeStep;
import blackboard.wire.space.Timings;
import blackboard.wire.space.WritePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replies to clients' changes, stored with their effects so that a repeat changes nothing. Each
 * row starts with the time at which it was written. A session's row -1 says below which sequence
 * number its client is done, and so stands for all those replies. A request that is done with none
 * has its reply in the {@link ReplyLog}, unless it was stored in format 1.
 *
 * <p>A take under an idempotency key is a series of steps, which may go on for longer than a reply
 * is kept. So its session has one row with the latest step, which each proposal renews. A step that
 * is the take's result, such as "none", is not renewed, and is forgotten when a reply would be.
 */
final class Sessions {
  static final long FLOOR = -1;

  private static final long LATEST_STEP = Long.MAX_VALUE;

  /** A step must outlast the id of the request that it leads to, which may be retried first. */
  private static final long STEP_HEAD_START_MILLIS =
      Timings.RETRY_CHANGE_MILLIS + Timings.KEEP_SHARED_ID_MILLIS - Timings.KEEP_REPLY_MILLIS;

  /** A row of the log with no more bytes keeps its reply for as long as its id. */
  private static final int SMALL_ROW_BYTES = 256;

  /** Sweeping alone is worth an entry only this often. */
  private static final long IDLE_SWEEP_MILLIS = 1000;

  private static final long SWEEP_MILLIS = 100;

  /** Each sweep sees this share of the rows, so all are seen within about a minute. */
  private static final int SWEEPS_PER_PASS = 600;

  private static final int MIN_ROWS_PER_SWEEP = 32;

  private final Context context;
  private final Store store;
  private final ReplyLog replyLog;
  private final PackedReplies packed;
  private @Nullable Row sweepFrom;
  private long sweptMillis;

  /** No row needs sweeping before this, as far as the last whole pass has shown. */
  private long restEndMillis = Timings.KEEP_REPLY_MILLIS;

  /** The same, for the pass that is under way. */
  private long nextRestEndMillis;

  /** What became of earlier copies of a request. */
  sealed interface Earlier {
    /** One of them got this reply. */
    record Replied(byte[] reply) implements Earlier {}

    /** The request is new. */
    record None() implements Earlier {}
  }

  Sessions(Context context) {
    this(context, new ReplyIndex());
  }

  Sessions(Context context, ReplyIndex replies) {
    this.context = context;
    this.store = context.store;
    this.replyLog = new ReplyLog(store, replies);
    this.packed = new PackedReplies(context, this);
  }

  /** Whether a call without an idempotency key has been served. */
  boolean hasOwnReply(RequestId id) {
    return !id.isShared() && id.sequence() >= 0 && read(store, id.session(), id.sequence()) != null;
  }

  /** A client asks for a completion's reply by repeating it, or by remembering nothing. */
  Earlier earlier(Request.Change change) {
    boolean mayBePacked =
        change instanceof Request.Complete
            || (change instanceof Request.Remember asking && asking.value().length == 0);
    byte[] reply = mayBePacked ? packed.find(change.id()) : null;
    Earlier earlier = reply != null ? new Earlier.Replied(reply) : earlier(change.id());
    // Receipts and packed replies are kept here too. Only a made-up id can meet one.
    if (earlier instanceof Earlier.Replied(byte[] known) && !isReply(known)) throw idIsTaken();
    return earlier;
  }

  private static Refusal idIsTaken() {
    return Refusal.invalid("the request's id is taken");
  }

  Earlier earlier(RequestId id) {
    if (id.sequence() < 0 || id.sequence() == LATEST_STEP || id.doneBelow() > id.sequence()) {
      throw Refusal.invalid(
          "request %d cannot be done below %d".formatted(id.sequence(), id.doneBelow()));
    }
    Input stored = read(store, id.session(), id.sequence());
    if (stored != null) {
      // No reply is empty. It is another session's pin, which only a made-up id can meet.
      if (stored.remaining() == 0) throw idIsTaken();
      return new Earlier.Replied(stored.raw(stored.remaining()));
    }
    ReplyLog.Entry logged = replyLog.find(id);
    if (logged != null) {
      long ageAtCall = context.clockMillis - id.ageMillis() - logged.millis();
      if (ageAtCall <= Timings.KEEP_REPLY_MILLIS) {
        return new Earlier.Replied(logged.reply());
      }
    }
    if (id.sequence() < floor(id.session()) || id.ageMillis() > id.mostAgeMillis()) {
      throw new Refusal(
          Reply.Why.EXPIRED, "the request is too old to tell whether it was applied before");
    }
    return new Earlier.None();
  }

  /** Refuses a write whose idempotency key has had another use. */
  void refuseRivalOf(Request.Write write) {
    write
        .claim()
        .ifPresent(claim -> {
          if (claim.value().length == 0 || claim.value().length > WritePlan.MAX_USE_BYTES) {
            throw Refusal.invalid("a key's use cannot have " + claim.value().length + " bytes");
          }
          if (earlier(idOf(claim, write)) instanceof Earlier.Replied(byte[] known)
              && !Arrays.equals(known, replyTo(claim))) {
            throw Refusal.invalid("the write's idempotency key has had another use");
          }
        });
  }

  /** Notes or renews the use of a write's idempotency key, if it brings that along. */
  void recordClaim(Request.Write write) {
    write.claim().ifPresent(claim -> record(idOf(claim, write), replyTo(claim)));
  }

  private static RequestId idOf(Request.Write.Claim claim, Request.Write write) {
    return new RequestId(claim.session(), claim.sequence(), 0, write.id().ageMillis());
  }

  private static byte[] replyTo(Request.Write.Claim claim) {
    return Outgoing.REPLIES.encode(new Reply.Remembered(claim.value()));
  }

  /**
   * A take's key counts from the end of its call. If the reply is lost, that is when its taker's
   * patience ends.
   */
  void recordTaken(Request.Take take, byte[] reply) {
    long patienceMillis = Math.clamp(take.taker().patienceMillis(), 0, Timings.RETRY_CHANGE_MILLIS);
    record(take.id(), reply, Math.max(0, patienceMillis - Timings.CALL_MILLIS));
  }

  /** For a completion of which no lease had ended. */
  void recordCompleted(RequestId id, byte[] reply) {
    if (!context.level().has(FormatChange.PACKED_REPLIES) || !packed.add(id, reply)) {
      record(id, reply);
    }
  }

  void record(RequestId id, byte[] reply) {
    record(id, reply, 0);
  }

  private void record(RequestId id, byte[] reply, long headStartMillis) {
    if (id.isShared()) {
      var row = new Output();
      row.varLong(context.clockMillis + headStartMillis);
      replyLog.add(row, id, reply);
      return;
    }
    Key session = id.session();
    Output row = stamped();
    row.raw(reply);
    store.put(Trees.SESSIONS, session.high(), session.low(), id.sequence(), row.toArray());
    if (id.doneBelow() > floor(session)) {
      Row done;
      long from = 0;
      while ((done = store.firstAt(Trees.SESSIONS, session.high(), session.low(), from)) != null
          && done.row() < id.doneBelow()) {
        if (find(pinsOf(session), done.row()) == null) {
          forget(session, done.row());
        }
        from = done.row() + 1;
      }
      Output floor = stamped();
      floor.varLong(id.doneBelow());
      store.put(Trees.SESSIONS, session.high(), session.low(), FLOOR, floor.toArray());
    }
  }

  long nextSharedRow() {
    return replyLog.nextRow();
  }

  /** The reply that repeats under an idempotency key get. */
  @Nullable Reply sharedReply(Key session, long sequence) {
    ReplyLog.Entry logged = replyLog.find(new RequestId(session, sequence, 0, 0));
    return logged == null ? null : Outgoing.REPLIES.decode(logged.reply());
  }

  /**
   * Changes the reply that repeats under an idempotency key get, if there still is one. It keeps
   * its row, so that many changes take no more room than none.
   */
  void amendShared(Key session, long sequence, UnaryOperator<Reply> change) {
    ReplyLog.Entry logged = replyLog.find(new RequestId(session, sequence, 0, 0));
    if (logged != null) {
      byte[] reply = Outgoing.REPLIES.encode(change.apply(Outgoing.REPLIES.decode(logged.reply())));
      if (!Arrays.equals(reply, logged.reply())) {
        replyLog.replace(logged.row(), reply);
      }
    }
  }

  /** Keeps a reply for so long, though its client is done with it. */
  void pin(Key session, long sequence, long millis) {
    keep(pinsOf(session), sequence, new byte[0], millis);
  }

  void unpin(Key session, long sequence) {
    forget(pinsOf(session), sequence);
    if (sequence < floor(session)) {
      forget(session, sequence);
    }
  }

  private static Key pinsOf(Key session) {
    return new Key(~session.high(), session.low());
  }

  /** What a session's row holds after its time. */
  byte @Nullable [] find(Key session, long row) {
    return find(store, session, row);
  }

  static byte @Nullable [] find(Store store, Key session, long row) {
    Input stored = row < 0 || row == LATEST_STEP ? null : read(store, session, row);
    return stored == null ? null : stored.raw(stored.remaining());
  }

  /** Stores a row that is swept after another time than a reply. */
  void keep(Key session, long row, byte[] bytes, long millis) {
    var out = new Output();
    out.varLong(context.clockMillis + millis - Timings.KEEP_REPLY_MILLIS);
    out.raw(bytes);
    store.put(Trees.SESSIONS, session.high(), session.low(), row, out.toArray());
  }

  void forget(Key session, long row) {
    store.remove(Trees.SESSIONS, session.high(), session.low(), row);
  }

  /** Takes over what another partition has remembered for this one, unless a rival came first. */
  void learn(Letter.KeyUsed use) {
    var id = new RequestId(use.session(), use.sequence(), 0, 0);
    byte[] reply = Outgoing.REPLIES.encode(new Reply.Remembered(use.value()));
    ReplyLog.Entry own = replyLog.find(id);
    if (own == null
        || context.clockMillis - own.millis() > Timings.KEEP_REPLY_MILLIS
        || Arrays.equals(own.reply(), reply)
        || mayRepeat(use, own)) {
      record(id, reply);
    }
  }

  /**
   * A repeat under another program is only let in as new if the first attempt left no copy, and so
   * changed nothing. Later repeats must go where this one went, which a use of 0.3.0 does not say.
   * They must also follow its plan, which may differ from that of an attempt under the same
   * program.
   */
  private static boolean mayRepeat(Letter.KeyUsed use, ReplyLog.Entry own) {
    return holdsUse(
        own.reply(),
        it -> {
          FirstUse later = FirstUse.decode(use.value());
          return it.hasNoPlace()
              || it.isAcrossDeployFrom(later)
              || it.session().equals(later.session());
        });
  }

  /** Whether a stored reply is a key's use of which the change says more. */
  boolean givesWay(byte[] reply, Request.Change change) {
    return change instanceof Request.Remember use
        && use.passTo() == context.partition
        && holdsUse(reply, FirstUse::hasNoPlace);
  }

  private static boolean isReply(byte[] bytes) {
    try {
      var _ = Outgoing.REPLIES.decode(bytes);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  private static boolean holdsUse(byte[] reply, Predicate<FirstUse> test) {
    try {
      return Outgoing.REPLIES.decode(reply) instanceof Reply.Remembered first
          && test.test(FirstUse.decode(first.value()));
    } catch (MalformedException _) {
      return false;
    }
  }

  boolean hasStep(Key session) {
    return store.contains(Trees.SESSIONS, session.high(), session.low(), LATEST_STEP);
  }

  Reply.Step advance(Request.Advance proposal) {
    Key session = proposal.session();
    byte[] stored = store.get(Trees.SESSIONS, session.high(), session.low(), LATEST_STEP);
    Reply.Step latest;
    if (stored == null) {
      latest = lastStepOfFormatTwo(session);
    } else {
      var in = new Input(stored);
      long ageMillis = context.clockMillis - (in.varLong() - STEP_HEAD_START_MILLIS);
      latest = new Reply.Step(in.varLong(), in.raw(in.remaining()));
      if (isResult(latest)) {
        if (ageMillis <= Timings.KEEP_REPLY_MILLIS) {
          return latest;
        }
        // The numbers go on, since the requests of the earlier use may still be known.
        latest = new Reply.Step(latest.number() + 2, proposal.value());
      }
    }
    if (latest == null || latest.number() == proposal.after()) {
      latest = new Reply.Step(proposal.after() + 2, proposal.value());
    }
    save(session, latest, context.clockMillis + STEP_HEAD_START_MILLIS);
    return latest;
  }

  private void save(Key session, Reply.Step latest, long millis) {
    var row = new Output();
    row.varLong(millis);
    row.varLong(latest.number());
    row.raw(latest.value());
    store.put(Trees.SESSIONS, session.high(), session.low(), LATEST_STEP, row.toArray());
  }

  /** What a backup of a version keeps of a row. No client's own session outlives its space. */
  static Optional<Memo> memoOf(Row row, long version, long clockMillis) {
    var in = new Input(row.bytes());
    long ageMillis = clockMillis - in.varLong();
    if (ReplyLog.holds(row)) {
      Memo.Replied memo = ReplyLog.memoOf(row, ageMillis);
      return holdsAfterRestore(memo.reply(), version) ? Optional.of(memo) : Optional.empty();
    }
    return row.row() == LATEST_STEP
        ? Optional.of(
            new Memo.Stepped(
                new Key(row.high(), row.low()), ageMillis, in.varLong(), in.raw(in.remaining())))
        : Optional.empty();
  }

  /** A backup has no leases, and no write that waits for a later run. */
  private static boolean holdsAfterRestore(byte[] reply, long version) {
    return switch (Outgoing.REPLIES.decode(reply)) {
      case Reply.Saved saved -> saved.version() <= version;
      case Reply.Delivered delivered -> delivered.taken().leases().isEmpty();
      case Reply.Lapsed _ -> false;
      default -> true;
    };
  }

  void restore(Memo.Replied memo) {
    record(new RequestId(memo.session(), memo.sequence(), 0, 0), memo.reply(), -memo.ageMillis());
  }

  void restore(Memo.Stepped memo) {
    save(
        memo.session(),
        new Reply.Step(memo.number(), memo.step()),
        context.clockMillis - memo.ageMillis());
  }

  private static boolean isResult(Reply.Step step) {
    try {
      return TakeStep.CODEC.decode(step.value()).isResult();
    } catch (MalformedException _) {
      return false;
    }
  }

  /** Each step was then a reply of its own, numbered from 1, with gaps of one for its request. */
  private Reply.@Nullable Step lastStepOfFormatTwo(Key session) {
    Reply.Step last = null;
    for (long number = 1; number <= (last == null ? 1 : last.number() + 2); number++) {
      if (earlier(new RequestId(session, number, 0, 0)) instanceof Earlier.Replied(byte[] reply)
          && Outgoing.REPLIES.decode(reply) instanceof Reply.Remembered step) {
        last = new Reply.Step(number, step.value());
      }
    }
    return last;
  }

  /** When to sweep even if no entry is being written. */
  long sweepDueMillis() {
    return store.isEmpty(Trees.SESSIONS)
        ? Long.MAX_VALUE
        : Math.max(restEndMillis, sweptMillis + IDLE_SWEEP_MILLIS);
  }

  /** Removes some old rows. */
  void sweep() {
    long sweeps =
        Math.min(SWEEPS_PER_PASS / 60, (context.clockMillis - sweptMillis) / SWEEP_MILLIS);
    if (sweeps <= 0 || context.clockMillis < restEndMillis) {
      return;
    }
    sweptMillis = context.clockMillis;
    if (sweepFrom == null) {
      nextRestEndMillis = context.clockMillis + Timings.KEEP_REPLY_MILLIS;
    }
    long most = sweeps * (MIN_ROWS_PER_SWEEP + store.rowCount(Trees.SESSIONS) / SWEEPS_PER_PASS);
    var rows = new ArrayList<Row>();
    Store.Visitor collect = row -> rows.add(row) && rows.size() < most;
    boolean ended =
        sweepFrom == null
            ? store.scan(Trees.SESSIONS, collect)
            : store.scan(
                Trees.SESSIONS, sweepFrom.high(), sweepFrom.low(), sweepFrom.row(), collect);
    sweepFrom = ended ? null : rows.getLast();
    rows.forEach(this::sweep);
    if (ended) {
      restEndMillis = nextRestEndMillis;
    }
    replyLog.swept();
  }

  private void sweep(Row row) {
    long writtenMillis = new Input(row.bytes()).varLong();
    boolean shared = ReplyLog.holds(row);
    long endMillis =
        writtenMillis + (shared ? Timings.KEEP_SHARED_ID_MILLIS : Timings.KEEP_REPLY_MILLIS);
    if (endMillis < context.clockMillis) {
      if (shared || find(pinsOf(new Key(row.high(), row.low())), row.row()) == null) {
        store.remove(Trees.SESSIONS, row.high(), row.low(), row.row());
      }
      return;
    }
    if (shared && row.bytes().length > SMALL_ROW_BYTES && !ReplyLog.holdsUse(row)) {
      if (writtenMillis + Timings.KEEP_REPLY_MILLIS < context.clockMillis) {
        replyLog.dropReply(row);
      } else {
        endMillis = writtenMillis + Timings.KEEP_REPLY_MILLIS;
      }
    }
    nextRestEndMillis = Math.min(nextRestEndMillis, endMillis);
  }

  private long floor(Key session) {
    Input stored = read(store, session, FLOOR);
    return stored == null ? 0 : stored.varLong();
  }

  private static @Nullable Input read(Store store, Key session, long row) {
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
