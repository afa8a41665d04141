package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.Surroundings;
import blackboard.program.AddedFields;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Range;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds back what only a revision that the partition has yet to enter can understand. Clients learn
 * of a revision as soon as it is saved, and so may this leader's engine. But until the phase names
 * it, the older rules run, and a successor may have only the older program.
 *
 * <p>Whatever fits that older program goes ahead, since an upgrade may have to wait for long.
 */
record NewerClients(Context context, Ledger ledger, Surroundings surroundings) {
  void checkTuples(RequestId id, List<Tuple> tuples, Engine engine) {
    if (!isNewer(id) || tuples.isEmpty()) {
      return;
    }
    Schema running = running(engine);
    Map<Integer, AddedFields> stored = new HashMap<>();
    for (Tuple tuple : tuples) {
      TupleType type = type(running, tuple.type());
      var layout = running.layout().types().get(type.id());
      AddedFields fields = stored.computeIfAbsent(type.id(), _ -> new AddedFields(layout));
      boolean fits =
          UserCode.orElse(
              () ->
                  type.keyOf(type.codec().decode(tuple.bytes())) != null
                      && !fields.hasDataAfter(layout.fields().size(), tuple.bytes()),
              _ -> false);
      if (!fits) {
        throw notYet();
      }
    }
  }

  void checkType(RequestId id, int type, Engine engine) {
    if (isNewer(id)) {
      var _ = type(running(engine), type);
    }
  }

  /** A removal by a field that is not the key here would leave the row that it means. */
  void checkKeyField(Request.Remove remove, TupleType type) {
    int field = remove.keyField();
    if (field == Request.Remove.NO_FIELD || field == type.keyField().orElse(-1)) {
      return;
    }
    throw isNewer(remove.id())
        ? notYet()
        : Refusal.invalid(
            "since a deploy that field is not the key of %s; name the key, or take"
                .formatted(type.name()));
  }

  void checkFilter(RequestId id, Filter filter, Engine engine) {
    if (isNewer(id)) {
      int fields = type(running(engine), filter.type()).fields().size();
      // A range that cannot be read is refused by its search.
      int ranged = UserCode.orElse(() -> filter.range().map(Range::field).orElse(-1), _ -> -1);
      if (ranged >= fields || filter.fields().stream().anyMatch(equal -> equal.field() >= fields)) {
        throw notYet();
      }
    }
  }

  private int revision() {
    return Math.max(1, ledger.phase().revision());
  }

  private boolean isNewer(RequestId id) {
    return id.revision() > revision();
  }

  /** A leader that could not get that revision has the engine of a newer one. */
  private Schema running(Engine engine) {
    return context.revision == revision()
        ? engine.schema()
        : surroundings.program().flatMap(it -> it.schemaOf(revision())).orElseThrow(this::notYet);
  }

  private TupleType type(Schema running, int id) {
    TupleType type = id < 0 || id >= Schema.MAX_TYPES ? null : running.type(id);
    if (type == null) {
      throw notYet();
    }
    return type;
  }

  private Refusal notYet() {
    return new Refusal(
        Reply.Why.NOT_YET,
        "this needs the newest program, and partition %d still runs revision %d"
            .formatted(context.partition, revision()));
  }
}
