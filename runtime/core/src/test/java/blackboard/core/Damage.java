package blackboard.core;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.MalformedException;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a decoder damaged copies of good bytes. */
public final class Damage {
  private static final int ROUNDS = 20_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Damage() {}

  /** Each copy must be read or called malformed, in little memory. */
  public static void assertSurvives(byte[] good, Consumer<byte[]> decoder) {
    decoder.accept(good);
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes =
          Arrays.copyOf(
              good, random.nextInt(4) > 0 ? good.length : 1 + random.nextInt(good.length + 8));
      int at = random.nextInt(Math.min(bytes.length, 1 << random.nextInt(4, 14)));
      if (random.nextBoolean()) {
        bytes[at] = (byte) random.nextInt();
      } else {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + random.nextInt(1, 10)), (byte) 0xFE);
      }
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(bytes);
      } catch (MalformedException _) {
        refused++;
      }
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
    }
    assertThat(refused).isPositive();
  }
}
