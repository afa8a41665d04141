package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.verbs.DoubtList.Entry;
import blackboard.program.Schema;
import blackboard.wire.space.Reply.Way;
import java.util.ArrayList;
import java.util.List;

/** Writes tuples in doubt back, for their taker or for an operator. What cannot go stays listed. */
record LateReturns(Context context, Engine engine) {
  /**
   * What became of some.
   *
   * @param moving those that can go back only at another key
   * @param behindNewer those that must let a newer tuple of their merged row go first
   * @param stuck for each of the others that is still listed, why
   */
  record Result(
      List<Entry> returned, List<Entry> moving, List<Entry> behindNewer, List<Way> stuck) {}

  /** Nobody brings a taker's tuple to another key, so a plain bag's is parked where it lay. */
  Result make(List<Entry> entries, boolean isForTaker) {
    Schema schema = engine.schema();
    var list = new DoubtList(context.store);
    var sessions = new Sessions(context);
    var order = new ReturnOrder(context, schema);
    var result =
        new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    order.forEach(
        entries,
        (entry, isBehindNewer) -> {
          Doubt doubt = entry.doubt();
          Way way = doubt.wayBack(schema, context);
          boolean parks =
              isForTaker
                  && !order.merges(doubt.type())
                  && doubt.storedType(schema).kind().isBag()
                  && doubt.isAtHome(doubt.tuple().position(), schema, context);
          if (isBehindNewer) {
            result.behindNewer.add(entry);
          } else if (way == Way.IN_PLACE || parks) {
            doubt.putBack(schema, context).make(context, engine);
            list.remove(entry, sessions);
            result.returned.add(entry);
            return true;
          } else if (way == Way.ELSEWHERE) {
            result.moving.add(entry);
          } else {
            result.stuck.add(way);
            if (isForTaker && way == Way.REPLACED) {
              // This only leaves its mark in the trace.
              doubt.putBack(schema, context).make(context, engine);
            }
          }
          return false;
        });
    return result;
  }
}
