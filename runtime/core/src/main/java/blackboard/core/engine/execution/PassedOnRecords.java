package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.ParcelView;
import blackboard.program.LackedParts;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stops a rolled-back task that may move a record into or out of another tuple, and so leave behind
 * the fields that its program does not know. Nothing tells which written record is the one that had
 * them, so they cannot go along as {@link CarriedFields} do.
 */
final class PassedOnRecords {
  /** A record whose unknown data leaves the space with a tuple of some type. */
  private record Leaving(String type, String record) {}

  private final Set<Leaving> leaving = new LinkedHashSet<>();

  /** Notes a tuple that the task removes without a successor. */
  void leaves(TupleType type, byte @Nullable [] stored) {
    LackedParts lacked = type.lackedParts();
    if (lacked != null && stored != null) {
      lacked.recordsWithData(stored).forEach(it -> leaving.add(new Leaving(type.name(), it)));
    }
  }

  /** Throws if the task writes a record like one that leaves with a bag's tuple or a row. */
  void requireNone(Attempt attempt, Schema schema) {
    forEachRow(
        attempt,
        (table, row, parcel) -> {
          // A row that is removed and then put again has kept nothing of the stored one.
          if (table.type.lackedParts() != null
              && (parcel == null || !table.type.wouldLoseData(parcel.bytes()))) {
            leaves(table.type, table.storedBytes(row));
          }
        });
    if (leaving.isEmpty()) return;
    forEachRow(attempt, (table, _, parcel) -> requireNotIn(table.type, parcel));
    for (int i = 0; i < attempt.outputs.emittedCount(); i++) {
      ParcelView emitted = attempt.outputs.emitted(i);
      requireNotIn(schema.type(emitted.type), emitted);
    }
  }

  private void requireNotIn(@Nullable TupleType type, @Nullable ParcelView written) {
    if (type == null || written == null) return;
    LackedParts lacked = type.lackedParts();
    if (lacked == null) return;
    Set<String> cutShort = lacked.recordsCutShort(written.bytes());
    for (Leaving it : leaving) {
      // A table's other rows have keys of their own, and do not succeed the one that was removed.
      boolean isOtherRow = it.record.equals(it.type) && it.type.equals(type.name());
      if (cutShort.contains(it.record) && !isOtherRow) {
        throw new IllegalStateException(
            ("it may pass a record %s from %s to %s without fields that this program does not know;"
                    + " retry once it does")
                .formatted(it.record, it.type, type.name()));
      }
    }
  }

  private static void forEachRow(Attempt attempt, TableAccess.Changes visitor) {
    for (int i = 0; i < attempt.tableCount(); i++) {
      attempt.table(i).forEachChange(visitor);
    }
  }
}
