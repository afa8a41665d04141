package blackboard.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which each partition sent its tuples, which is the order in which they must merge
 * and be gathered. A trace cannot tell equal tuples apart, so those are left out.
 */
final class SendOrder {
  private record Sending(int partition, long number) {}

  private record Stream(int partition, ReferenceSpace.Place place, long row) {}

  private static final Sending AMBIGUOUS = new Sending(-1, -1);

  private final Map<Value, Sending> sendings = new HashMap<>();
  private final Map<Stream, Long> lastMerged = new HashMap<>();
  private long count;

  void sent(int partition, Value tuple) {
    sendings.merge(tuple, new Sending(partition, count++), (_, _) -> AMBIGUOUS);
  }

  /** A tuple that comes back as a new write takes the place of one. */
  void sentAgain(int partition, Value tuple) {
    sendings.computeIfPresent(
        tuple, (_, old) -> old.equals(AMBIGUOUS) ? old : new Sending(partition, count++));
  }

  /** Notes a merge, and tells whether it came after every earlier one from its sender. */
  boolean merged(Value tuple, ReferenceSpace.Place place, long row) {
    Sending sending = sendings.getOrDefault(tuple, AMBIGUOUS);
    if (sending.equals(AMBIGUOUS)) {
      return true;
    }
    Long last = lastMerged.put(new Stream(sending.partition, place, row), sending.number);
    return last == null || last < sending.number;
  }

  boolean isOldestFirst(List<Value> gathered) {
    Map<Integer, Long> last = new HashMap<>();
    for (Value tuple : gathered) {
      Sending sending = sendings.getOrDefault(tuple, AMBIGUOUS);
      Long earlier = last.put(sending.partition, sending.number);
      if (earlier != null && earlier > sending.number) {
        return false;
      }
    }
    return true;
  }
}
