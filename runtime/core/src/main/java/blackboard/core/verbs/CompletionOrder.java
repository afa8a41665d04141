package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.program.Schema;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * In a bag that is leased in order, a lease is completed only with or after the older ones at its
 * key. Otherwise an older tuple could come back, and be worked on last.
 */
record CompletionOrder(Context context, Leases leases) {
  /**
   * Those of a call's leases that lie behind a tuple which has come back, and so must follow it.
   * Refuses the call for now if an older lease stands, since its completion may be on its way.
   */
  List<Leases.Held> overtaking(Set<Leases.Held> named, Schema schema) {
    Map<Spot, SortedMap<Long, Leases.Held>> byKey = new LinkedHashMap<>();
    for (Leases.Held held : named) {
      if (Search.type(schema, held.spot().type()).isLeasedInOrder()
          && !LeaseMark.UNORDERED.isOn(held.term().token())) {
        byKey.computeIfAbsent(held.spot(), _ -> new TreeMap<>()).put(held.row(), held);
      }
    }
    byKey.forEach(this::removeThoseInTurn);
    return byKey.values().stream().flatMap(rest -> rest.values().stream()).toList();
  }

  private void removeThoseInTurn(Spot spot, SortedMap<Long, Leases.Held> byRow) {
    context.store.scanAt(
        Trees.tuples(spot.type()),
        spot.high(),
        spot.low(),
        0,
        row -> {
          if (byRow.remove(row.row()) != null) return !byRow.isEmpty();
          if (leases.stands(spot, row.row())) {
            throw new Refusal(
                Reply.Why.BUSY,
                "an older tuple at that key is still leased; complete or release it first");
          }
          return Leases.stateOf(context.store, spot.type(), row) == Content.Leasing.COMPLETED;
        });
  }
}
