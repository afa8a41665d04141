package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Row;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.StoredFields;
import blackboard.program.TupleType;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Away;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Takes or leases tuples, and ends the handovers of takes. */
record TakeVerbs(
    Context context,
    Ledger ledger,
    Surroundings surroundings,
    Editor editor,
    Leases leases,
    Earmarks earmarks,
    Sessions sessions,
    DoubtVerbs doubts) {
  private static final int LEAST_REPLY_BYTES = 64 << 10;

  Outcome drain(Request.Drain drain, Turn turn) {
    editor.refuseIfHeld();
    refuseWorkerIfPaused();
    return new Drains(context, ledger, leases, earmarks).drain(drain, turn, replyAllowance(0));
  }

  /** A copy has jobs that were done since its backup. A plain take serves to remove those. */
  private void refuseWorkerIfPaused() {
    if (context.isPausedByRestore) {
      throw new Refusal(
          Reply.Why.NOT_YET,
          "the space was restored --paused, and leases nothing until 'blackboard resume --all'");
    }
  }

  /**
   * The bytes of replies after which a batch serves no more calls. Each is also stored and logged
   * on every replica, and all of a node's leaders may be at it, so it shrinks as the node fills.
   */
  long replyAllowance(long usualBytes) {
    Account memory = surroundings.memory();
    long free = memory.limitBytes() - memory.heldBytes() + memory.heldBytes(Use.VERSIONS);
    return Math.clamp(free / 128, LEAST_REPLY_BYTES, Math.max(usualBytes, Search.MAX_BYTES));
  }

  Outcome take(Request.Take take, Turn turn) {
    var search = new Search(turn.engine().schema(), take.filter(), true);
    if (take.leaseMillis() > 0) {
      Leases.requireLeasable(search.type);
      refuseWorkerIfPaused();
    }
    // A deploy must judge whatever could come back.
    if (take.leaseMillis() > 0 || take.taker().mayGiveBack()) {
      editor.refuseIfHeld();
    }
    if (search.type.isLeasedInOrder()) {
      turn.engine().storeArrivals();
    }
    search.narrowTo(take.taker().fit());
    earmarks.hideFrom(search);
    // What is taken again has fitted one reply before, and is of no use in part.
    long allowance = search.namesItsTuples() ? Search.MAX_BYTES : replyAllowance(0);
    search.limitTo((int) Math.min(take.taker().mostBytes(), allowance));
    return turn.withMatches(
        search, context.store, take.most(), rows -> new Ready(take(take, search, rows, turn)));
  }

  private Reply take(Request.Take take, Search search, List<Row> matches, Turn turn) {
    TupleType type = search.type;
    List<Row> rows = matches;
    if (take.taker().hasNoMore()
        && rows.stream().mapToLong(row -> row.bytes().length).sum() > take.taker().mostBytes()) {
      if (rows.size() == 1) {
        return new Reply.TooLarge(rows.getFirst().bytes().length);
      }
      rows = rows.subList(0, rows.size() - 1);
    }
    if (rows.isEmpty() && search.passedOverWiderTuple()) {
      // A reply and not a Refusal, so that no later copy of the call takes another tuple.
      int fields = Math.max(0, take.taker().fit().fields());
      StoredFields known = type.storedFields();
      String remedy =
          fields < known.count()
              ? (known.isExtension(fields)
                  ? "add the new fields inside " + known.nameAt(fields)
                  : "add the fields from %s on".formatted(known.nameAt(fields)))
              : "the program was rolled back, so deploy one that has them";
      return new Reply.Unfit(
          "a matching %s has data in fields that your record lacks, so taking it would lose them; %s"
              .formatted(type.name(), remedy));
    }
    if (take.taker().mayGiveBack() && take.leaseMillis() <= 0 && !rows.isEmpty()) {
      return handOver(take.id(), type, rows, turn.engine());
    }
    if (take.id().isShared() && take.leaseMillis() <= 0 && !rows.isEmpty()) {
      return deliver(take.id(), type, rows, turn.engine());
    }
    var tuples = new ArrayList<byte[]>();
    var granted = new ArrayList<Lease>();
    var counts = new ArrayList<Integer>();
    for (Row row : rows) {
      var spot = new Spot(type.id(), row.high(), row.low());
      tuples.add(row.bytes());
      if (take.leaseMillis() > 0) {
        granted.add(leases.grant(type, spot, row.row(), take.leaseMillis(), take.taker().salt()));
        counts.add(Tuples.deliveries(context.store, spot, row.row()) + 1);
        turn.engine().setAside(spot);
      } else {
        new Edit.Remove(spot, row.row()).make(context, turn.engine());
      }
    }
    return new Reply.Delivered(new Reply.Taken(tuples, granted), counts, List.of());
  }

  private Reply deliver(RequestId take, TupleType type, List<Row> rows, Engine engine) {
    List<Away> tuples = rows.stream().map(row -> Tuples.away(context.store, type, row)).toList();
    for (Row row : rows) {
      new Edit.Remove(new Spot(type.id(), row.high(), row.low()), row.row()).make(context, engine);
    }
    return new Reply.Delivered(
        new Reply.Taken(tuples.stream().map(Away::bytes).toList(), List.of()),
        List.of(),
        List.of(),
        Optional.of(doubts.unconfirmed().begin(take, type, tuples)));
  }

  private Reply handOver(RequestId take, TupleType type, List<Row> rows, Engine engine) {
    List<Away> tuples = rows.stream().map(row -> Tuples.away(context.store, type, row)).toList();
    // A pause does not wait for this take, and the next program may see the type's keys whole.
    boolean holdsKeys =
        engine.schema().inRuns()
            ? type.keepsOrder()
            : Handovers.holdsKeysOf(type) || ledger.phase().paused();
    var spots = new LinkedHashSet<Spot>();
    for (Row row : rows) {
      var spot = new Spot(type.id(), row.high(), row.low());
      new Edit.Remove(spot, row.row()).make(context, engine);
      if (holdsKeys) {
        spots.add(spot);
      }
    }
    sessions.pin(take.session(), take.sequence(), Timings.KEEP_FOR_GOOD_MILLIS);
    long handover = engine.handovers().begin(ledger.version(), type.id(), spots, take);
    return new Reply.Handed(handover, tuples);
  }

  Outcome endHandover(Request.EndHandover end, Turn turn) {
    var returns = new Returns(context);
    Handovers handovers = turn.engine().handovers();
    Optional<Handovers.Stored> open = handovers.find(end.handover());
    Optional<Outcome> wait;
    if (open.isPresent() && open.get().keepsDoubts()) {
      wait = endInTime(end, open.get(), turn);
    } else if (open.isEmpty() && !returns.hasReceipt(end.handover())) {
      wait = doubts.endLate(end, turn);
    } else {
      wait = returns.isDue(end, open.isPresent()) ? putBack(end, open, turn) : Optional.empty();
      if (wait.isEmpty()) {
        returns.note(end, open);
      }
    }
    if (wait.isPresent()) {
      return wait.get();
    }
    if (end.isWhole()) {
      handovers.end(end.handover());
      earmarks.end(end.handover());
    } else if (end.lapses() && open.filter(Handovers.Stored::keepsDoubts).isPresent()) {
      doubts.lapsed(
          end.handover(), handovers.find(end.handover()).orElseThrow(), turn.engine().schema());
      handovers.end(end.handover());
    } else if (end.earmarks()) {
      handovers.end(end.handover());
      TupleType type = turn.engine().schema().type(end.type());
      if (type != null) {
        earmarks.add(end.handover(), type, end.returned());
      }
    } else {
      handovers.prolong(end.handover());
      earmarks.prolong(end.handover());
    }
    return new Ready(editor.saved());
  }

  private Optional<Outcome> endInTime(Request.EndHandover end, Handovers.Stored open, Turn turn) {
    // A call's tuples go back together, so the first tells whether an earlier copy has counted.
    if (!end.returned().isEmpty()
        && !open.returned().contains(end.returned().getFirst().position())) {
      Optional<Outcome> wait = putBack(end, Optional.of(open), turn);
      if (wait.isPresent()) {
        return wait;
      }
      if (!end.isWhole() && !end.earmarks()) {
        turn.engine()
            .handovers()
            .returned(end.handover(), end.returned().stream().map(Away::position).toList());
      }
    }
    if (end.isWhole() || end.earmarks()) {
      sessions.unpin(open.session(), open.sequence());
    }
    return Optional.empty();
  }

  /** For a handover whose taker has fallen silent. */
  void lapsed(long handover, Handovers.Stored stored, Schema schema) {
    if (stored.keepsDoubts()) {
      doubts.lapsed(handover, stored, schema);
    } else {
      new Returns(context).lapsed(handover, stored);
    }
  }

  static boolean hasLeftVersionOf(Handovers.Stored open, Ledger ledger) {
    return Math.max(open.version(), ledger.life().start().version()) < ledger.version();
  }

  /** Puts the tuples back, or else returns what that must wait for. */
  private Optional<Outcome> putBack(
      Request.EndHandover end, Optional<Handovers.Stored> open, Turn turn) {
    Engine engine = turn.engine();
    // A deploy's check waits for the handovers that are open.
    if (open.isEmpty()) {
      editor.refuseIfHeld();
    }
    List<Away> taken = whole(end, engine.schema());
    List<Away> tuples = taken.stream().map(it -> placed(engine.schema(), end.type(), it)).toList();
    boolean isTable = !Search.storedType(engine.schema(), end.type()).kind().isBag();
    OptionalLong lapsed =
        open.isEmpty() && isTable ? OptionalLong.of(end.handover()) : OptionalLong.empty();
    var back = new Edit.PutBack(end.type(), tuples, open.isEmpty(), lapsed);
    if (engine.schema().type(end.type()) != null) {
      Set<Spot> held = Set.copyOf(open.map(Handovers.Stored::spots).orElse(List.of()));
      Optional<Outcome> wait =
          editor.needKeys(
              back.parcels().stream().filter(it -> !held.contains(it.spot())).toList(), turn);
      if (wait.isPresent()) {
        return wait;
      }
    }
    if (open.isEmpty()) {
      // A program that was deployed since may place a row elsewhere.
      for (int i = 0; i < taken.size(); i++) {
        if (Vacancies.isLeftBy(
            context.store, end.type(), taken.get(i).position(), end.handover())) {
          Vacancies.note(context, end.type(), tuples.get(i).position(), end.handover());
        }
      }
      var _ = editor.edit(back, engine);
      surroundings.returnedLate(tuples.size());
      return Optional.empty();
    }
    if (hasLeftVersionOf(open.get(), ledger)) {
      // That version has not closed, and its snapshot must not lack them.
      context.store.put(
          Trees.LATE, Trees.LATE_RETURNS, 0, context.newNumber(), Edit.CODEC.encode(back));
    }
    back.make(context, engine);
    return Optional.empty();
  }

  private List<Away> whole(Request.EndHandover end, Schema schema) {
    if (end.take().isPresent()) {
      return new Returns(context).handed(end, end.take().getAsLong());
    }
    end.returned()
        .forEach(it -> Editor.checkSize(Search.storedType(schema, end.type()).name(), it.bytes()));
    return end.returned();
  }

  /** The program may have changed since the take, and is not asked whether it wants the tuple. */
  private Away placed(Schema schema, int typeId, Away tuple) {
    Layout.Type stored = Search.storedType(schema, typeId);
    Position was = tuple.position();
    if (!isOwn(stored, was)) {
      throw editor.notOwn();
    }
    if (tuple.isNumbered() && (was.row() < 0 || was.row() >= context.nextNumber)) {
      throw Refusal.invalid("no %s was taken from row %d".formatted(stored.name(), was.row()));
    }
    Position now =
        Optional.ofNullable(schema.type(typeId))
            .flatMap(type -> type.placeOf(tuple.bytes()))
            .filter(it -> isOwn(stored, it))
            .orElse(was);
    return tuple.at(stored.kind() == Layout.Kind.BAG ? new Position(now.key(), was.row()) : now);
  }

  private boolean isOwn(Layout.Type type, Position position) {
    try {
      return type.partitionOf(position.key(), context.partitions) == context.partition;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
