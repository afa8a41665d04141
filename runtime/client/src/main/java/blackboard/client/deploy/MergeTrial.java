package blackboard.client.deploy;

import static blackboard.program.TupleCosts.ROW_BYTES;

import blackboard.program.Merges;
import blackboard.program.Schema;
import blackboard.program.TupleCosts;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tries a new merge on one partition's tuples of a bag, to learn how far it would grow. A partition
 * serves nobody until all have arrived again, so it must not run out of room on the way.
 */
final class MergeTrial {
  /** A row with an error that is cut short, beside its type's name. */
  private static final int ERROR_BYTES = ROW_BYTES + 44;

  /** A tuple that starts to wait behind parked ones is dated, and so is the last of those. */
  private static final int DATES_BYTES = 2 * (ROW_BYTES + 8);

  private static final int MOST_KEPT_BYTES = 512 << 10;

  private final Schema schema;
  private final TupleType type;
  private final int arrivalBytes;

  /** The present key's tuples by their new rows, as far as they fit. */
  private final Map<Long, byte[]> waiting = new HashMap<>();

  private final RowSample sample = new RowSample(MOST_KEPT_BYTES / 2);
  private @Nullable Key key;
  private long keptBytes;
  private boolean keyHasParked;
  private long triedCount;
  private long failedCount;
  private long untriedCount;
  private long grownBytes;
  private long mostBytes;

  /** What the rows that did not fit would add, to judge by the sample. */
  private long estimatedBytes;

  private long mostEstimatedBytes;
  private long failedInSample;

  MergeTrial(Schema schema, TupleType type) {
    this.schema = schema;
    this.type = type;
    arrivalBytes = new TupleCosts(schema).ofArrival(type.id());
  }

  /** Takes the tuples in the order of their keys and rows. */
  void add(Content.Stored tuple) {
    if (!tuple.position().key().equals(key)) {
      key = tuple.position().key();
      waiting.clear();
      sample.clear();
      keptBytes = 0;
      keyHasParked = false;
    }
    Optional<Position> place = type.placeOf(tuple.bytes());
    if (tuple.parked().isPresent() || place.isEmpty()) {
      keyHasParked = true;
      return;
    }
    byte[] earlier = waiting.get(place.get().row());
    if (earlier != null) {
      merge(earlier, tuple.bytes(), place.get());
    } else {
      grownBytes += keyHasParked ? DATES_BYTES : arrivalBytes;
      if (keptBytes < MOST_KEPT_BYTES) {
        waiting.put(place.get().row(), tuple.bytes());
        keptBytes += tuple.bytes().length + 2 * ROW_BYTES;
      } else {
        untriedCount++;
        estimate(tuple.bytes(), place.get());
      }
    }
    mostBytes = Math.max(mostBytes, grownBytes);
    mostEstimatedBytes = Math.max(mostEstimatedBytes, grownBytes + estimatedBytes);
  }

  private void estimate(byte[] arrived, Position place) {
    sample
        .offer(place.row(), arrived)
        .ifPresent(earlier -> {
          Optional<byte[]> result = fold(earlier, arrived, place);
          failedInSample += result.isEmpty() ? 1 : 0;
          estimatedBytes +=
              sample.weight()
                  * result.map(it -> growthOf(earlier, arrived, it)).orElseGet(this::errorBytes);
          result.ifPresent(it -> sample.replace(place.row(), it));
        });
  }

  private static long growthOf(byte[] earlier, byte[] arrived, byte[] result) {
    return (long) result.length - earlier.length - arrived.length - ROW_BYTES;
  }

  private void merge(byte[] earlier, byte[] arrived, Position place) {
    triedCount++;
    Optional<byte[]> result = fold(earlier, arrived, place);
    if (result.isEmpty()) {
      failedCount++;
      keyHasParked = true;
      grownBytes += errorBytes();
      return;
    }
    keptBytes += result.get().length - earlier.length;
    grownBytes += growthOf(earlier, arrived, result.get());
    waiting.put(place.row(), result.get());
    // Results that go on growing must not fill this process.
    if (keptBytes > 2L * MOST_KEPT_BYTES && waiting.size() > 1) {
      waiting.remove(place.row());
      keptBytes = Math.max(MOST_KEPT_BYTES, keptBytes - result.get().length);
    }
  }

  private Optional<byte[]> fold(byte[] earlier, byte[] arrived, Position place) {
    BinaryOperator<Object> merge = Objects.requireNonNull(type.merge());
    try {
      return Optional.of(
              Budget.current()
                  .run(() ->
                      Merges.fold(schema, type, merge, earlier, arrived, (_, _, bytes) -> bytes)))
          .filter(it ->
              it.length <= Request.MAX_TUPLE_BYTES && type.placeOf(it).equals(Optional.of(place)));
    } catch (RuntimeException | Error _) {
      return Optional.empty();
    }
  }

  /** Tuples whose rows were not kept grow like the sample, or fail as often as the others. */
  long growthBytes() {
    return Math.max(
        mostEstimatedBytes,
        mostBytes + untriedCount * failedCount / Math.max(1, triedCount) * errorBytes());
  }

  long failedCount() {
    return failedCount + failedInSample;
  }

  private long errorBytes() {
    return (long) ERROR_BYTES + type.name().length();
  }
}
