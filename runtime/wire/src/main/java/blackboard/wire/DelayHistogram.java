package blackboard.wire;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts delays in fixed buckets. Any thread may use it, and noting a delay allocates nothing. */
public final class DelayHistogram {
  private static final double[] BOUNDS_SECONDS = {
    1e-4, 25e-5, 5e-4, 1e-3, 25e-4, 5e-3, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 60
  };

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(BOUNDS_SECONDS.length + 1).toArray(LongAdder[]::new);

  /** Thousands of waiting calls would overflow a sum of nanoseconds within weeks. */
  private final LongAdder sumMicros = new LongAdder();

  public void note(long nanos) {
    double seconds = nanos / 1e9;
    int bucket = 0;
    while (bucket < BOUNDS_SECONDS.length && seconds > BOUNDS_SECONDS[bucket]) {
      bucket++;
    }
    counts[bucket].increment();
    sumMicros.add(Math.round(seconds * 1e6));
  }

  /** The longest delay of each bucket. The last is infinite. */
  public static double[] boundsSeconds() {
    double[] bounds = Arrays.copyOf(BOUNDS_SECONDS, BOUNDS_SECONDS.length + 1);
    bounds[BOUNDS_SECONDS.length] = Double.POSITIVE_INFINITY;
    return bounds;
  }

  /** Each delay is counted in one bucket only. */
  public long[] counts() {
    return Stream.of(counts).mapToLong(LongAdder::sum).toArray();
  }

  public double sumSeconds() {
    return sumMicros.sum() / 1e6;
  }
}
