package blackboard.client.deploy;

import static blackboard.program.TupleCosts.ROW_BYTES;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * The waiting tuples of a fair share of one key's rows, in bounded memory. A row's hash decides
 * whether it belongs, so late rows count like early ones. The share halves whenever it is too much.
 */
final class RowSample {
  /** Its tuple is absent once a result has been too large to keep. */
  private record Kept(long firstBytes, Optional<byte[]> tuple) {
    long grownBytes() {
      return tuple.map(it -> Math.max(0, sizeOf(it) - firstBytes)).orElse(0L);
    }
  }

  private final long mostBytes;
  private final Map<Long, Kept> rows = new HashMap<>();
  private int halvings;
  private long firstBytes;
  private long grownBytes;

  /** The rows' first tuples may take so much, and what merges add to them as much again. */
  RowSample(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  void clear() {
    rows.clear();
    halvings = 0;
    firstBytes = 0;
    grownBytes = 0;
  }

  /** For how many rows each of its own stands. */
  long weight() {
    return 1L << halvings;
  }

  /** Gives the tuple that an arrival meets, if that is known. A row's first may start to wait. */
  Optional<byte[]> offer(long row, byte[] arrived) {
    Kept kept = rows.get(row);
    if (kept != null) {
      return kept.tuple;
    }
    if (belongs(row)) {
      rows.put(row, new Kept(sizeOf(arrived), Optional.of(arrived)));
      firstBytes += sizeOf(arrived);
      while (firstBytes > mostBytes && rows.size() > 1) {
        halve();
      }
    }
    return Optional.empty();
  }

  void replace(long row, byte[] result) {
    rows.computeIfPresent(
        row,
        (_, before) -> {
          var after = new Kept(before.firstBytes, Optional.of(result));
          grownBytes -= before.grownBytes();
          if (grownBytes + after.grownBytes() > mostBytes) {
            return new Kept(before.firstBytes, Optional.empty());
          }
          grownBytes += after.grownBytes();
          return after;
        });
  }

  private void halve() {
    halvings++;
    rows.keySet().removeIf(row -> !belongs(row));
    firstBytes = rows.values().stream().mapToLong(Kept::firstBytes).sum();
    grownBytes = rows.values().stream().mapToLong(Kept::grownBytes).sum();
  }

  private boolean belongs(long row) {
    return Long.numberOfTrailingZeros(new SplittableRandom(row).nextLong()) >= halvings;
  }

  private static long sizeOf(byte[] tuple) {
    return tuple.length + 3L * ROW_BYTES;
  }
}
