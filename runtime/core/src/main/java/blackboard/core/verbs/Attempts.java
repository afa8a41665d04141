package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.LeadersRoom;
import blackboard.core.store.Row;
import blackboard.program.Schema;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Tries a client's call once. The call is answered, or the outcome says what it must wait for. */
final class Attempts {
  private static final Outcome ANSWERED = new Outcome.Answered();

  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final LeadersRoom room;
  private final RoomCheck roomCheck;
  private final Dating dating;
  private final Sessions sessions;
  private final Leases leases;
  private final Changes changes;
  private final Earmarks earmarks;
  private final Peeks peeks;
  private final SearchRoom searchRoom;
  private final Watches watches;
  private final Supplier<LeaderInspection> inspection;
  private final LeastRuns leastRuns = new LeastRuns();
  private long replyBytes;

  Attempts(
      Context context,
      Ledger ledger,
      Outgoing outgoing,
      LeadersRoom room,
      RoomCheck roomCheck,
      Dating dating,
      Sessions sessions,
      Leases leases,
      Changes changes,
      Earmarks earmarks,
      SearchRoom searchRoom,
      Watches watches,
      Supplier<LeaderInspection> inspection) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    this.room = room;
    this.roomCheck = roomCheck;
    this.dating = dating;
    this.sessions = sessions;
    this.leases = leases;
    this.changes = changes;
    this.earmarks = earmarks;
    this.searchRoom = searchRoom;
    peeks = searchRoom.peeks();
    this.watches = watches;
    this.inspection = inspection;
  }

  /** The bytes of all replies stored so far. A small take can put megabytes into the entry. */
  long replyBytes() {
    return replyBytes;
  }

  /** A reply that is still to be sent has changed nothing, so any present leader may give it. */
  Outcome attempt(Call call, Turn turn) {
    try {
      return switch (call.request) {
        case Request.Change change -> change(call, change, turn);
        case Request.Advance advance -> advance(call, advance, turn.engine());
        case Request.Explain explain -> explain(call, explain, turn);
        case Request.Peek peek -> peek(call, peek, turn);
        case Request.PollWatch poll -> {
          watches.poll(call.caller, poll, call.deadlineMillis);
          yield ANSWERED;
        }
        default -> throw new IllegalStateException("not a call on tuples: " + call.request);
      };
    } catch (Refusal refusal) {
      return new Outcome.Ready(refusal.reply);
    }
  }

  private Outcome change(Call call, Request.Change change, Turn turn) {
    if (change instanceof Request.Take take
        && ledger.phase().revision() > take.taker().revision()) {
      return redate(call);
    }
    if (change instanceof Request.Write write) {
      sessions.refuseRivalOf(write);
    }
    return switch (sessions.earlier(change)) {
      case Sessions.Earlier.Replied(byte[] reply) when !sessions.givesWay(reply, change) ->
          replay(call, change, reply, turn);
      case Sessions.Earlier.Replied _, Sessions.Earlier.None _ -> firstCopy(call, change, turn);
    };
  }

  private Outcome redate(Call call) {
    outgoing.answer(call.caller, dating.redate());
    return ANSWERED;
  }

  private Outcome replay(Call call, Request.Change change, byte[] known, Turn turn) {
    if (change instanceof Request.Remember same
        && Arrays.equals(known, Outgoing.REPLIES.encode(new Reply.Remembered(same.value())))) {
      changes.remembering().passOn(same, turn.engine());
      sessions.record(same.id(), known);
    }
    if (change instanceof Request.Write write) {
      sessions.recordClaim(write);
    }
    if (Changes.joinsNextRun(change) || recallsSave(change, known)) {
      changes.leases().acknowledge(call, known, turn.engine());
    } else if (change instanceof Request.Take || change instanceof Request.Withdraw) {
      outgoing.answer(call.caller, changes.doubts().replay(known));
    } else {
      outgoing.answer(call.caller, known);
    }
    return ANSWERED;
  }

  /** Whoever learns of a saved write by asking for its reply must wait as its writer does. */
  private static boolean recallsSave(Request.Change change, byte[] known) {
    return change instanceof Request.Remember asking
        && asking.value().length == 0
        && !(Outgoing.REPLIES.decode(known) instanceof Reply.Remembered);
  }

  /** Serves a change of which no copy has a stored reply. */
  private Outcome firstCopy(Call call, Request.Change change, Turn turn) {
    if (dating.hasEnded(change.id())) {
      leases.spare(change, call.earliestMillis);
      return redate(call);
    }
    int revision = ledger.phase().revision();
    int last = lastRevision(change, call);
    if (last != Request.Write.UNFENCED && revision > last) {
      leases.spare(change, call.earliestMillis);
      return new Outcome.Ready(new Reply.Passed(last, revision));
    }
    Optional<String> denial = changes.denial(call.caller.grant(), change, turn.engine());
    if (denial.isPresent()) {
      call.caller.deny(denial.get());
      return ANSWERED;
    }
    if (change instanceof Request.Take && !mayStillTake(call)) {
      answerOnce(call, change.id(), new Reply.Untaken(), turn.engine());
      return ANSWERED;
    }
    if (!turn.admitsRun() && turn.engine().schema().inRuns() && Changes.needsFinishedRun(change)) {
      return awaitRun(call, change, turn);
    }
    if (call.heldTooLong) {
      leases.spare(change, call.earliestMillis);
    }
    Schema schema = turn.engine().schema();
    Long leastRun = leastRuns.of(change.id());
    if (leastRun != null) {
      if (!turn.admitsRun() || ledger.version() < leastRun) return awaitRun(call, change, turn);
      leastRuns.forget(change.id());
    } else if (changes.order().holdsBack(call, change, schema.inRuns())) {
      return new Outcome.AwaitsVersion();
    } else if (OlderWriters.rulesMaySpoil(change, schema) || isAtAdmission(change, turn)) {
      leastRuns.note(change.id(), changes.order().run());
      return awaitRun(call, change, turn);
    }
    long before = unchargedBytes();
    Outcome outcome = changes.make(change, turn);
    if (!(outcome instanceof Outcome.Ready(Reply reply))) {
      return outcome;
    }
    if (change instanceof Request.Write write) {
      sessions.recordClaim(write);
    }
    answerOnce(call, change.id(), reply, turn.engine());
    chargeSince(before);
    return ANSWERED;
  }

  /** For a write that has waited for this run, and whose least run has been forgotten. */
  private static boolean isAtAdmission(Request.Change change, Turn turn) {
    return turn.admitsRun() && Changes.joinsNextRun(change);
  }

  /**
   * A client's plain removal has no fence, so it counts only up to the revision that its id names.
   */
  private static int lastRevision(Request.Change change, Call call) {
    return change instanceof Request.Remove && call.caller.isClient()
        ? change.id().revision()
        : change.lastRevision();
  }

  /**
   * A take finds its stretch while the runs go on, so that it holds up the next for only that one.
   * If the match has gone by then it searches on; if it ends with none, its client asks a snapshot.
   */
  private Outcome awaitRun(Call call, Request.Change change, Turn turn) {
    if (call.heldTooLong) {
      throw new Refusal(
          Reply.Why.BUSY,
          "partition %d waits for the present run to end".formatted(context.partition));
    }
    if (change instanceof Request.Take take) {
      var search = new Search(turn.engine().schema(), take.filter(), true);
      return turn.withMatches(search, context.store, 1, _ -> new Outcome.AwaitsRun());
    }
    return new Outcome.AwaitsRun();
  }

  /** A call that has had a step may have taken tuples, and must be able to end. */
  private Outcome advance(Call call, Request.Advance advance, Engine engine) {
    if (!sessions.hasStep(advance.session())) {
      roomCheck.admitKeyedReply();
    }
    long before = unchargedBytes();
    Reply latest = sessions.advance(advance);
    answer(call, latest, Outgoing.REPLIES.encode(latest), engine);
    chargeSince(before);
    return ANSWERED;
  }

  private long unchargedBytes() {
    return context.store.sizeBytes() - room.sizeBytes();
  }

  /** Charges at once for whatever a call has stored beyond what it has charged itself. */
  private void chargeSince(long unchargedBefore) {
    room.charge(Math.max(0, unchargedBytes() - unchargedBefore));
  }

  private boolean mayStillTake(Call call) {
    return !call.heldTooLong
        && context.clockMillis <= call.deadlineMillis
        && !call.caller.isGone()
        && !call.caller.isSilent();
  }

  private Outcome explain(Call call, Request.Explain explain, Turn turn) {
    if (call.searched.isEmpty()) {
      call.explained = new ArrayList<>();
    }
    Outcome outcome = inspection.get().explain(explain, turn.stretch(), call.explained);
    if (!(outcome instanceof Outcome.Ready(Reply reply))) {
      call.explainedBytes =
          call.explained.stream().mapToLong(it -> it.tuple().bytes().length).sum();
      if (call.explainedBytes > 0) {
        searchRoom.admit(call);
      }
      return outcome;
    }
    outgoing.answer(call.caller, reply);
    return ANSWERED;
  }

  private void answerOnce(Call call, RequestId id, Reply reply, Engine engine) {
    byte[] bytes = Outgoing.REPLIES.encode(reply);
    if (call.request instanceof Request.Take take && reply instanceof Reply.Delivered) {
      sessions.recordTaken(take, bytes);
    } else if (call.request instanceof Request.Complete && reply instanceof Reply.Saved) {
      sessions.recordCompleted(id, bytes);
    } else if (!(reply instanceof Reply.Drained)) {
      sessions.record(id, bytes);
    }
    replyBytes += bytes.length;
    if (Changes.joinsNextRun(call.request)) {
      changes.leases().acknowledge(call, changes.writes().limit().withAdvice(reply, bytes), engine);
    } else {
      answer(call, reply, bytes, engine);
    }
  }

  /**
   * A backup that has a call's effect must have its key's use and its steps too. In runs it does
   * anyway. Otherwise their answers must wait for a cut, though they tell of no tuple.
   */
  private void answer(Call call, Reply reply, byte[] encoded, Engine engine) {
    if (engine.schema().inRuns()) {
      outgoing.answer(call.caller, reply, encoded);
    } else {
      outgoing.answer(call.caller, encoded);
    }
  }

  private Outcome peek(Call call, Request.Peek peek, Turn turn) {
    var search = new Search(turn.engine().schema(), peek.filter(), peek.takeable());
    peek.fit().ifPresent(search::narrowTo);
    earmarks.hideFrom(search);
    if (!peek.takeable() && !peek.bare()) search.limitTo(Request.Peek.WHOLE_BYTES);
    return turn.withMatches(
        search, context.store, peek.most(), rows -> found(call, peek, search, rows));
  }

  private Outcome found(Call call, Request.Peek peek, Search search, List<Row> rows) {
    // A read that was overtaken must not wait; its empty answer makes the client ask again.
    if (rows.isEmpty() && !call.overtaken && context.clockMillis < call.deadlineMillis) {
      call.searched = Optional.empty();
      searchRoom.admit(call);
      peeks.add(call, search);
      return ANSWERED;
    }
    return new Outcome.Ready(
        new Reply.Page(
            rows.stream().map(peek.bare() ? Search::bare : Search::found).toList(),
            peek.takeable() || peek.bare() || peek.most() == 1
                ? Optional.empty()
                : endOfLargeKey(search, rows),
            ledger.phase().revision()));
  }

  /** See {@link Request.Peek#WHOLE_BYTES}. */
  private Optional<Position> endOfLargeKey(Search search, List<Row> rows) {
    if (search.key.isEmpty()
        || search.type.isBag()
        || rows.stream().mapToLong(it -> it.bytes().length).sum() < Request.Peek.WHOLE_BYTES) {
      return Optional.empty();
    }
    Optional<Position> last = Optional.of(search.cursorOf(rows.getLast()));
    var rest = new Search.Stretch(last, Long.MAX_VALUE);
    return last.filter(_ -> search.first(context.store, rest, 1, _ -> true).rows().isEmpty());
  }
}
