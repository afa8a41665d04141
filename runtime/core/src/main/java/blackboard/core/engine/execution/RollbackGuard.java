package blackboard.core.engine.execution;

import static java.util.stream.Collectors.groupingBy;

import blackboard.core.engine.execution.SeenTuples.Tuple;
import blackboard.core.engine.execution.Successions.Created;
import blackboard.core.engine.execution.Successions.Successor;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.AddedFields;
import blackboard.program.LackedParts;
import blackboard.program.Mixing;
import blackboard.program.RecordParts;
import blackboard.program.RecordParts.Part;
import blackboard.program.RuleDef;
import blackboard.program.TupleType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ends each attempt of a program that lacks fields which a later one added. The data in them is
 * <em>unknown</em> to it, and must neither go missing from a record nor pass to another.
 *
 * <p>A task may write a record in two cases, and is parked in all others:
 *
 * <ul>
 *   <li>It has seen no record of that name with unknown data, so there is nothing to pass on.
 *   <li>The record can only be one that was stored: a tuple's sole {@linkplain Successions
 *       successor}, or a record in a field that the successor leaves as it was. The data goes
 *       along.
 * </ul>
 *
 * <p>A successor may still be a copy of another record. What then happens depends on the space's
 * {@link Mixing.Answer}.
 */
final class RollbackGuard {
  private final SeenTuples seen;
  private final Successions task;

  /** The names of the records that were seen with unknown data. */
  private final Set<String> withData = new HashSet<>();

  /** Those of them that lay inside another. */
  private final Set<String> nestedWithData = new HashSet<>();

  /** The names of the records that the task must not make anew. */
  private final Set<String> barred = new HashSet<>();

  private RollbackGuard(SeenTuples seen, Successions task, Set<String> lackedRecords) {
    this.seen = seen;
    this.task = task;
    seen.all()
        .filter(Tuple::hasUnknownData)
        .forEach(tuple -> {
          LackedParts lacked = Objects.requireNonNull(tuple.type().lackedParts());
          withData.addAll(lacked.recordsWithData(tuple.bytes()));
          nestedWithData.addAll(lacked.nestedRecordsWithData(tuple.bytes()));
          // Data that ends here may have been meant for a field that some other record has gained.
          if (task.ended.containsKey(tuple.place())) barred.addAll(lackedRecords);
        });
    barred.addAll(withData);
  }

  /** For an attempt whose body has run. Throws if it is not clear where unknown data belongs. */
  static void carryUnknownData(Attempt attempt, TypePlan plan, byte[] trigger) {
    SeenTuples seen = Objects.requireNonNull(attempt.seen);
    attempt.binding.read().forEach(it -> seen.add(it.placeIn(plan.schema), it.parcel().bytes()));
    var task = new Successions(attempt, plan.schema, trigger);
    var guard = new RollbackGuard(seen, task, plan.lackedRecords);
    guard.check();
    if (guard.mayHaveMixed(attempt.task.rule, plan.schema.layout().mixing())) {
      throw Mixing.unasked();
    }
    task.successors.forEach(RollbackGuard::carry);
  }

  private static void carry(Successor successor) {
    AddedFields lacked = successor.type().lackedFields();
    if (lacked == null) return;
    // At a merge, even a default would count as a value that the task has given.
    if (successor.type().isBag() && !successor.type().wouldLoseData(successor.predecessor()))
      return;
    byte[] whole = lacked.complete(successor.parcel().bytes(), successor.predecessor());
    successor.parcel().replaceBytes(successor.type(), whole);
  }

  private void check() {
    task.successors.forEach(this::checkNestedRecords);
    task.created.forEach(this::checkCreated);
    task.successors.stream()
        .collect(groupingBy(it -> it.type().id()))
        .forEach((_, ofType) -> checkSuccessors(ofType.getFirst().type(), ofType));
  }

  private boolean mayHaveMixed(RuleDef rule, Mixing.Answer answer) {
    if (answer == Mixing.Answer.KEEP_FIELDS) return false;
    var records = new HashSet<>(withData);
    for (Successor successor : task.successors) {
      // A task can replace a row without a look at it.
      LackedParts lacked = successor.type().lackedParts();
      if (lacked != null) records.addAll(lacked.recordsWithData(successor.predecessor()));
    }
    return !task.successors.isEmpty()
        && Mixing.mixes(rule, records)
        && (answer == Mixing.Answer.PARK || SignsOfCopies.showIn(seen, task.successors, records));
  }

  private void checkCreated(Created created) {
    if (barred.isEmpty()) return;
    TupleType type = created.type();
    if (withData.contains(type.name()) && endsAny(type)) throw mixesUp(type);
    requireNoneBarred(type.codec().decode(created.parcel().bytes()), type);
  }

  private void checkNestedRecords(Successor successor) {
    TupleType type = successor.type();
    AddedFields lacked = type.lackedFields();
    if (lacked != null) {
      byte[] written = successor.parcel().bytes();
      // Only a row that was changed in place is longer than the program could have made it.
      if (lacked.fieldCount(written) > type.storedFields().count()) return;
      lacked.requireNestedKept(written, successor.predecessor());
    }
    if (barred.isEmpty()) return;
    List<Part> before = RecordParts.fieldsOf(type.codec().decode(successor.predecessor()));
    List<Part> after = RecordParts.fieldsOf(type.codec().decode(successor.parcel().bytes()));
    for (int i = 0; i < after.size(); i++) {
      if (type.holdsRecord(i) && !after.get(i).isLike(before.get(i))) {
        requireNoneBarred(after.get(i).value(), type);
      }
    }
  }

  private void requireNoneBarred(Object value, TupleType written) {
    List<Record> found = RecordParts.recordsIn(value, barred);
    if (!found.isEmpty()) throw passesOn(found.getFirst().getClass().getSimpleName(), written);
  }

  /** Throws if one of a type's successors may really be another tuple than the one it follows. */
  private void checkSuccessors(TupleType type, List<Successor> successors) {
    if (nestedWithData.contains(type.name())) throw passesOn(type.name(), type);
    boolean isUnclear =
        type.isBag()
            ? withData.contains(type.name()) && sawAnother(type)
            : mayHaveMovedRows(type, successors);
    if (isUnclear) throw mixesUp(type);
  }

  private boolean sawAnother(TupleType bag) {
    Set<String> name = Set.of(bag.name());
    return seen.all().filter(it -> !it.recordsNamed(name).isEmpty()).count() > 1;
  }

  private boolean mayHaveMovedRows(TupleType table, List<Successor> rows) {
    LackedParts lacked = table.lackedParts();
    if (lacked == null) return false;
    Stream<byte[]> removedOrReplaced =
        Stream.concat(
            task.ended.entrySet().stream()
                .filter(it -> it.getKey().type() == table)
                .map(Map.Entry::getValue),
            rows.stream().map(Successor::predecessor));
    return endsAny(table) && removedOrReplaced.anyMatch(lacked::hasOwnData);
  }

  private boolean endsAny(TupleType type) {
    return task.ended.keySet().stream().anyMatch(place -> place.type() == type);
  }

  private static IllegalStateException mixesUp(TupleType type) {
    return new IllegalStateException(
        ("it moves, splits or joins %s tuples that have fields which this program does not know;"
                + " retry once it does")
            .formatted(type.name()));
  }

  private static IllegalStateException passesOn(String record, TupleType type) {
    return new IllegalStateException(
        ("it may pass a record %s to %s without fields that this program does not know; retry once"
                + " it does")
            .formatted(record, type.name()));
  }
}
