package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Audience;
import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.engine.Letter;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Spot;
import blackboard.core.ledger.Ledger;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.machine.Caller;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.store.Row;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Clients' calls that read or change a leader's tuples, from their arrival to their answer. */
public final class Calls implements Audience {

  /** What a call costs in memory besides its bytes. */
  private static final int CALL_BYTES = 100;

  /** Many calls may arrive in one batch, so a first look is this many times shorter. */
  private static final int FIRST_LOOKS = 16;

  /** With more, the last in the queue could outlast its client's patience. */
  private static final int MAX_SEARCHES = 32;

  private static final long MAX_SHARE_NANOS = 100_000_000;

  /** In one batch. A simulated clock stands still within it, so they are counted too. */
  private static final int MAX_STRETCHES = 128;

  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final long term;
  private final PartitionLimits limits;
  private final Sessions sessions;
  private final Leases leases;
  private final Watches watches;
  private final Peeks peeks = new Peeks();
  private final Earmarks earmarks;
  private final Gathering gathering = new Gathering();
  private final HoldingBack holdingBack = new HoldingBack();
  private final LeadersRoom room;
  private final RoomCheck roomCheck;
  private final Inbox inbox;
  private final Changes changes;
  private final ArrayDeque<Call> arrived = new ArrayDeque<>();

  /** Behind a backlog these could wait until their handovers had run out, so they go first. */
  private final ArrayDeque<Call> endingHandovers = new ArrayDeque<>();

  private final Set<Call> queuingForKeys = new LinkedHashSet<>();
  private final SequencedSet<Call> waitingForRun = new LinkedHashSet<>();

  /** The calls that have joined one of those two queues, whether or not they are still in it. */
  private final PriorityQueue<Hold> holds =
      new PriorityQueue<>(Comparator.comparingLong(Hold::endMillis));

  /**
   * Explains, and reads that may wait. A trigger that arrived just before one is stored only as the
   * batch ends.
   */
  private final ArrayDeque<Call> waitingForBatchEnd = new ArrayDeque<>();

  /** Calls that have found no match so far. The oldest goes on in each batch, beside the tasks. */
  private final ArrayDeque<Call> searching = new ArrayDeque<>();

  private final long stretchBytes;
  private final LongSupplier clock;
  private final Supplier<Inspection> inspection;
  private long searchedNanos;

  /** When the last batch began. A call that has been handed over since came no sooner. */
  private long batchMillis;

  /** Whether the tuples are just as a run left them. */
  private boolean admitting;

  private long heldBytes;

  /** Of {@link #queuingForKeys}. Those may wait for a lost partition, and must not bar the rest. */
  private long queuingBytes;

  /** Of all replies stored so far. A small take can put megabytes of them into the entry. */
  private long replyBytes;

  private record Hold(Call call, long endMillis) {}

  /** One call. Two with the same request are still two. */
  static final class Call {
    final Caller caller;
    final Request request;
    final long sizeBytes;

    /** The soonest that it can have reached this node. It may have lain there for a whole batch. */
    long earliestMillis;

    /** When its wait ends. A take has none, and takes nothing after this. */
    final long deadlineMillis;

    /** How far its search has come. */
    Optional<Position> searched = Optional.empty();

    /** Its template, while it is {@link #searching} and may go on to wait. */
    @Nullable Search search;

    /** Whether a match may have arrived among the tuples that it had already passed. */
    boolean overtaken;

    /** Whether it has queued for as long as it may. */
    boolean heldTooLong;

    /** What an explain has found in its earlier stretches. */
    List<Reply.Explanation> explained = List.of();

    Call(Caller caller, Request request, long sizeBytes, long arrivedMillis, long waitMillis) {
      this.caller = caller;
      this.request = request;
      this.sizeBytes = sizeBytes;
      this.deadlineMillis = arrivedMillis + Math.clamp(waitMillis, 0, Timings.MAX_WAIT_MILLIS);
    }
  }

  public Calls(
      Context context,
      long term,
      Ledger ledger,
      Outgoing outgoing,
      LeadersSurroundings surroundings,
      BooleanSupplier isBacklogged,
      Supplier<Inspection> inspection) {
    this.inspection = inspection;
    this.context = context;
    this.ledger = ledger;
    this.term = term;
    batchMillis = context.clockMillis;
    this.outgoing = outgoing;
    limits = surroundings.limits();
    clock = surroundings::nanos;
    stretchBytes = limits.stretchBytes();
    sessions = new Sessions(context);
    leases = new Leases(context);
    watches = new Watches(context, ledger, outgoing, limits, surroundings.memory());
    room = surroundings.room();
    roomCheck = new RoomCheck(context, room, leases);
    inbox = new Inbox(context.store, limits, room);
    earmarks = new Earmarks(context, this::freed);
    changes =
        new Changes(
            context,
            ledger,
            surroundings,
            roomCheck,
            inbox,
            leases,
            earmarks,
            watches,
            this::returned,
            isBacklogged);
  }

  public void add(Caller caller, Request request, int sizeBytes, long waitMillis) {
    boolean endsHandover = request instanceof Request.EndHandover;
    if (heldBytes - queuingBytes > limits.queueBytes() * (endsHandover ? 2 : 1)
        || (waitMillis > 0 && peeks.sizeBytes() > limits.queueBytes())) {
      leases.spare(request, batchMillis);
      throw new Refusal(
          Reply.Why.BUSY, "partition %d has too many calls waiting".formatted(context.partition));
    }
    if (request instanceof Request.Change change && mayBeStale(change.id())) {
      leases.spare(request, batchMillis);
      caller.answer(redate());
      return;
    }
    // The rest of a taker's patience is for the commit and the way back.
    long millis =
        request instanceof Request.Take take ? take.taker().patienceMillis() / 4 * 3 : waitMillis;
    var call =
        new Call(caller, request, (long) sizeBytes + CALL_BYTES, context.clockMillis, millis);
    call.earliestMillis = batchMillis;
    heldBytes += call.sizeBytes;
    (endsHandover ? endingHandovers : arrived).add(call);
    if (request instanceof Request.Remember) {
      gathering.hurry(context.clockMillis);
    }
  }

  public void refuseIfForNextRun(Request request, String why) {
    if (Changes.joinsNextRun(request)) {
      leases.spare(request, batchMillis);
      throw new Refusal(Reply.Why.NOT_YET, why);
    }
  }

  /** Whether another copy may have applied so long ago that its reply has been swept. */
  private boolean mayBeStale(RequestId id) {
    return id.sentAfter()
        .filter(sent ->
            sent.term() != term
                || context.clockMillis - sent.millis() > id.mostAgeMillis() - id.ageMillis())
        .isPresent();
  }

  private byte[] redate() {
    return Outgoing.REPLIES.encode(
        new Reply.Redate(
            new RequestId.Moment(term, context.clockMillis), ledger.phase().revision()));
  }

  public void beginBatch() {
    batchMillis = context.clockMillis;
  }

  /** Starts on a new engine, which knows nothing of the calls that queued with the old one. */
  public void use(Engine engine) {
    watches.use(engine.schema());
    List.copyOf(queuingForKeys).reversed().forEach(arrived::addFirst);
    queuingForKeys.clear();
    queuingBytes = 0;
  }

  @Override
  public boolean isListening() {
    return !watches.isEmpty() || !peeks.isEmpty() || !searching.isEmpty();
  }

  @Override
  public void arrived(Parcel parcel) {
    watches.arrived(parcel);
    returned(parcel);
  }

  @Override
  public void returned(Parcel parcel) {
    peeks.arrived(parcel);
    if (!searching.isEmpty()) {
      for (Call call : searching) {
        call.overtaken = call.overtaken || (call.search != null && call.search.matches(parcel));
      }
    }
  }

  @Override
  public void freed(Spot spot) {
    peeks.freed(spot);
    searching.forEach(call -> call.overtaken |= call.search != null);
  }

  @Override
  public void keyUsed(Letter.KeyUsed use) {
    sessions.learn(use);
  }

  /** Makes the changes that had to see a finished run, before the next one's writes enter. */
  public void admitRun(Engine engine) {
    gathering.runAdmitted(context.clockMillis);
    inbox.runAdmitted();
    judgeLeases();
    changes.expireLeases(engine);
    long mostReplyBytes = replyBytes + changes.replyAllowance(limits.queueBytes());
    admitting = true;
    while (!waitingForRun.isEmpty() && replyBytes < mostReplyBytes) {
      goOn(waitingForRun.removeFirst(), engine, Set.of());
    }
    admitting = false;
  }

  /** Hears what takers keep. A version or a run waits for that, so it cannot wait for either. */
  public void endHandovers(Engine engine) {
    while (hasEndingHandovers()) {
      attempt(endingHandovers.remove(), firstLook(engine));
    }
  }

  /** Serves calls up to so many bytes of them. */
  public void serve(Engine engine, long mostBytes) {
    boolean inRuns = engine.schema().inRuns();
    long mostReplyBytes = replyBytes + changes.replyAllowance(mostBytes);
    boolean holdsBack =
        !inRuns
            && !engine.wantsArrivals()
            && holdingBack.holds(engine.backlog(), context.clockMillis);
    int before = arrived.size();
    for (long bytes = 0; bytes < mostBytes && replyBytes < mostReplyBytes && hasDueCall(); ) {
      bytes += arrived.element().sizeBytes;
      if (bytes > HoldingBack.FREE_BYTES) {
        if (holdsBack) {
          break;
        }
        holdingBack.servedMuch(context.clockMillis);
      }
      keepLeases(engine);
      Call call = arrived.remove();
      if (call.request instanceof Request.Explain
          || (call.request instanceof Request.Peek peek && peek.waitMillis() > 0)) {
        waitingForBatchEnd.add(call);
      } else {
        attempt(call, firstLook(engine));
      }
    }
    keepLeases(engine);
    if (inRuns && arrived.isEmpty()) {
      gathering.served(before, context.clockMillis, Math.floorDiv(clock.getAsLong(), 1_000_000));
    }
    if (!searching.isEmpty()) {
      search(engine);
    }
  }

  /** A lease that stood when the oldest waiting call arrived has not run out yet. */
  private void judgeLeases() {
    leases.judgeAsOf(arrived.isEmpty() ? context.clockMillis : arrived.element().earliestMillis);
  }

  /** In runs, tuples return from their leases only as one is admitted. */
  private void keepLeases(Engine engine) {
    judgeLeases();
    if (!engine.schema().inRuns()) {
      changes.expireLeases(engine);
    }
  }

  /** Searches get a quarter of a busy leader's time, however long its batches are. */
  private void search(Engine engine) {
    long startNanos = clock.getAsLong();
    long shareNanos = Math.min((startNanos - searchedNanos) / 3, MAX_SHARE_NANOS);
    int stretches = 0;
    do {
      goOn(searching.remove(), engine, Set.of());
      searchedNanos = clock.getAsLong();
    } while (!searching.isEmpty()
        && ++stretches < MAX_STRETCHES
        && searchedNanos - startNanos < shareNanos);
  }

  /** Answers the calls that waited for this batch, and returns when another must be looked at. */
  public long endBatch(Engine engine) {
    while (!waitingForBatchEnd.isEmpty()) {
      attempt(waitingForBatchEnd.remove(), firstLook(engine));
    }
    for (Call call : peeks.takeStirred(context.clockMillis)) {
      heldBytes += call.sizeBytes;
      attempt(call, firstLook(engine));
    }
    long expiryMillis = leases.endBatch() ? context.clockMillis : Long.MAX_VALUE;
    long holdMillis = Math.min(expiryMillis, endHolds(engine));
    long servingMillis =
        Math.min(holdMillis, arrived.isEmpty() ? Long.MAX_VALUE : gathering.restEndMillis());
    return Math.min(servingMillis, Math.min(watches.endBatch(), peeks.nextDeadlineMillis()));
  }

  /** Keeps the leases whose replies have waited from running out. It comes before any is judged. */
  public void giveBackTime() {
    leases.giveBackTime(outgoing.holdsUpAnswers());
  }

  private void hold(Call call) {
    long endMillis = context.clockMillis + Timings.HOLD_MILLIS;
    if (call.request instanceof Request.Take) {
      holds.add(new Hold(call, Math.min(call.deadlineMillis, endMillis)));
    } else if (waitingForRun.contains(call)) {
      holds.add(new Hold(call, endMillis));
    }
  }

  /** Answers the calls that have queued for too long, and returns when the next will have. */
  private long endHolds(Engine engine) {
    while (!holds.isEmpty()) {
      Call call = holds.element().call;
      boolean queues = waitingForRun.contains(call) || queuingForKeys.contains(call);
      if (queues && holds.element().endMillis > context.clockMillis) {
        return holds.element().endMillis;
      }
      holds.remove();
      if (queues) {
        waitingForRun.remove(call);
        stopQueuing(call);
        call.heldTooLong = true;
        attempt(call, firstLook(engine));
      }
    }
    return Long.MAX_VALUE;
  }

  private boolean hasDueCall() {
    return !arrived.isEmpty()
        && (context.clockMillis >= gathering.restEndMillis()
            || heldBytes > limits.gatheredCallBytes());
  }

  /** For how long the work of a run may be gathered into one entry. */
  public long entryMillis() {
    return gathering.entryMillis();
  }

  public boolean hasArrivals() {
    return hasDueCall() || !searching.isEmpty();
  }

  public boolean hasEndingHandovers() {
    return !endingHandovers.isEmpty();
  }

  public boolean wantsRun() {
    return !waitingForRun.isEmpty();
  }

  public long nextLeaseEndMillis() {
    return leases.nextEndMillis();
  }

  public long sweepDueMillis() {
    return sessions.sweepDueMillis();
  }

  public void sweep() {
    sessions.sweep();
  }

  private Turn firstLook(Engine engine) {
    return new Turn(
        engine, Set.of(), new Search.Stretch(Optional.empty(), stretchBytes / FIRST_LOOKS), false);
  }

  private void goOn(Call call, Engine engine, Set<Spot> held) {
    attempt(call, new Turn(engine, held, new Search.Stretch(call.searched, stretchBytes), true));
  }

  private void attempt(Call call, Turn turn) {
    try {
      switch (call.request) {
        case Request.Change change -> {
          if (!change(call, change, turn)) {
            return;
          }
        }
        case Request.Advance advance -> advance(call, advance);
        case Request.Explain explain -> explain(call, explain, turn);
        case Request.Peek peek -> peek(call, peek, turn);
        case Request.PollWatch poll -> watches.poll(call.caller, poll, call.deadlineMillis);
        default -> throw new IllegalStateException("not a call on tuples: " + call.request);
      }
    } catch (Refusal refusal) {
      outgoing.answerIfLeading(call.caller, refusal.reply);
    } catch (Sessions.MustRedate _) {
      leases.spare(call.request, call.earliestMillis);
      outgoing.answer(call.caller, redate());
    } catch (Turn.MustQueue must) {
      queue(call, turn.engine(), must.spots);
      return;
    } catch (Turn.MustFollow must) {
      follow(call, turn.engine(), must.spots);
      return;
    } catch (Turn.MustGoOn must) {
      if (searching.isEmpty()) {
        searchedNanos = clock.getAsLong();
      }
      if (searching.size() < MAX_SEARCHES) {
        if (call.searched.isPresent()) {
          searching.addFirst(call);
        } else {
          searching.addLast(call);
        }
        call.searched = Optional.of(must.after);
        boolean mayWait =
            call.request instanceof Request.Peek && context.clockMillis < call.deadlineMillis;
        call.search = mayWait ? must.search : null;
        return;
      }
      String why =
          "partition %d has too many long searches; match by the key if you can"
              .formatted(context.partition);
      outgoing.answerIfLeading(call.caller, new Reply.Refused(Reply.Why.BUSY, why));
    }
    heldBytes -= call.sizeBytes;
  }

  /** Answers a change, unless it must wait for a run. */
  private boolean change(Call call, Request.Change change, Turn turn) {
    int revision = ledger.phase().revision();
    if (change instanceof Request.Take take && revision > take.taker().revision()) {
      outgoing.answer(call.caller, redate());
      return true;
    }
    byte @Nullable [] known = sessions.replyTo(change.id());
    if (known != null && !sessions.givesWay(known, change)) {
      if (change instanceof Request.Remember same
          && Arrays.equals(known, Outgoing.REPLIES.encode(new Reply.Remembered(same.value())))) {
        changes.passOn(same, turn.engine());
        sessions.record(same.id(), known);
      }
      if (Changes.joinsNextRun(change)) {
        outgoing.acknowledge(call.caller, known);
      } else {
        outgoing.answer(call.caller, known);
      }
    } else if (mayBeStale(change.id())) {
      outgoing.answer(call.caller, redate());
    } else if (change.lastRevision() != Request.Write.UNFENCED
        && revision > change.lastRevision()) {
      leases.spare(change, call.earliestMillis);
      outgoing.answerIfLeading(call.caller, new Reply.Passed(change.lastRevision(), revision));
    } else if (change instanceof Request.Take && !mayStillTake(call)) {
      answerOnce(call, change.id(), new Reply.Untaken());
    } else if (mustWaitForRun(change, turn)) {
      if (call.heldTooLong) {
        throw new Refusal(
            Reply.Why.BUSY,
            "partition %d waits for the present run to end".formatted(context.partition));
      }
      scout(change, turn);
      waitingForRun.add(call);
      hold(call);
      return false;
    } else {
      charging(() -> answerOnce(call, change.id(), changes.make(change, turn)));
    }
    return true;
  }

  /** A call that has had a step may have taken tuples, and must be able to end. */
  private void advance(Call call, Request.Advance advance) {
    if (!sessions.hasStep(advance.session())) {
      roomCheck.admitKeyedReply();
    }
    charging(() -> outgoing.answer(call.caller, sessions.advance(advance)));
  }

  /** Charges at once for whatever a call stores beyond what it has charged itself. */
  private void charging(Runnable call) {
    long unchargedBefore = context.store.sizeBytes() - room.sizeBytes();
    call.run();
    room.charge(Math.max(0, context.store.sizeBytes() - room.sizeBytes() - unchargedBefore));
  }

  private boolean mayStillTake(Call call) {
    return !call.heldTooLong
        && context.clockMillis <= call.deadlineMillis
        && !call.caller.isGone()
        && !call.caller.isSilent();
  }

  private boolean mustWaitForRun(Request.Change change, Turn turn) {
    return !admitting && turn.engine().schema().inRuns() && Changes.needsFinishedRun(change);
  }

  /**
   * A take finds its stretch while the runs go on, so that it holds up the next for only that one.
   * If the match has gone by then it searches on; if it ends with none, its client asks a snapshot.
   */
  private void scout(Request.Change change, Turn turn) {
    if (change instanceof Request.Take take) {
      turn.matches(new Search(turn.engine().schema(), take.filter(), true), context.store, 1);
    }
  }

  private void explain(Call call, Request.Explain explain, Turn turn) {
    if (call.searched.isEmpty()) {
      call.explained = new ArrayList<>();
    }
    inspection.get().explain(explain, turn.stretch(), call.explained);
    outgoing.answer(call.caller, new Reply.Explained(call.explained, ledger.phase().revision()));
  }

  private void queue(Call call, Engine engine, Set<Spot> spots) {
    call.overtaken |= call.searched.isPresent();
    if (!startQueuing(call)) {
      return;
    }
    hold(call);
    engine.whenHolding(
        spots,
        () -> {
          if (stopQueuing(call)) {
            goOn(call, engine, spots);
          }
        });
  }

  private void follow(Call call, Engine engine, List<Spot> spots) {
    if (!startQueuing(call)) {
      return;
    }
    engine.afterTriggers(
        spots,
        () -> {
          if (stopQueuing(call)) {
            goOn(call, engine, Set.of());
          }
        });
  }

  /** Refuses the call instead if too many wait already. */
  private boolean startQueuing(Call call) {
    if (queuingBytes > limits.queuingCallBytes()) {
      String why = "partition %d has too many calls waiting for keys".formatted(context.partition);
      outgoing.answerIfLeading(call.caller, new Reply.Refused(Reply.Why.BUSY, why));
      heldBytes -= call.sizeBytes;
      return false;
    }
    queuingBytes += call.sizeBytes;
    return queuingForKeys.add(call);
  }

  private boolean stopQueuing(Call call) {
    boolean queued = queuingForKeys.remove(call);
    queuingBytes -= queued ? call.sizeBytes : 0;
    return queued;
  }

  private void answerOnce(Call call, RequestId id, Reply reply) {
    byte[] bytes = Outgoing.REPLIES.encode(reply);
    if (call.request instanceof Request.Take take && reply instanceof Reply.Delivered) {
      sessions.recordTaken(take, bytes);
    } else {
      sessions.record(id, bytes);
    }
    replyBytes += bytes.length;
    if (Changes.joinsNextRun(call.request)) {
      outgoing.acknowledge(call.caller, bytes);
    } else {
      outgoing.answer(call.caller, reply, bytes);
    }
  }

  private void peek(Call call, Request.Peek peek, Turn turn) {
    var search = new Search(turn.engine().schema(), peek.filter(), peek.takeable());
    peek.fit().ifPresent(search::narrowTo);
    earmarks.hideFrom(search);
    if (!peek.takeable() && !peek.bare()) search.limitTo(Request.Peek.WHOLE_BYTES);
    List<Row> rows = turn.matches(search, context.store, peek.most());
    // One that was overtaken must not wait; its empty answer makes the client ask again.
    if (rows.isEmpty() && !call.overtaken && context.clockMillis < call.deadlineMillis) {
      call.searched = Optional.empty();
      peeks.add(call, search);
    } else {
      outgoing.answerIfLeading(
          call.caller,
          new Reply.Page(
              rows.stream().map(peek.bare() ? Search::bare : Search::found).toList(),
              Optional.empty(),
              ledger.phase().revision()));
    }
  }
}
