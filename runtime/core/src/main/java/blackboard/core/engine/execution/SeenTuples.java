package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.program.RecordParts;
import blackboard.program.TupleType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tuples that an attempt of a rolled-back program has looked at, as they were before it. */
final class SeenTuples {
  record Place(TupleType type, long high, long low, long row) {}

  record Tuple(Place place, byte[] bytes) {
    TupleType type() {
      return place.type;
    }

    boolean hasUnknownData() {
      return type().wouldLoseData(bytes);
    }

    List<Record> recordsNamed(Set<String> names) {
      return RecordParts.recordsIn(type().codec().decode(bytes), names);
    }
  }

  private final Map<Place, Supplier<byte @Nullable []>> tuples = new LinkedHashMap<>();

  void clear() {
    tuples.clear();
  }

  void add(Place place, byte[] tuple) {
    tuples.put(place, () -> tuple);
  }

  /** It keeps no copy, since a task may walk over more rows than it has memory for. */
  void add(Place place, Store store) {
    tuples.put(
        place, () -> store.get(Trees.tuples(place.type.id()), place.high, place.low, place.row));
  }

  Stream<Tuple> all() {
    // The task may have come across a row of its own, which is not stored.
    return tuples.entrySet().stream()
        .flatMap(it ->
            Stream.ofNullable(it.getValue().get()).map(bytes -> new Tuple(it.getKey(), bytes)));
  }
}
