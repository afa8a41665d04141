package blackboard.core.progress;

/**
 * The chunks that some partitions sent, less those that they accepted, as a sum of 128-bit hashes
 * of (sender, receiver, sequence). Over all partitions it is zero when each channel's two counts
 * agree, and otherwise with a chance of 2^-128. Plain counts could cancel between channels; these
 * do not, and still add up a tree in constant space.
 */
public record Balance(long high, long low) {
  public static final Balance ZERO = new Balance(0, 0);

  public static Balance ofChunk(int from, int to, long sequence) {
    long channel = (long) from << Integer.SIZE | to;
    return new Balance(
        mix(mix(channel + 0x9E3779B97F4A7C15L) + sequence),
        mix(mix(sequence + 0xD1B54A32D192ED03L) ^ channel));
  }

  public Balance plus(Balance other) {
    return new Balance(high + other.high, low + other.low);
  }

  public Balance minus(Balance other) {
    return new Balance(high - other.high, low - other.low);
  }

  boolean isZero() {
    return high == 0 && low == 0;
  }

  public static long mix(long x) {
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
