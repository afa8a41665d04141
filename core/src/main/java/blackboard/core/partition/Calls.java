package blackboard.core.partition;

import blackboard.core.engine.Audience;
import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Spot;
import blackboard.core.machine.Caller;
import blackboard.core.store.Row;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Clients' calls that read or change a leader's tuples, from their arrival to their answer. */
final class Calls implements Audience {
  static final long MAX_WAIT_MILLIS = 10 * 60_000;

  /** What a call costs in memory besides its bytes. */
  private static final int CALL_BYTES = 100;

  private static final int WATCH_QUEUES = 8;

  /** All of it could come in one entry, beside the largest task. */
  private static final int MAX_WATCH_BYTES = 48 << 20;

  private final Context context;
  private final Outgoing outgoing;
  private final long queueBytes;
  private final Sessions sessions;
  private final Leases leases;
  private final Watches watches;
  private final Peeks peeks = new Peeks();
  private final Changes changes;
  private final ArrayDeque<Call> arrived = new ArrayDeque<>();
  private final Set<Call> queuingForKeys = new LinkedHashSet<>();
  private final ArrayDeque<Call> waitingForRun = new ArrayDeque<>();
  private long heldBytes;

  /** Of all replies stored so far. A small take can put megabytes of them into the entry. */
  private long replyBytes;

  /** One call. Two with the same request are still two. */
  static final class Call {
    final Caller caller;
    final Request request;
    final long sizeBytes;
    final long deadlineMillis;

    Call(Caller caller, Request request, long sizeBytes, long deadlineMillis) {
      this.caller = caller;
      this.request = request;
      this.sizeBytes = sizeBytes;
      this.deadlineMillis = deadlineMillis;
    }
  }

  Calls(
      Context context,
      Ledger ledger,
      Outgoing outgoing,
      Surroundings surroundings,
      BooleanSupplier isBacklogged) {
    this.context = context;
    this.outgoing = outgoing;
    queueBytes = surroundings.queueBytes();
    sessions = new Sessions(context);
    leases = new Leases(context);
    watches =
        new Watches(
            context, outgoing, Math.clamp(WATCH_QUEUES * queueBytes, 1 << 20, MAX_WATCH_BYTES));
    changes = new Changes(context, ledger, surroundings, leases, watches, peeks, isBacklogged);
  }

  void add(Caller caller, Request request, int sizeBytes, long waitMillis) {
    if (heldBytes > queueBytes || (waitMillis > 0 && peeks.sizeBytes() > queueBytes)) {
      throw new Refusal(
          Reply.Why.BUSY, "partition %d has too many calls waiting".formatted(context.partition));
    }
    long deadline = context.clockMillis + Math.clamp(waitMillis, 0, MAX_WAIT_MILLIS);
    var call = new Call(caller, request, (long) sizeBytes + CALL_BYTES, deadline);
    heldBytes += call.sizeBytes;
    arrived.add(call);
  }

  /** Starts on a new engine, which knows nothing of the calls that queued with the old one. */
  void use(Engine engine) {
    watches.use(engine.schema());
    List.copyOf(queuingForKeys).reversed().forEach(arrived::addFirst);
    queuingForKeys.clear();
  }

  @Override
  public boolean isListening() {
    return !watches.isEmpty() || !peeks.isEmpty();
  }

  @Override
  public void arrived(Parcel parcel) {
    watches.arrived(parcel);
    peeks.arrived(parcel);
  }

  /** Makes the changes that had to see a finished run, before the next one's writes enter. */
  void admitRun(Engine engine) {
    changes.expireLeases(engine);
    long mostReplyBytes = replyBytes + Math.max(queueBytes, Search.MAX_BYTES);
    while (!waitingForRun.isEmpty() && replyBytes < mostReplyBytes) {
      attempt(waitingForRun.remove(), new Turn(engine, Set.of()));
    }
  }

  /** Serves calls up to so many bytes of them. */
  void serve(Engine engine, long mostBytes) {
    boolean inRuns = engine.schema().inRuns();
    if (!inRuns) {
      changes.expireLeases(engine);
    }
    long mostReplyBytes = replyBytes + Math.max(mostBytes, Search.MAX_BYTES);
    for (long bytes = 0; bytes < mostBytes && replyBytes < mostReplyBytes && !arrived.isEmpty(); ) {
      Call call = arrived.remove();
      bytes += call.sizeBytes;
      if (inRuns && call.request instanceof Request.Change c && Changes.needsFinishedRun(c)) {
        waitingForRun.add(call);
      } else {
        attempt(call, new Turn(engine, Set.of()));
      }
    }
  }

  /** Answers the calls that waited for this batch, and returns when another must be looked at. */
  long endBatch(Engine engine) {
    for (Call call : peeks.takeStirred(context.clockMillis)) {
      heldBytes += call.sizeBytes;
      attempt(call, new Turn(engine, Set.of()));
    }
    return Math.min(watches.endBatch(), peeks.nextDeadlineMillis());
  }

  boolean hasArrivals() {
    return !arrived.isEmpty();
  }

  boolean wantsRun() {
    return !waitingForRun.isEmpty();
  }

  long nextLeaseEndMillis() {
    return leases.nextEndMillis();
  }

  void sweep() {
    sessions.sweep();
  }

  private void attempt(Call call, Turn turn) {
    try {
      switch (call.request) {
        case Request.Change change -> outgoing.answer(call.caller, once(change, turn));
        case Request.Peek peek -> peek(call, peek, turn);
        case Request.PollWatch poll -> watches.poll(call.caller, poll, call.deadlineMillis);
        default -> throw new IllegalStateException("not a call on tuples: " + call.request);
      }
    } catch (Refusal refusal) {
      outgoing.answerIfLeading(call.caller, refusal.reply);
    } catch (Turn.MustQueue must) {
      queue(call, turn.engine(), must.spots);
      return;
    }
    heldBytes -= call.sizeBytes;
  }

  private void queue(Call call, Engine engine, Set<Spot> spots) {
    queuingForKeys.add(call);
    engine.whenHolding(
        spots,
        () -> {
          queuingForKeys.remove(call);
          attempt(call, new Turn(engine, spots));
        });
  }

  private byte[] once(Request.Change change, Turn turn) {
    byte @Nullable [] known = sessions.replyTo(change.id());
    if (known != null) {
      return known;
    }
    byte[] reply = Outgoing.REPLIES.encode(changes.make(change, turn));
    sessions.record(change.id(), reply);
    replyBytes += reply.length;
    return reply;
  }

  private void peek(Call call, Request.Peek peek, Turn turn) {
    var search = new Search(turn.engine().schema(), peek.filter(), peek.takeable());
    List<Row> rows = turn.matches(search, context.store, peek.most());
    if (rows.isEmpty() && context.clockMillis < call.deadlineMillis) {
      peeks.add(call, search);
    } else {
      outgoing.answerIfLeading(
          call.caller, new Reply.Page(rows.stream().map(Search::found).toList(), Optional.empty()));
    }
  }
}
