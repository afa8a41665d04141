package blackboard.check;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.api.View;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A whole space in plain maps, as the API describes it. It shares no code with the engine. */
final class ReferenceSpace {
  /** The tuples of one type at one key. */
  record Place(int type, Key key) {}

  final Arrivals arrivals;

  /** Tuples whose merge threw. They are parked, each in a row of its own. */
  final Multiset<Value> failedMerges = new Multiset<>();

  final TakenRows takenRows = new TakenRows();

  private final Schema schema;
  private final Map<Place, Multiset<Value>> bags = new LinkedHashMap<>();

  /** Tables, and bags that merge, which also hold one tuple in each row. */
  private final Map<Place, TreeMap<Long, Value>> rows = new LinkedHashMap<>();

  ReferenceSpace(Schema schema) {
    this.schema = schema;
    arrivals = new Arrivals(schema, this);
  }

  Place placeOf(Value value) {
    return new Place(value.type(), value.typeIn(schema).keyOf(value.decode(schema)));
  }

  long rowOf(Value value) {
    return value.typeIn(schema).rowOf(value.decode(schema));
  }

  /** Adds to a bag, folding if it merges, or stores a table's row. */
  void add(Value value) {
    arrivals.add(value);
    addAgain(value);
  }

  /** Undoes a take, beneath whatever has been merged since. False if a newer row is in its way. */
  boolean putBack(Value value) {
    TupleType type = value.typeIn(schema);
    boolean hasRow = !type.isBag() || type.merge() != null;
    Value newer = hasRow ? rowsAt(placeOf(value)).remove(rowOf(value)) : null;
    addAgain(value);
    if (newer != null) {
      addAgain(newer);
    }
    return newer == null || type.isBag();
  }

  /** As {@link #add}, for a tuple that has arrived before. */
  void addAgain(Value value) {
    TupleType type = value.typeIn(schema);
    var merge = type.merge();
    if (merge != null) {
      try {
        rowsAt(placeOf(value))
            .merge(
                rowOf(value),
                value,
                (old, next) ->
                    Value.of(type, merge.apply(old.decode(schema), next.decode(schema))));
      } catch (RuntimeException _) {
        failedMerges.add(value);
      }
    } else if (type.isBag()) {
      bags.computeIfAbsent(placeOf(value), _ -> new Multiset<>()).add(value);
    } else {
      takenRows.changed(placeOf(value), rowOf(value));
      rowsAt(placeOf(value)).put(rowOf(value), value);
    }
  }

  boolean contains(Value value) {
    Multiset<Value> bag = bags.get(placeOf(value));
    return bag != null
        ? bag.count(value) > 0
        : value.equals(rowsAt(placeOf(value)).get(rowOf(value)));
  }

  /** Returns whether the tuple was there. */
  boolean remove(Value value) {
    Multiset<Value> bag = bags.get(placeOf(value));
    return bag != null ? bag.remove(value) : rowsAt(placeOf(value)).remove(rowOf(value), value);
  }

  /** Removes a tuple for a client, who may give it back. Returns whether it was there. */
  boolean take(Value value) {
    if (!value.typeIn(schema).isBag()) {
      arrivals.editing(value);
      takenRows.taken(placeOf(value), rowOf(value), value);
    }
    return remove(value);
  }

  /** Whether a late return of a taken tuple applies. A bag's always does. */
  boolean mayReturnLate(Value value) {
    return value.typeIn(schema).isBag() || takenRows.mayReturn(placeOf(value), rowOf(value), value);
  }

  List<Value> at(Place place) {
    Multiset<Value> bag = bags.get(place);
    return bag != null ? bag.toList() : List.copyOf(rowsAt(place).values());
  }

  /** For a key of a table. */
  boolean isEmpty(Place place) {
    return rowsAt(place).isEmpty();
  }

  List<Value> all() {
    List<Value> all = failedMerges.toList();
    bags.values().forEach(bag -> all.addAll(bag.toList()));
    rows.values().forEach(table -> all.addAll(table.values()));
    return all;
  }

  /** What a body gets for a table: it changes this space directly. */
  TableAt table(Schema of, Place place) {
    return new TableAt(
        of,
        Objects.requireNonNull(of.type(place.type)),
        rowsAt(place),
        arrivals::storing,
        row -> {
          arrivals.changing(place, row);
          takenRows.changed(place, row);
        });
  }

  /** What a body gets for {@code all}. */
  static View<Object> viewOf(Schema of, TupleType type, List<Value> tuples) {
    TreeMap<Long, Value> numbered = new TreeMap<>();
    tuples.forEach(tuple -> numbered.put((long) numbered.size(), tuple));
    return new TableAt(of, type, numbered, _ -> {}, _ -> {});
  }

  private NavigableMap<Long, Value> rowsAt(Place place) {
    return rows.computeIfAbsent(place, _ -> new TreeMap<>());
  }

  /** The rows at one key. */
  record TableAt(
      Schema schema,
      TupleType type,
      NavigableMap<Long, Value> rows,
      Consumer<Value> storing,
      LongConsumer changing)
      implements Rows<Object>, Slot<Object> {
    @Override
    public Optional<Object> find(long row) {
      return Optional.ofNullable(rows.get(row)).map(value -> value.decode(schema));
    }

    @Override
    public Iterable<Object> range(long from, long to) {
      return () -> from(from).takeWhile(row -> row < to).flatMap(r -> find(r).stream()).iterator();
    }

    @Override
    public Iterator<Object> iterator() {
      return from(Long.MIN_VALUE).flatMap(row -> find(row).stream()).iterator();
    }

    /** Looks up each next row afresh, since a body sees its own changes at once. */
    private Stream<Long> from(long first) {
      return Stream.iterate(rows.ceilingKey(first), Objects::nonNull, rows::higherKey);
    }

    @Override
    public void put(Object row) {
      Value value = Value.of(type, row);
      storing.accept(value);
      changing.accept(type.rowOf(row));
      rows.put(type.rowOf(row), value);
    }

    @Override
    public void remove(long row) {
      changing.accept(row);
      rows.remove(row);
    }

    @Override
    public InPlace<Object> inPlace(long row) {
      return new WholeRow(type, this, row);
    }

    @Override
    public InPlace<Object> inPlace() {
      return inPlace(0);
    }

    @Override
    public boolean exists() {
      return rows.containsKey(0L);
    }

    @Override
    public Object get() {
      return find(0).orElseThrow(NoSuchElementException::new);
    }

    @Override
    public Object orElse(Object absent) {
      return find(0).orElse(absent);
    }

    @Override
    public void set(Object row) {
      put(row);
    }

    @Override
    public void remove() {
      remove(0);
    }
  }
}
