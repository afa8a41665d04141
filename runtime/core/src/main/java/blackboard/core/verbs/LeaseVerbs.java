package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.ledger.Ledger;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.TupleType;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Completes, renews and ends leases. */
record LeaseVerbs(
    Context context,
    Ledger ledger,
    Editor editor,
    RoomCheck room,
    Inbox inbox,
    WriteOrder order,
    Deliveries deliveries,
    Leases leases) {
  void expireLeases(Engine engine) {
    boolean mayTakeBatches = engine.schema().inRuns();
    leases.expire(
        engine.schema(),
        engine.schema().inRuns() ? ledger.admittedMillis() : Long.MAX_VALUE,
        mayTakeBatches,
        held -> editor.returned(engine, held.spot(), held.row()));
  }

  /** Whether a run must wait for more. In a later tier, leases may wait for its time. */
  boolean hasLeasesToReturn() {
    return Inbox.filesByRun(context)
        ? leases.anyEndedBy(ledger.latestRunMillis())
        : leases.anyReleased();
  }

  /** In runs it is saved at once, like a write, so that the run cannot outlast the lease. */
  Outcome complete(Request.Complete complete, Turn turn) {
    Engine engine = turn.engine();
    List<Lease> named = complete.completions().stream().map(Request.Completion::lease).toList();
    var lapsed = new ArrayList<Integer>();
    Map<Leases.Held, Integer> standing = standing(engine, named, lapsed);
    try {
      Outcome outcome = complete(complete, standing, lapsed, turn);
      if (!(outcome instanceof Ready)) {
        standing.keySet().forEach(leases::keepForNow);
      }
      return outcome;
    } catch (Refusal refusal) {
      if (refusal.reply.why() != Reply.Why.INVALID) {
        standing.keySet().forEach(leases::keepForNow);
      }
      throw refusal;
    }
  }

  private Outcome complete(
      Request.Complete complete,
      Map<Leases.Held, Integer> standing,
      List<Integer> lapsed,
      Turn turn) {
    Engine engine = turn.engine();
    editor.admitOutputs();
    var outputsByLease = new LinkedHashMap<Leases.Held, List<Edit.Output>>();
    for (Request.Completion each : complete.completions()) {
      editor.newerClients().checkTuples(complete.id(), each.outputs(), engine);
    }
    standing.forEach((held, index) ->
        outputsByLease.put(held, outputs(engine, complete.completions().get(index))));
    // This comes first, so that the completions of a key's leases in order can wait together.
    Optional<Outcome> wait = deliveries.announce(complete.id(), flatten(outputsByLease));
    if (wait.isPresent()) {
      return wait.get();
    }
    List<Leases.Held> overtaking =
        new CompletionOrder(context, leases).overtaking(standing.keySet(), engine.schema());
    overtaking.forEach(held -> lapsed.add(standing.remove(held)));
    overtaking.forEach(outputsByLease::remove);
    admitGrowth(complete, standing, engine);
    wait = turn.needKeysOf(standing.keySet());
    if (wait.isPresent()) {
      return wait.get();
    }
    List<Edit.Output> outputs = flatten(outputsByLease);
    requireWayFor(outputs, engine);
    release(overtaking, 0, engine);
    lapsed.sort(null);
    var consumed = new ArrayList<Edit.Remove>();
    for (Leases.Held held : standing.keySet()) {
      consumed.add(new Edit.Remove(held.spot(), held.row()));
      if (engine.schema().inRuns()) {
        leases.complete(held);
      } else {
        leases.forget(held);
      }
    }
    Reply saved = consumed.isEmpty() ? editor.saved() : exchange(consumed, outputs, engine);
    return new Ready(lapsed.isEmpty() ? saved : new Reply.Lapsed(lapsed));
  }

  private static List<Edit.Output> flatten(Map<Leases.Held, List<Edit.Output>> outputsByLease) {
    var all = new ArrayList<Edit.Output>(outputsByLease.size());
    outputsByLease.values().forEach(all::addAll);
    return all;
  }

  private void requireWayFor(List<Edit.Output> outputs, Engine engine) {
    if (!context.staysJoint
        && outputs.stream().anyMatch(it -> context.isInEarlierTier(it.partition()))) {
      throw new Refusal(
          Reply.Why.BUSY,
          "an output lies in an earlier tier, and must wait for the first joint run; try again");
    }
    deliveries.refuseIfOutOfRoom(outputs, engine);
  }

  private Reply exchange(List<Edit.Remove> consumed, List<Edit.Output> outputs, Engine engine) {
    boolean inRuns = engine.schema().inRuns();
    if (inRuns) {
      return editor.edit(
          new Edit.Complete(consumed, deliveries.sendAhead(outputs, order.run())), engine);
    }
    Reply saved = editor.edit(new Edit.Complete(consumed, outputs), engine);
    deliveries.await(outputs);
    return saved;
  }

  /** Acknowledges a change, or a repeat of it, once all that it has written is in its place. */
  void acknowledge(Call call, byte[] reply, Engine engine) {
    deliveries.acknowledge(call.caller, reply, destinations(call.request, engine));
  }

  private List<Integer> destinations(Request request, Engine engine) {
    if (!(request instanceof Request.Complete complete)) {
      return List.of();
    }
    var partitions = new TreeSet<Integer>();
    for (Request.Completion completion : complete.completions()) {
      for (Tuple output : completion.outputs()) {
        try {
          partitions.add(editor.partitionOf(engine, Editor.parcel(engine, output)));
        } catch (Refusal _) {
          // Its lease had lapsed, or an earlier program took it, and a deploy has waited for it.
        }
      }
    }
    return List.copyOf(partitions);
  }

  /** A stream for each of a call's many completions would cost more than its work. */
  private List<Edit.Output> outputs(Engine engine, Request.Completion completion) {
    var outputs = new ArrayList<Edit.Output>(completion.outputs().size());
    for (Tuple tuple : completion.outputs()) {
      outputs.add(output(engine, tuple));
    }
    return outputs;
  }

  private Edit.Output output(Engine engine, Tuple tuple) {
    TupleType type = Search.type(engine.schema(), tuple.type());
    Parcel parcel = Editor.newParcel(engine, tuple);
    int partition = editor.partitionOf(engine, parcel);
    type.whyNoOutput(context.isInEarlierTier(partition) && !engine.schema().leavesTiersOut())
        .ifPresent(why -> {
          throw Refusal.invalid(why);
        });
    return new Edit.Output(parcel, partition);
  }

  Reply renew(Request.Renew renew, Engine engine) {
    var lapsed = new ArrayList<Integer>();
    Set<Leases.Held> standing = standing(engine, renew.leases(), lapsed).keySet();
    if (Changes.isRelease(renew)) {
      release(standing, renew.leaseMillis(), engine);
    } else {
      standing.forEach(held -> leases.renew(held, renew.leaseMillis()));
    }
    return lapsed.isEmpty() ? editor.saved() : new Reply.Lapsed(lapsed);
  }

  /**
   * A release follows the writes that were confirmed before it. So it is filed under its run where
   * an earlier run could still return its tuples: in a later tier, and while a run takes leases in.
   */
  private void release(Collection<Leases.Held> released, long millis, Engine engine) {
    if (released.isEmpty()) {
      return;
    }
    boolean wereDelivered = millis != Request.Renew.UNDELIVERED;
    if (Inbox.filesByRun(context) || Inbox.holdsForReleases(context.store)) {
      inbox.add(leases.file(released, wereDelivered), order.run(), engine);
    } else if (order.run() > ledger.phase().nextRun()) {
      inbox.reserve(order.run());
      released.forEach(held -> leases.endNow(held, wereDelivered));
    } else {
      released.forEach(held -> leases.renew(held, millis));
    }
  }

  /** The leases that stand, each with its index. The indexes of the others are added to a list. */
  private Map<Leases.Held, Integer> standing(
      Engine engine, List<Lease> named, List<Integer> lapsed) {
    var standing = new LinkedHashMap<Leases.Held, Integer>();
    for (int i = 0; i < named.size(); i++) {
      var _ = Search.type(engine.schema(), named.get(i).type());
      Leases.Held held = leases.find(named.get(i));
      if (held == null) {
        lapsed.add(i);
      } else if (standing.put(held, i) != null) {
        throw Refusal.invalid("the same lease is named twice");
      }
    }
    return standing;
  }

  /** On a full node a worker may still complete leases, if that leaves no more than it takes. */
  private void admitGrowth(
      Request.Complete complete, Map<Leases.Held, Integer> standing, Engine engine) {
    long bytes = 0;
    for (var lease : standing.entrySet()) {
      Spot spot = lease.getKey().spot();
      byte[] leased =
          context.store.get(
              Trees.tuples(spot.type()), spot.high(), spot.low(), lease.getKey().row());
      bytes += RoomCheck.weight(complete.completions().get(lease.getValue()).outputs(), engine);
      if (leased != null) {
        // Its lease goes too, which pays for an output's task.
        bytes -=
            Math.max(
                TupleOverheads.usual(leased.length),
                engine.weights().of(spot.type(), leased.length));
      }
    }
    if (bytes > 0) {
      room.admitTuples(bytes);
    }
  }
}
