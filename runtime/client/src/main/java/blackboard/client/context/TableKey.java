package blackboard.client.context;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.function.Function;

/**
 * A template that names a table and its key alone.
 *
 * @param revision of the program that has read the template
 */
public record TableKey(ResolvedMatch search, int revision) {
  public static TableKey of(Types types, Match<?> template) {
    ResolvedMatch search = types.search(template);
    Match<?> key = template.under(types.schema);
    if (types.bind(key).type().isBag()
        || search.filter().key().isEmpty()
        || search.order().isPresent()
        || key.fields.size() + (key.key == null ? 0 : 1) > 1) {
      throw new Refused(
          Reason.INVALID,
          "name a table and its key alone; to remove by other fields, or from a bag, take");
    }
    return new TableKey(search, types.spec.revision());
  }

  /** The last revision at which this is sure to be the template's key, if there is a last. */
  public int lastRevision(CallContext space) {
    return search.isConstructed() ? space.lastFor(revision) : Request.Write.UNFENCED;
  }

  public Function<RequestId, Request.Change> removalUpTo(long row, int lastRevision) {
    return removal(row).andThen(it -> new Request.RemoveUpTo(it, lastRevision));
  }

  public Function<RequestId, Request.Remove> removal(long row) {
    Filter filter = search.filter();
    var position = new Position(filter.key().orElseThrow(), row);
    int field =
        filter.fields().isEmpty() ? Request.Remove.NO_FIELD : filter.fields().getFirst().field();
    return id -> new Request.Remove(id, filter.type(), position, field);
  }
}
