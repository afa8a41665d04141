package blackboard.core.engine.execution;

import static java.util.stream.Collectors.groupingBy;

import blackboard.core.engine.execution.SeenTuples.Place;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs what a task has written with what it replaces. A row succeeds the stored row at its place.
 * A bag's tuple succeeds another if the task consumes just one of that type, and emits just one.
 */
final class Successions {
  /** A written tuple that succeeds none. */
  record Created(TupleType type, ParcelView parcel) {}

  record Successor(Place place, ParcelView parcel, byte[] predecessor) {
    TupleType type() {
      return place.type();
    }
  }

  final List<Created> created = new ArrayList<>();
  final List<Successor> successors = new ArrayList<>();

  /** The tuples that the task consumes or removes without a successor. */
  final Map<Place, byte[]> ended = new LinkedHashMap<>();

  Successions(Attempt attempt, Schema schema, byte[] trigger) {
    Task task = attempt.task;
    end(attempt, new Place(task.rule.trigger(), task.high, task.low, task.row), trigger);
    attempt.taken.forEach(it -> end(attempt, it.placeIn(schema), it.parcel().bytes()));
    Map<TupleType, List<Place>> consumed = ended.keySet().stream().collect(groupingBy(Place::type));
    IntStream.range(0, attempt.outputs.emittedCount())
        .mapToObj(attempt.outputs::emitted)
        .collect(groupingBy(parcel -> parcel.type))
        .forEach((id, emitted) -> {
          TupleType type = Objects.requireNonNull(schema.type(id));
          addEmitted(type, emitted, consumed.getOrDefault(type, List.of()));
        });
    for (int i = 0; i < attempt.tableCount(); i++) {
      attempt.table(i).forEachChange((table, row, parcel) -> addRow(attempt, table, row, parcel));
    }
  }

  private void end(Attempt attempt, Place place, byte[] tuple) {
    ended.put(place, tuple);
    Objects.requireNonNull(attempt.seen).add(place, tuple);
  }

  private void addEmitted(TupleType type, List<ParcelView> emitted, List<Place> consumed) {
    if (emitted.size() == 1 && consumed.size() == 1) {
      Place place = consumed.getFirst();
      succeed(place, Objects.requireNonNull(ended.remove(place)), emitted.getFirst());
    } else {
      emitted.forEach(parcel -> created.add(new Created(type, parcel)));
    }
  }

  private void addRow(Attempt attempt, TableAccess table, long row, @Nullable ParcelView parcel) {
    var place = new Place(table.type, table.high, table.low, row);
    byte[] stored = table.storedBytes(row);
    // After a removal, a different row may be meant as a fresh start as well as a change.
    if (stored != null
        && parcel != null
        && (!table.hasRemoved(row) || isPutBack(table.type, parcel, stored))) {
      succeed(place, stored, parcel);
      return;
    }
    if (stored != null) end(attempt, place, stored);
    if (parcel != null) created.add(new Created(table.type, parcel));
  }

  private static boolean isPutBack(TupleType type, ParcelView parcel, byte[] stored) {
    return Arrays.equals(parcel.bytes(), type.codec().encode(type.codec().decode(stored)));
  }

  private void succeed(Place place, byte[] predecessor, ParcelView parcel) {
    successors.add(new Successor(place, parcel, predecessor));
  }
}
