package meridian.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Delays, among which a refusal or a timeout is infinite. One thread uses it at a time. */
final class Latencies {
  /** Figures in milliseconds; null stands for infinity. */
  record Summary(
      long count,
      long failed,
      @Nullable Double p50,
      @Nullable Double p99,
      @Nullable Double p999,
      @Nullable Double worst) {
    boolean p99Within(double millis) {
      return p99 != null && p99 <= millis;
    }

    boolean allWithin(double millis) {
      return worst != null && worst <= millis;
    }
  }

  /** The same, to be sent as JSON. */
  record Packed(byte[] histogram, long failed) {}

  private final Histogram micros = new Histogram(2);
  private long failed;

  /** Records events that each took this long, or failed if it is infinite. */
  void add(double seconds, int count) {
    if (Double.isInfinite(seconds)) {
      failed += count;
    } else if (count > 0) {
      micros.recordValueWithCount(Math.max(0, (long) (seconds * 1e6)), count);
    }
  }

  void add(Latencies other) {
    micros.add(other.micros);
    failed += other.failed;
  }

  void add(Packed other) {
    micros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(other.histogram), 0));
    failed += other.failed;
  }

  Packed packed() {
    var bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(bytes);
    return new Packed(Arrays.copyOf(bytes.array(), length), failed);
  }

  Summary summary() {
    return new Summary(
        micros.getTotalCount() + failed,
        failed,
        quantile(0.5),
        quantile(0.99),
        quantile(0.999),
        quantile(1));
  }

  private @Nullable Double quantile(double share) {
    long finite = micros.getTotalCount();
    double rank = Math.ceil(share * (double) (finite + failed));
    if (rank > (double) finite) {
      return null;
    }
    return finite == 0
        ? 0
        : (double) micros.getValueAtPercentile(100 * rank / (double) finite) / 1000;
  }
}
