package blackboard.core.verbs;

import blackboard.core.engine.Context;
import blackboard.core.engine.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply.Unparked.Rest;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The parked tasks that one call retries or drops. Each becomes a task, so they are few. */
record ParkedPage(List<Row> rows, Optional<Rest> rest) {
  private static final int MOST_ROWS = 4096;
  private static final int MOST_BYTES = 4 << 20;

  static ParkedPage of(Request.Unpark unpark, Layout.Type type, Context context) {
    Store store = context.store;
    int parked = Trees.parked(type.id());
    if (unpark.position().isPresent()) {
      Position at = unpark.position().get();
      Row row = store.firstAt(parked, at.key().high(), at.key().low(), at.row());
      return new ParkedPage(
          row != null && row.row() == at.row() ? List.of(row) : List.of(), Optional.empty());
    }
    // Without an end, a feed that goes on failing could keep the pages coming.
    long endNumber = unpark.rest().map(Rest::endNumber).orElse(context.nextNumber);
    var rows = new ArrayList<Row>();
    var tuple = new Input(new byte[0]);
    long[] bytes = {0};
    Store.Visitor collect =
        row -> {
          if (type.kind() == Layout.Kind.BAG && row.row() >= endNumber) {
            return true;
          }
          boolean isFull = rows.size() == MOST_ROWS || bytes[0] > MOST_BYTES;
          rows.add(row);
          if (store.read(Trees.tuples(type.id()), row.high(), row.low(), row.row(), tuple)) {
            bytes[0] += tuple.remaining() + row.bytes().length;
          }
          return !isFull;
        };
    boolean ended =
        unpark
            .rest()
            .map(Rest::from)
            .map(at -> store.scan(parked, at.key().high(), at.key().low(), at.row(), collect))
            .orElseGet(() -> store.scan(parked, collect));
    Optional<Rest> rest =
        ended
            ? Optional.empty()
            : Optional.of(new Rest(Search.position(rows.removeLast()), endNumber));
    return new ParkedPage(rows, rest);
  }
}
