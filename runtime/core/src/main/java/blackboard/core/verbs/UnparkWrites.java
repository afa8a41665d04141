package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.ParkedWrites.Write;
import blackboard.program.Layout;
import blackboard.program.TupleType;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Reply.Unparked.Rest;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Retries or discards a table's {@link ParkedWrites}. A retry is a new write of the same bytes,
 * unless a client has written or removed the row since.
 */
record UnparkWrites(Context context, Layout.Type type, @Nullable TupleType declared) {
  Outcome unpark(Request.Unpark unpark, Turn turn) {
    var parked = new ParkedWrites(context.store);
    var page = new ArrayList<Write>();
    Optional<Rest> rest = Optional.empty();
    if (unpark.position().isPresent()) {
      parked.at(type.id(), unpark.position().get()).ifPresent(page::add);
    } else {
      rest = fill(page, unpark.rest());
    }
    if (declared == null && !unpark.drop() && !page.isEmpty()) {
      throw Refusal.invalid(
          "the program has left %s out; deploy one that has it, or discard the write"
              .formatted(type.name()));
    }
    Optional<Outcome> wait =
        turn.need(
            page.stream()
                .map(it -> it.row().spot())
                .collect(Collectors.toCollection(LinkedHashSet::new)));
    if (wait.isPresent()) {
      return wait.get();
    }
    for (Write write : page) {
      if (unpark.drop()) {
        parked.remove(write);
      } else if (declared != null && !parked.isOvertaken(write)) {
        parked.remove(write);
        retry(write, declared, turn.engine());
      }
    }
    return new Outcome.Ready(new Reply.Unparked(page.size(), rest));
  }

  /** Takes a page of those that were parked before the first page, and says where the next is. */
  private Optional<Rest> fill(List<Write> page, Optional<Rest> start) {
    long endNumber = start.map(Rest::endNumber).orElse(context.nextNumber);
    long[] bytes = {0};
    boolean[] isFull = {false};
    new ParkedWrites(context.store)
        .scan(
            type.id(),
            start.map(it -> it.from().row()).orElse(0L),
            write -> {
              if (write.number() >= endNumber) return false;
              isFull[0] = page.size() == ParkedPage.MOST_ROWS || bytes[0] > ParkedPage.MOST_BYTES;
              bytes[0] += write.row().bytes().length;
              page.add(write);
              return !isFull[0];
            });
    return isFull[0]
        ? Optional.of(new Rest(page.removeLast().position(), endNumber))
        : Optional.empty();
  }

  private void retry(Write write, TupleType table, Engine engine) {
    Parcel row = write.row();
    if (!table.placeOf(row.bytes()).equals(Optional.of(new Position(row.key(), row.row())))) {
      String why =
          "the program has changed, and refuses it or gives it another key; write it again";
      OlderWriters.park(row, write.number(), why, context.store, engine.schema());
    } else if (!OlderWriters.parks(row, write::number, context, engine.schema())) {
      Edit.Add.store(row, context, engine);
      new ParkedWrites(context.store).applied(write);
    }
  }
}
