package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.program.AddedFields;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/** Keeps a writer from erasing what the records inside a row have gained without its knowledge. */
final class OlderWriters {
  private record Place(Spot spot, long row) {}

  private OlderWriters() {}

  /** Throws a {@link Refusal} if a row would. One write may replace the same row several times. */
  static void requireNestedKept(List<Parcel> written, Store store, Schema schema) {
    var earlier = new HashMap<Place, byte[]>();
    for (Parcel row : written) {
      AddedFields added = schema.addedFields(row.type());
      if (added == null || !added.hasExtensions()) continue;
      Layout.Type type = schema.layout().types().get(row.type());
      if (type.kind().isBag()) continue;
      var place = new Place(row.spot(), row.row());
      byte[] replaced =
          earlier.containsKey(place)
              ? earlier.get(place)
              : store.get(Trees.tuples(row.type()), row.high(), row.low(), row.row());
      earlier.put(
          place, replaced == null ? row.bytes() : complete(type, added, row.bytes(), replaced));
    }
  }

  private static byte[] complete(
      Layout.Type type, AddedFields added, byte[] written, byte[] replaced) {
    Optional<String> stripped = added.strippedField(written, replaced);
    if (stripped.isPresent()) {
      throw new Refusal(
          Reply.Why.CONFLICT,
          ("the write changes %s in a stored %s, and would lose the data in fields that the records"
                  + " there have gained; give those fields too")
              .formatted(stripped.get(), type.name()));
    }
    return added.complete(written, replaced);
  }
}
