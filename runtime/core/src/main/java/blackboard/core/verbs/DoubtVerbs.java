package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Engine;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.Surroundings;
import blackboard.core.verbs.DoubtList.Entry;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Reply.Way;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.TakenTuples;
import blackboard.wire.space.Timings;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Moves tuples into the {@link DoubtList}, and out of it at a taker's or an operator's word. */
record DoubtVerbs(
    Context context,
    Ledger ledger,
    Surroundings surroundings,
    Editor editor,
    Sessions sessions,
    UnconfirmedTakes unconfirmed) {
  /**
   * In the session of a {@link Request.Rehome}: says that its tuple is stored. That outlasts the
   * reply, since the tuple stays listed for good if its client dies just then.
   */
  private static final long RECEIPT_ROW = 0;

  /**
   * In the same session, whose request has number 1: the number of the note at a row's new key, if
   * its deploy left one.
   */
  private static final long EXPECTED_ROW = 2;

  private static final Codec<Long> NUMBERS = Codec.of(Long.class);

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
    Set<Position> named = end.returned().stream().map(Away::position).collect(Collectors.toSet());
    Map<Boolean, List<Entry>> byReturn =
        list().of(end.handover(), end.id().session()).stream()
            .filter(it -> !it.doubt().reachedNobody())
            .collect(
                Collectors.partitioningBy(it -> named.contains(it.doubt().tuple().position())));
    List<Entry> back = byReturn.getOrDefault(true, List.of());
    List<Entry> kept = end.isWhole() ? byReturn.getOrDefault(false, List.of()) : List.of();
    return settle(back, kept, turn);
  }

  Outcome confirm(Request.Confirm confirm, Turn turn) {
    return confirm(confirm.take(), _ -> true, turn);
  }

  /** What the repeat has not got may still be listed, since a return disowns it first. */
  Outcome confirm(TakenTuples delivered, Turn turn) {
    return confirm(delivered.take(), delivered.eachOnce(), turn);
  }

  private Outcome confirm(TakeId take, Predicate<byte[]> wasDelivered, Turn turn) {
    Schema schema = turn.engine().schema();
    var order = new ReturnOrder(context, schema);
    // In runs a return cannot wait for this, and so may have stayed listed because of the take.
    List<Doubt> merged =
        schema.inRuns() && list().count() > 0
            ? unconfirmed.doubtsOf(take, order::merges)
            : List.of();
    Optional<Outcome> wait = Optional.empty();
    if (unconfirmed.confirm(take)) {
      reclaim(order.waitingAt(merged), turn.engine());
      editor.wantVersion(schema);
    } else {
      List<Entry> delivered =
          list().of(take.number(), take.session()).stream()
              .filter(it -> wasDelivered.test(it.doubt().tuple().bytes()))
              .toList();
      wait = settle(List.of(), delivered, turn);
    }
    return wait.orElseGet(() -> new Ready(editor.saved()));
  }

  /**
   * Has some tuples go back for their taker, and strikes others off. Either may free the older
   * tuples of a merged row, which were given back before.
   */
  private Optional<Outcome> settle(List<Entry> back, List<Entry> gone, Turn turn) {
    Schema schema = turn.engine().schema();
    var due = new ArrayList<>(back);
    due.addAll(
        new ReturnOrder(context, schema)
            .waitingBeside(Stream.concat(back.stream(), gone.stream()).toList()));
    if (!due.isEmpty()) {
      editor.refuseIfHeld();
      Optional<Outcome> wait = awaitTurn(due, turn);
      if (wait.isPresent()) {
        return wait;
      }
    }
    gone.forEach(it -> list().remove(it, sessions));
    back.forEach(it -> list().put(it.id(), it.doubt().undelivered()));
    reclaim(due, turn.engine());
    if (!back.isEmpty()) {
      surroundings.returnedLate(back.size());
    } else if (!gone.isEmpty() && !turn.admitsRun()) {
      editor.wantVersion(schema);
    }
    return Optional.empty();
  }

  private void reclaim(List<Entry> entries, Engine engine) {
    if (!entries.isEmpty()) {
      var _ = editor.edit(new Edit.Reclaim(entries.stream().map(Entry::id).toList()), engine);
    }
  }

  Outcome resolve(Request.Resolve resolve, Turn turn, long mostBytes) {
    DoubtList.Page page =
        list().page(resolve.first(), resolve.last(), Integer.MAX_VALUE, mostBytes);
    if (resolve.decision() == Request.Decision.RETURN) {
      editor.refuseIfHeld();
      boolean isSingle = resolve.first().equals(resolve.last());
      return awaitTurn(page.entries(), turn)
          .orElseGet(() -> new Ready(putBack(page, isSingle, turn.engine())));
    }
    Optional<Outcome> wait = settle(List.of(), page.entries(), turn);
    if (wait.isPresent()) {
      return wait.get();
    }
    if (resolve.decision() == Request.Decision.REHOMED) {
      disown(page.entries());
    }
    return new Ready(new Reply.Resolved(page.entries().size(), List.of(), List.of(), page.next()));
  }

  private Reply putBack(DoubtList.Page page, boolean isSingle, Engine engine) {
    LateReturns.Result result = new LateReturns(context, engine).make(page.entries(), false);
    if (isSingle && !result.behindNewer().isEmpty()) {
      throw behindNewer();
    }
    disown(result.returned());
    if (isSingle) {
      reclaim(new ReturnOrder(context, engine.schema()).waitingBeside(result.returned()), engine);
    }
    var stuck = new ArrayList<>(result.stuck());
    stuck.addAll(Collections.nCopies(result.behindNewer().size(), Way.REPLACED));
    return new Reply.Resolved(
        result.returned().size(),
        result.moving().stream().map(it -> moved(it, engine.schema())).toList(),
        stuck,
        page.next());
  }

  private static Refusal behindNewer() {
    return new Refusal(
        Reply.Why.CONFLICT,
        "a newer tuple that it would be merged with is in doubt too; return or discard that"
            + " first, or return all");
  }

  private Reply.Moved moved(Entry entry, Schema schema) {
    Doubt doubt = entry.doubt();
    int partition =
        doubt
            .placeUnder(schema)
            .flatMap(it -> doubt.partitionOf(it, schema, context))
            .orElseThrow();
    return new Reply.Moved(entry.id(), partition, new Tuple(doubt.type(), doubt.tuple().bytes()));
  }

  private void disown(List<Entry> returned) {
    returned.stream()
        .map(Entry::doubt)
        .collect(
            Collectors.groupingBy(
                Doubt::take,
                LinkedHashMap::new,
                Collectors.mapping(it -> it.tuple().bytes(), Collectors.toList())))
        .forEach((take, tuples) -> unconfirmed.disown(TakenTuples.of(take, tuples)));
  }

  Outcome disown(Request.Disown disown) {
    return new Ready(
        new Reply.Counted(disown.tuples().stream().mapToLong(unconfirmed::disown).sum()));
  }

  Outcome rehome(Request.Rehome rehome, Turn turn) {
    Key receipt = rehome.id().session();
    if (sessions.find(receipt, RECEIPT_ROW) != null) {
      return new Ready(editor.saved());
    }
    editor.refuseIfHeld();
    Engine engine = turn.engine();
    Parcel parcel = Editor.parcel(engine, rehome.tuple());
    if (editor.partitionOf(engine, parcel) != context.partition) {
      throw editor.notOwn();
    }
    Optional<Outcome> wait = awaitKeys(List.of(parcel), turn);
    if (wait.isPresent()) {
      return wait.get();
    }
    var place = new Position(parcel.key(), parcel.row());
    if (!Search.type(engine.schema(), parcel.type()).isBag()) {
      requireVacant(parcel, engine);
      endExpecting(receipt, parcel.type(), place);
    } else if (new ReturnOrder(context, engine.schema())
        .anyAwayFrom(new ReturnOrder.MergedRow(parcel.type(), place))) {
      throw behindNewer();
    }
    var tuple = new Away(place, parcel.bytes());
    new Edit.PutBack(parcel.type(), List.of(tuple), true, OptionalLong.empty())
        .make(context, engine);
    sessions.keep(receipt, RECEIPT_ROW, new byte[0], Timings.KEEP_FOR_GOOD_MILLIS);
    return new Ready(editor.saved());
  }

  Outcome expect(Request.ExpectRows expected, Schema schema) {
    if (expected.rows().stream()
        .anyMatch(it -> Search.storedType(schema, it.type()).kind().isBag())) {
      throw Refusal.invalid("only a table's rows can be expected");
    }
    for (Request.ExpectedRow row : expected.rows()) {
      // A row in doubt may have its own note there.
      long number =
          Vacancies.numberAt(context.store, row.type(), row.position())
              .orElseGet(context::newNumber);
      Vacancies.keep(context.store, row.type(), row.position(), number);
      sessions.keep(
          row.session(), EXPECTED_ROW, NUMBERS.encode(number), Timings.KEEP_FOR_GOOD_MILLIS);
    }
    return new Ready(editor.saved());
  }

  private void endExpecting(Key session, int type, Position place) {
    byte[] note = sessions.find(session, EXPECTED_ROW);
    if (note != null && !Vacancies.isLeftBy(context.store, type, place, NUMBERS.decode(note))) {
      throw new Refusal(
          Reply.Why.CONFLICT,
          "a deploy has changed its key, and that row has been removed since; write what should be"
              + " there, and discard it");
    }
    sessions.forget(session, EXPECTED_ROW);
  }

  private void requireVacant(Parcel row, Engine engine) {
    // In runs a handover holds no key, and its row may be this one.
    if (engine.schema().inRuns() && engine.handovers().anyOfType(type -> type == row.type())) {
      throw new Refusal(Reply.Why.BUSY, "a taker may yet give that row back; try again");
    }
    if (context.store.contains(Trees.tuples(row.type()), row.high(), row.low(), row.row())) {
      throw new Refusal(
          Reply.Why.CONFLICT,
          "a deploy has changed its key, and another row is there; write what should be there,"
              + " and discard it");
    }
  }

  /** What a return of listed tuples must wait for. */
  private Optional<Outcome> awaitTurn(List<Entry> entries, Turn turn) {
    Schema schema = turn.engine().schema();
    if (!new ReturnOrder(context, schema).unconfirmedRows(entries).isEmpty()) {
      throw new Refusal(
          Reply.Why.BUSY, "a taker has yet to confirm a newer tuple of that row; try again");
    }
    return awaitKeys(
        entries.stream()
            .filter(it -> schema.type(it.doubt().type()) != null)
            .flatMap(it -> it.doubt().putBack(schema, context).parcels().stream())
            .toList(),
        turn);
  }

  /** A return waits as a write does, and also for a taker who may give a merged row back. */
  private Optional<Outcome> awaitKeys(List<Parcel> parcels, Turn turn) {
    Engine engine = turn.engine();
    var order = new ReturnOrder(context, engine.schema());
    if (turn.admitsRun()
        && engine
            .handovers()
            .anyOfType(
                type -> order.merges(type) && parcels.stream().anyMatch(it -> it.type() == type))) {
      return Optional.of(new Outcome.AwaitsRun());
    }
    return turn.follow(parcels.stream().map(Parcel::spot))
        .or(() -> editor.needKeys(parcels, it -> it.merge() != null, turn));
  }

  private DoubtList list() {
    return new DoubtList(context.store);
  }
}
