package blackboard.client.typing;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.program.StoredFields;
import java.util.Set;

/**
 * Stands for a tuple in a write that gives only so many of its {@link StoredFields}, less those
 * that it skips.
 */
public record Prefix(Record tuple, int storedFields, Set<Integer> skipped) {
  /** The prefix that has all of a record's first fields, and nothing of the others. */
  static Prefix of(Record tuple, int declared, StoredFields stored) {
    if (!stored.hasExtensions()) return new Prefix(tuple, declared, Set.of());
    int end = 0;
    for (int field = 0; field < Math.min(declared, stored.declaredCount()); field++) {
      end = Math.max(end, stored.placesOf(field).getLast() + 1);
    }
    if (stored.declaredBefore(end) > Math.max(0, declared)) {
      throw new Refused(
          Reason.INVALID,
          "a record inside %s gained a field after %s was added, so the write must give both"
              .formatted(stored.nameAt(end - 1), stored.declared().get(declared).name()));
    }
    return new Prefix(tuple, end, Set.of());
  }
}
