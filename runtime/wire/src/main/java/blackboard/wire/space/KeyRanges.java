package blackboard.wire.space;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.util.Arrays;

/**
 * The keys of one table that a subscriber holds, as ranges of {@link Key#high}. It is immutable. It
 * only decides which changes come with their rows, so it may cover more than was put in: past
 * {@link #MAX_RANGES}, neighbours are joined.
 */
public final class KeyRanges {
  public static final KeyRanges NONE = new KeyRanges(new long[0]);
  static final int MAX_RANGES = 1 << 16;

  /** The first and last key of each range, in order. */
  private final long[] bounds;

  private KeyRanges(long[] bounds) {
    this.bounds = bounds;
  }

  /** Takes ranges in the order of their first keys. They may overlap. */
  public static final class Builder {
    private long[] bounds = new long[16];
    private int count;

    public Builder add(long first, long last) {
      if (count > 0 && (first <= bounds[count - 1] || first - 1 == bounds[count - 1])) {
        bounds[count - 1] = Math.max(bounds[count - 1], last);
        return this;
      }
      if (count == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * count);
      }
      bounds[count++] = first;
      bounds[count++] = last;
      return this;
    }

    public KeyRanges build() {
      while (count > 2 * MAX_RANGES) {
        int joined = 0;
        for (int i = 0; i < count; i += 4) {
          bounds[joined++] = bounds[i];
          bounds[joined++] = bounds[Math.min(i + 3, count - 1)];
        }
        count = joined;
      }
      return new KeyRanges(Arrays.copyOf(bounds, count));
    }
  }

  public boolean contains(long key) {
    int index = Arrays.binarySearch(bounds, key);
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  public KeyRanges with(KeyRanges other) {
    var union = new Builder();
    int i = 0;
    int j = 0;
    while (i < bounds.length || j < other.bounds.length) {
      if (j == other.bounds.length || (i < bounds.length && bounds[i] <= other.bounds[j])) {
        union.add(bounds[i], bounds[i + 1]);
        i += 2;
      } else {
        union.add(other.bounds[j], other.bounds[j + 1]);
        j += 2;
      }
    }
    return union.build();
  }

  public KeyRanges without(KeyRanges other) {
    long[] holes = other.bounds;
    var rest = new Builder();
    int j = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      long first = bounds[i];
      long last = bounds[i + 1];
      boolean spent = false;
      for (; j < holes.length && holes[j] <= last; j += 2) {
        if (holes[j] > first) {
          rest.add(first, holes[j] - 1);
        }
        spent = holes[j + 1] >= last;
        if (spent) {
          break;
        }
        first = Math.max(first, holes[j + 1] + 1);
      }
      if (!spent) {
        rest.add(first, last);
      }
    }
    return rest.build();
  }

  public long sizeBytes() {
    return (long) Long.BYTES * bounds.length;
  }

  public byte[] encode() {
    var out = new Output();
    long previous = 0;
    for (long bound : bounds) {
      out.varLong(bound - previous);
      previous = bound;
    }
    return out.toArray();
  }

  public static KeyRanges decode(byte[] bytes) {
    var in = new Input(bytes);
    var ranges = new Builder();
    long last = 0;
    for (int count = 0; in.hasRemaining(); count++) {
      long previous = last;
      long first = previous + in.varLong();
      last = first + in.varLong();
      if (count == MAX_RANGES || last < first || (count > 0 && first <= previous)) {
        throw new MalformedException("ranges of keys are out of order, or too many");
      }
      ranges.add(first, last);
    }
    return ranges.build();
  }
}
