package blackboard.check;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.ONCE;
import static blackboard.check.Promise.SERIAL;

import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What entered a space in a serial replay, which is what its watches must have seen. */
final class Arrivals {
  private record Row(ReferenceSpace.Place place, long row) {}

  /** What a run's tasks have stored in a row. It may all have equalled what was there. */
  private record Stores(long run, boolean changedIt) {}

  private final Schema schema;
  private final ReferenceSpace space;
  private final List<Value> certain = new ArrayList<>();

  /** In a space with runs, this has only the value with which each run left a row. */
  private final List<Value> possible = new ArrayList<>();

  /** The rows that the present task has stored, each with what it held before the task. */
  private final Map<Row, List<Value>> touched = new LinkedHashMap<>();

  /** In a space with runs, the rows that a task was the last to store. */
  private final Map<Row, Stores> storedInRun = new LinkedHashMap<>();

  private long run;

  Arrivals(Schema schema, ReferenceSpace space) {
    this.schema = schema;
    this.space = space;
  }

  void add(Value value) {
    editing(value);

    possible.add(value);
    certain.add(value);
  }

  /** A client is about to write or take a tuple, which it does before a run's first task. */
  void editing(Value value) {
    if (!storedInRun.isEmpty()) settle(rowOf(value));
  }

  void beginTask(long ofRun) {
    run = ofRun;
  }

  /** A task is about to store or remove a row. */
  void changing(ReferenceSpace.Place place, long number) {
    var row = new Row(place, number);
    Stores stores = storedInRun.get(row);
    if (stores != null && stores.run != run) settle(row);
  }

  /** The value with which a run has left a row may be seen once, and must be if it is new. */
  private void settle(Row row) {
    Stores stores = storedInRun.remove(row);
    if (stores == null) return;
    possible.addAll(now(row));
    if (stores.changedIt) certain.addAll(now(row));
  }

  /** A task is about to store a row. */
  void storing(Value value) {

    if (!schema.inRuns()) possible.add(value);
    touched.computeIfAbsent(rowOf(value), this::now);
  }

  /** A row that a task replaced or removed again, or left as it was, need not be seen. */
  void endTask() {
    touched.forEach((row, before) -> {
      boolean changedIt = !before.containsAll(now(row));
      if (!schema.inRuns()) {
        if (changedIt) certain.addAll(now(row));
      } else if (changedIt || !storedInRun.containsKey(row)) {
        storedInRun.put(row, new Stores(run, changedIt));
      }
    });
    touched.clear();
  }

  void check(History.Watch watch, Verdict verdict) {
    List.copyOf(storedInRun.keySet()).forEach(this::settle);
    TupleType type = Objects.requireNonNull(schema.type(watch.type()));
    List<Value> seen = watch.seen().stream().map(tuple -> Value.of(type, tuple)).toList();
    List<Value> allowed = of(type, possible);
    List<Value> missed = Multiset.of(of(type, certain)).without(seen);
    List<Value> extra = Multiset.of(seen).without(allowed);
    verdict.check(
        ATOMIC,
        missed.isEmpty(),
        () -> "a watch missed %d, such as %s".formatted(missed.size(), first(missed)));
    verdict.check(
        ONCE, extra.isEmpty(), () -> "a watch saw " + first(extra) + " more often than it came");
    if (!type.isBag() && extra.isEmpty()) {
      Map<Row, List<Value>> stored = new HashMap<>();
      allowed.forEach(it -> stored.computeIfAbsent(rowOf(it), _ -> new ArrayList<>()).add(it));
      Map<Row, Iterator<Value>> rest = new HashMap<>();
      stored.forEach((row, values) -> rest.put(row, values.iterator()));
      for (Value value : seen) {
        verdict.check(
            SERIAL,
            skipTo(Objects.requireNonNull(rest.get(rowOf(value))), value),
            () -> "a watch saw " + value.decode(schema) + " after a later state of its row");
      }
    }
  }

  private static boolean skipTo(Iterator<Value> values, Value wanted) {
    while (values.hasNext()) {
      if (values.next().equals(wanted)) {
        return true;
      }
    }
    return false;
  }

  private Object first(List<Value> values) {
    return values.getFirst().decode(schema);
  }

  private static List<Value> of(TupleType type, List<Value> values) {
    return values.stream().filter(value -> value.type() == type.id()).toList();
  }

  private Row rowOf(Value value) {
    return new Row(space.placeOf(value), space.rowOf(value));
  }

  private List<Value> now(Row row) {
    return space.at(row.place).stream().filter(it -> space.rowOf(it) == row.row).toList();
  }
}
