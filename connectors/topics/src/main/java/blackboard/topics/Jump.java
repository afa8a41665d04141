package blackboard.topics;

import java.util.List;

/**
 * How one reading of a partition began. A restored space needs these to learn what its backup
 * lacks. It is stored as JSON, so its components must keep their names.
 *
 * @param reading the count of resets at which it began
 * @param from how far the space had come, so the records from there to {@code to} were skipped
 * @param isLowering whether an operator took the group back
 * @param namesOf the reading whose names it gives to batches
 */
record Jump(int reading, long from, long to, boolean isLowering, int namesOf) {
  /** The first record from an offset on that was still skipped in some reading, if any. */
  static long firstSkipped(List<Jump> all, int reading, long offset) {
    long first = Long.MAX_VALUE;
    long readAgainFrom = Long.MAX_VALUE;
    for (Jump it : all.reversed()) {
      if (it.reading > reading) continue;
      long from = Math.max(it.from, offset);
      if (from < Math.min(it.to, readAgainFrom)) first = Math.min(first, from);
      if (it.isLowering) readAgainFrom = Math.min(readAgainFrom, it.to);
    }
    return first;
  }
}
