package blackboard.check;

import java.util.HashMap;
import java.util.Map;

/**
 * The rows that clients have taken from tables in a serial replay. A late return is a new write,
 * which applies only if nobody has written or removed its row since the take.
 */
final class TakenRows {
  private record Row(ReferenceSpace.Place place, long row) {}

  /** What each row held, if its take is the last thing that happened to it. */
  private final Map<Row, Value> untouched = new HashMap<>();

  private final Multiset<Value> superseded = new Multiset<>();

  void taken(ReferenceSpace.Place place, long row, Value value) {
    untouched.put(new Row(place, row), value);
  }

  /** For every write and removal, also of a row that is not there. */
  void changed(ReferenceSpace.Place place, long row) {
    Value taken = untouched.remove(new Row(place, row));
    if (taken != null) {
      superseded.add(taken);
    }
  }

  boolean mayReturn(ReferenceSpace.Place place, long row, Value value) {
    return value.equals(untouched.get(new Row(place, row)));
  }

  /** Whether a take of this row was followed by a change. Each such take answers for one return. */
  boolean claimSuperseded(Value value) {
    return superseded.remove(value);
  }
}
