package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Engine;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.Surroundings;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.Schema;
import blackboard.wire.space.Away;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Reply.Way;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.Timings;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/** Moves tuples into the {@link DoubtList}, and out of it at a taker's or an operator's word. */
record DoubtVerbs(
    Context context,
    Ledger ledger,
    Surroundings surroundings,
    Editor editor,
    Sessions sessions,
    UnconfirmedTakes unconfirmed) {

  /** For a handover whose taker has fallen silent. Its reply is pinned, so it is there. */
  void lapsed(long handover, Handovers.Stored stored, Schema schema) {
    var take = new TakeId(handover, stored.session(), stored.sequence());
    Set<Position> returned = Set.copyOf(stored.returned());
    boolean isLate = TakeVerbs.hasLeftVersionOf(stored, ledger);
    for (Away tuple :
        Returns.handed(context.store, take.session(), take.sequence(), handover).orElseThrow()) {
      if (!returned.contains(tuple.position())) {
        var doubt = new Doubt(take, stored.type(), tuple, context.clockMillis, false);
        DoubtId id = list().add(doubt);
        list().noteVacancy(doubt, schema.layout());
        if (isLate) {
          // That version has not closed, and a backup of it must not lack them.
          context.store.put(
              Trees.LATE, Trees.LATE_DOUBTS, id.take(), id.index(), Doubt.CODEC.encode(doubt));
        }
      }
    }
    byte[] stub = Outgoing.REPLIES.encode(new Reply.Doubted(take));
    sessions.keep(take.session(), take.sequence(), stub, Timings.KEEP_REPLY_MILLIS);
    if (list().find(new DoubtId(handover, 0)).isEmpty()) {
      sessions.unpin(take.session(), take.sequence());
    }
  }

  /** What a later copy of a take without an idempotency key gets, given its stored reply. */
  byte[] replay(byte[] known) {
    if (!(Outgoing.REPLIES.decode(known) instanceof Reply.Doubted(TakeId take))) {
      return known;
    }
    List<Away> tuples =
        list().of(take.number(), take.session()).stream().map(it -> it.doubt().tuple()).toList();
    return Outgoing.REPLIES.encode(new Reply.Handed(take.number(), tuples));
  }

  /**
   * A taker's word after its handover has lapsed, or else what that must wait for. It touches only
   * what is still listed, so it counts once however late it is repeated.
   */
  Optional<Outcome> endLate(Request.EndHandover end, Turn turn) {
    Schema schema = turn.engine().schema();
    Set<Position> named = end.returned().stream().map(Away::position).collect(Collectors.toSet());
    Map<Boolean, List<DoubtList.Entry>> byReturn =
        list().of(end.handover(), end.id().session()).stream()
            .filter(it -> !it.doubt().reachedNobody())
            .collect(
                Collectors.partitioningBy(it -> named.contains(it.doubt().tuple().position())));
    List<DoubtList.Entry> back = byReturn.getOrDefault(true, List.of());
    List<DoubtList.Entry> kept =
        end.isWhole() ? byReturn.getOrDefault(false, List.of()) : List.of();
    if (!back.isEmpty()) {
      editor.refuseIfHeld();
      Optional<Outcome> wait = needKeys(back, turn);
      if (wait.isPresent()) {
        return wait;
      }
      back.forEach(it -> list().put(it.id(), it.doubt().undelivered()));
      var _ =
          editor.edit(
              new Edit.Reclaim(back.stream().map(DoubtList.Entry::id).toList()), turn.engine());
      surroundings.returnedLate(back.size());
    }
    kept.forEach(it -> list().remove(it, sessions));
    if (!kept.isEmpty()) {
      editor.wantVersion(schema);
    }
    return Optional.empty();
  }

  Outcome confirm(Request.Confirm confirm, Engine engine) {
    if (unconfirmed.confirm(confirm.take())) {
      editor.wantVersion(engine.schema());
    }
    return new Ready(editor.saved());
  }

  Outcome resolve(Request.Resolve resolve, Turn turn, long mostBytes) {
    DoubtList.Page page =
        list().page(resolve.first(), resolve.last(), Integer.MAX_VALUE, mostBytes);
    if (resolve.decision() == Request.Decision.RETURN) {
      editor.refuseIfHeld();
      return needKeys(page.entries(), turn)
          .orElseGet(() -> new Ready(putBack(page, turn.engine())));
    }
    page.entries().forEach(it -> list().remove(it, sessions));
    if (resolve.decision() == Request.Decision.REHOMED) {
      disown(page.entries());
    }
    return new Ready(new Reply.Resolved(page.entries().size(), List.of(), List.of(), page.next()));
  }

  private Reply putBack(DoubtList.Page page, Engine engine) {
    Schema schema = engine.schema();
    var returned = new ArrayList<DoubtList.Entry>();
    var moved = new ArrayList<Reply.Moved>();
    var stuck = new ArrayList<Way>();
    for (DoubtList.Entry entry : page.entries()) {
      Doubt doubt = entry.doubt();
      Way way = doubt.wayBack(schema, context);
      switch (way) {
        case IN_PLACE -> {
          doubt.putBack(schema, context).make(context, engine);
          list().remove(entry, sessions);
          returned.add(entry);
        }
        case ELSEWHERE -> {
          int partition =
              doubt
                  .placeUnder(schema)
                  .flatMap(it -> doubt.partitionOf(it, schema, context))
                  .orElseThrow();
          moved.add(
              new Reply.Moved(
                  entry.id(), partition, new Tuple(doubt.type(), doubt.tuple().bytes())));
        }
        case REPLACED, REFUSED -> stuck.add(way);
      }
    }
    disown(returned);
    return new Reply.Resolved(returned.size(), moved, stuck, page.next());
  }

  private void disown(List<DoubtList.Entry> returned) {
    returned.stream()
        .map(DoubtList.Entry::doubt)
        .collect(Collectors.groupingBy(Doubt::take, LinkedHashMap::new, Collectors.toList()))
        .forEach(unconfirmed::disown);
  }

  Outcome rehome(Request.Rehome rehome, Turn turn) {
    editor.refuseIfHeld();
    Engine engine = turn.engine();
    Parcel parcel = Editor.parcel(engine, rehome.tuple());
    if (editor.partitionOf(engine, parcel) != context.partition) {
      throw editor.notOwn();
    }
    Optional<Outcome> wait = editor.needKeys(List.of(parcel), turn);
    if (wait.isPresent()) {
      return wait.get();
    }
    if (!Search.type(engine.schema(), parcel.type()).isBag()) {
      requireVacant(parcel, engine);
    }
    var tuple = new Away(new Position(parcel.key(), parcel.row()), parcel.bytes());
    new Edit.PutBack(parcel.type(), List.of(tuple), true, OptionalLong.empty())
        .make(context, engine);
    return new Ready(editor.saved());
  }

  private void requireVacant(Parcel row, Engine engine) {
    // In runs a handover holds no key, and its row may be this one.
    if (engine.schema().inRuns() && engine.handovers().anyOfType(type -> type == row.type())) {
      throw new Refusal(Reply.Why.BUSY, "a taker may yet give that row back; try again");
    }
    if (context.store.contains(Trees.tuples(row.type()), row.high(), row.low(), row.row())) {
      throw new Refusal(
          Reply.Why.CONFLICT, "a deploy has changed its key, and another row is there");
    }
  }

  private Optional<Outcome> needKeys(List<DoubtList.Entry> entries, Turn turn) {
    Schema schema = turn.engine().schema();
    return editor.needKeys(
        entries.stream()
            .filter(it -> schema.type(it.doubt().type()) != null)
            .flatMap(it -> it.doubt().putBack(schema, context).parcels().stream())
            .toList(),
        turn);
  }

  private DoubtList list() {
    return new DoubtList(context.store);
  }
}
