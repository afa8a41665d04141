package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Out;
import java.util.function.Consumer;

/** Where a cell's task sends its tuples. */
record CellMail(
    Bag<Long, Change> changes,
    Bag<Long, Expiry> expiries,
    Bag<Long, Incident.Carried> carried,
    Bag<Long, Relay> relays,
    Bag<Long, Gates.Receipt> receipts,
    Bag<Long, FarNames.NamesWanted> questions,
    Bag<Long, Turnarounds.DeadEnd> deadEnds,
    Stranding stranding) {
  Consumer<Record> through(Out out) {
    return tuple -> {
      switch (tuple) {
        case Change change when change.edit() instanceof Edit.Lift ->
            sendToFarEnd(changes, change, out);
        case Change change -> out.emit(changes, change);
        case Expiry expiry -> out.emit(expiries, expiry);
        case Relay relay -> out.emit(relays, relay);
        case FarNames.NamesWanted question -> sendToFarEnd(questions, question, out);
        case Turnarounds.DeadEnd end -> out.emit(deadEnds, end);
        default -> out.emit(carried, (Incident.Carried) tuple);
      }
    };
  }

  /** An edge's far end lies in an earlier tier only if a handmade row has made it up. */
  private static <B> void sendToFarEnd(Bag<Long, B> bag, B tuple, Out out) {
    if (out.mayEmit(bag, tuple)) {
      out.emit(bag, tuple);
    }
  }
}
