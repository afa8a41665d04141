package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.program.TupleType;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Writes tuples, and removes the rows of tables. */
record WriteVerbs(
    Context context,
    Editor editor,
    Inbox inbox,
    Deliveries deliveries,
    TriggerLimit limit,
    RunGrowth growth) {
  Outcome write(Request.Write write, Turn turn) {
    editor.refuseIfHeld();
    Engine engine = turn.engine();
    editor.newerClients().checkTuples(write.id(), write.tuples(), engine);
    int triggers = engine.schema().countTriggers(write.tuples());
    if (engine.schema().inRuns()
        ? !inbox.hasRoomForWrites(engine)
        : triggers > 0 && limit.admission().refuses(triggers)) {
      throw limit.refusal(editor.busy());
    }
    boolean startsRun = triggers > 0 && engine.schema().inRuns();
    if (startsRun) {
      growth.refuseIfRunMayNotFit(write.tuples(), context.partition);
    }
    List<Parcel> parcels = ownParcels(engine, write.tuples());
    deliveries.refuseIfBarred(() -> parcels.stream().map(Parcel::spot));
    return turn.follow(parcels.stream().map(Parcel::spot))
        .or(() -> editor.needKeys(parcels, turn))
        .orElseGet(() -> {
          if (turn.admitsRun()) {
            OlderWriters.requireSoundRowsAfter(
                inbox::isAdmitted, parcels, context.store, engine.schema());
          } else {
            OlderWriters.requireSoundRows(parcels, context.store, engine.schema());
          }
          limit.admission().add(triggers);
          if (startsRun) {
            growth.noteSaved(write.tuples(), engine);
          }
          var edit = new Edit.Add(parcels);
          return new Ready(turn.admitsRun() ? inbox.addLast(edit) : editor.edit(edit, engine));
        });
  }

  private List<Parcel> ownParcels(Engine engine, List<Tuple> tuples) {
    List<Parcel> parcels = tuples.stream().map(tuple -> Editor.newParcel(engine, tuple)).toList();
    for (Parcel parcel : parcels) {
      if (editor.partitionOf(engine, parcel) != context.partition) {
        throw editor.notOwn();
      }
    }
    return parcels;
  }

  Outcome remove(Request.Remove remove, Turn turn) {
    editor.newerClients().checkType(remove.id(), remove.type(), turn.engine());
    TupleType type = Search.type(turn.engine().schema(), remove.type());
    if (type.isBag()) {
      throw Refusal.invalid("%s is a bag; take its tuples instead".formatted(type.name()));
    }
    editor.newerClients().checkKeyField(remove, type);
    if (turn.engine().schema().inRuns() && inbox.isFull()) {
      throw editor.busy();
    }
    Spot spot = spot(type, remove.position());
    deliveries.refuseIfBarred(() -> Stream.of(spot));
    return turn.follow(Stream.of(spot))
        .or(() -> turn.need(Set.of(spot)))
        .orElseGet(() ->
            new Ready(editor.edit(new Edit.Remove(spot, remove.position().row()), turn.engine())));
  }

  private static Spot spot(TupleType type, Position position) {
    return new Spot(type.id(), position.key().high(), position.key().low());
  }
}
