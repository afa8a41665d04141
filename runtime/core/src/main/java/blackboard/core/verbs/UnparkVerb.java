package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedArrivals;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Verdict;
import blackboard.core.store.Row;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.Discards;
import blackboard.program.Layout;
import blackboard.program.TupleType;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Retries or discards parked tasks. */
record UnparkVerb(
    Context context, Surroundings surroundings, Editor editor, ParkedSince parkedSince) {
  Outcome unpark(Request.Unpark unpark, Turn turn) {
    editor.refuseIfHeld();
    Engine engine = turn.engine();
    Layout.Type type = Search.storedType(engine.schema(), unpark.type());
    TupleType declared = engine.schema().type(type.id());
    if (!type.kind().isBag()) {
      return new UnparkWrites(context, type, declared).unpark(unpark, turn);
    }
    boolean dropsAllMerged =
        unpark.drop() && unpark.position().isEmpty() && type.kind() != Layout.Kind.BAG;
    Set<Position> later =
        unpark
            .rest()
            .filter(_ -> dropsAllMerged)
            .map(it -> parkedSince.sparedBy(type.id(), it))
            .orElse(Set.of());
    ParkedPage page =
        ParkedPage.of(unpark, type, declared != null && declared.keepsOrder(), later, context);
    List<Row> rows = page.rows();
    if (declared == null && !unpark.drop() && !rows.isEmpty()) {
      throw Refusal.invalid(
          "the program has left %s out; deploy one that has it, or discard the task"
              .formatted(type.name()));
    }
    if (unpark.drop() && !unpark.dropsAnyway() && !rows.isEmpty()) {
      objectionToDiscard(engine, type.id())
          .ifPresent(why -> {
            throw Refusal.invalid(why);
          });
    }
    List<Optional<Parcel>> strays =
        rows.stream()
            .map(row ->
                unpark.drop() && !page.isLate(row)
                    ? Optional.<Parcel>empty()
                    : Strays.find(type.id(), row, context, engine))
            .toList();
    if (strays.stream().anyMatch(Optional::isPresent)) {
      editor.admitOutputs();
    }
    Optional<Outcome> wait =
        turn.need(
            rows.stream()
                .map(row -> new Spot(type.id(), row.high(), row.low()))
                .collect(Collectors.toCollection(LinkedHashSet::new)));
    if (wait.isPresent()) {
      return wait.get();
    }
    if (dropsAllMerged) {
      parkedSince.pageDropped(type.id(), unpark.rest(), page.rest());
    }
    var moved = new ArrayList<Edit.Output>();
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      var spot = new Spot(type.id(), row.high(), row.low());
      if (unpark.drop() && !page.isLate(row)) {
        new Edit.Remove(spot, row.row()).make(context, engine);
      } else if (declared != null && strays.get(i).isPresent()) {
        Strays.wayOut(strays.get(i).get(), declared, context)
            .ifPresent(output -> {
              new Edit.Remove(spot, row.row()).make(context, engine);
              moved.add(output);
            });
      } else if (declared != null) {
        retry(engine, declared, spot, row.row());
      }
      engine.unparked(spot);
    }
    if (!moved.isEmpty()) {
      var _ = editor.edit(new Edit.Complete(List.of(), moved), engine);
    }
    long spared = unpark.drop() ? rows.stream().filter(page::isLate).count() : 0;
    return new Ready(new Reply.Unparked(rows.size() - spared, page.rest()));
  }

  Optional<String> objectionToDiscard(Engine engine, int type) {
    if (engine.schema().type(type) != null) {
      return Discards.objection(engine.schema(), type);
    }
    return switch (surroundings.verdictOnDiscard(context.revision, type)) {
      case Verdict.Known known -> known.objection();
      case Verdict.NotYet(String why) ->
          throw new Refusal(
              Reply.Why.NOT_YET, "this needs the last program that had the task's type: " + why);
    };
  }

  private void retry(Engine engine, TupleType type, Spot spot, long row) {
    byte[] bytes = context.store.get(Trees.tuples(type.id()), spot.high(), spot.low(), row);
    if (bytes == null) {
      return;
    }
    long home =
        type.merge() == null
            ? row
            : UserCode.orElse(() -> type.rowOf(type.codec().decode(bytes)), _ -> row);
    engine.retried(spot, home);
    if (home == row) {
      context.store.remove(Trees.parked(type.id()), spot.high(), spot.low(), row);
      editor.returned(engine, spot, row);
    } else {
      // Its merge failed, so it must arrive again.
      var arrival = new Parcel(type.id(), spot.high(), spot.low(), home, bytes);
      Runnable remove = () -> new Edit.Remove(spot, row).make(context, engine);
      Runnable arrive =
          () -> {
            context.trace(time -> new TraceEvent.Wrote(time, arrival.tuple()));
            engine.addAgain(arrival);
          };
      new ParkedArrivals(context.store, spot).retry(row, home, context.nowMillis(), remove, arrive);
    }
  }
}
