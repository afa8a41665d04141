package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Out;
import java.util.function.Consumer;

/** The bags to which a cell's task sends its tuples. */
record CellMail(
    Bag<Long, Change> changes,
    Bag<Long, Expiry> expiries,
    Bag<Long, Incident.Carried> carried,
    Bag<Long, Relay> relays) {
  Consumer<Record> through(Out out) {
    return tuple -> {
      if (tuple instanceof Change change) {
        out.emit(changes, change);
      } else if (tuple instanceof Expiry expiry) {
        out.emit(expiries, expiry);
      } else if (tuple instanceof Relay relay) {
        out.emit(relays, relay);
      } else {
        out.emit(carried, (Incident.Carried) tuple);
      }
    };
  }
}
