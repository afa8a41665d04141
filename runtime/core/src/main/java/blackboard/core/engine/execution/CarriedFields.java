package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A rule rewrites a bag's tuple by consuming it and emitting another of its type. If the program
 * was rolled back, the fields that it does not know go along, as they do with a table's row.
 */
final class CarriedFields {
  private CarriedFields() {}

  /** For an attempt whose body has run. Throws if it is not clear where the fields belong. */
  static void carry(Attempt attempt, TypePlan plan, byte[] trigger) {
    var passedOn = new PassedOnRecords();
    for (TupleType narrowed : plan.narrowedBags) {
      carry(attempt, narrowed, trigger, passedOn);
    }
    passedOn.requireNone(attempt, plan.schema);
  }

  private static void carry(
      Attempt attempt, TupleType type, byte[] trigger, PassedOnRecords passedOn) {
    List<byte[]> consumed =
        Stream.concat(
                Stream.of(trigger).filter(_ -> attempt.task.type() == type.id()),
                attempt.taken.stream()
                    .map(Attempt.Placed::parcel)
                    .filter(parcel -> parcel.type() == type.id())
                    .map(Parcel::bytes))
            .filter(type::wouldLoseData)
            .toList();
    List<ParcelView> emitted =
        IntStream.range(0, attempt.outputs.emittedCount())
            .mapToObj(attempt.outputs::emitted)
            .filter(parcel -> parcel.type == type.id())
            .toList();
    if (consumed.isEmpty() || emitted.isEmpty()) {
      consumed.forEach(tuple -> passedOn.leaves(type, tuple));
      return;
    }
    if (consumed.size() > 1 || emitted.size() > 1) {
      throw new IllegalStateException(
          ("it splits or joins %s tuples that have fields which this program does not know; retry"
                  + " once it does")
              .formatted(type.name()));
    }
    AddedFields lacked = Objects.requireNonNull(type.lackedFields());
    ParcelView successor = emitted.getFirst();
    lacked.requireNestedKept(successor.bytes(), consumed.getFirst());
    successor.replaceBytes(type, lacked.complete(successor.bytes(), consumed.getFirst()));
  }
}
