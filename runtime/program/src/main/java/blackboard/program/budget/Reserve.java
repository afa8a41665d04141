package blackboard.program.budget;

import java.lang.ref.SoftReference;

/**
 * Memory that the collector frees just before any thread would run out. A program's code looks for
 * it wherever it may hoard, and stops once it is gone. So the node's own threads get that room,
 * however late the {@link Watchdog} is.
 */
public final class Reserve {
  private static final int BYTES = (int) Math.min(HeapGauge.BYTES / 32, 32 << 20);

  /** Never cleared. It stands in while there is no reserve. */
  private static final SoftReference<Object> NONE = new SoftReference<>(Reserve.class);

  private static volatile SoftReference<Object> held = NONE;
  private static volatile boolean wanted;

  private Reserve() {}

  /** A small heap cannot spare one, and its tasks count what they allocate instead. */
  static void keep() {
    wanted = !HeapGauge.IS_SMALL;
  }

  public static boolean isSpent() {
    return held.refersTo(null);
  }

  /** Lets programs run again, once those that spent it have been stopped. */
  static void forget() {
    held = NONE;
  }

  static long bytes() {
    return held.get() instanceof byte[] array ? array.length : 0;
  }

  /** Makes a new one if there is none, and there is room. */
  static synchronized void renew() {
    // This keeps the collector from freeing it for its age.
    var _ = held.get();
    if (wanted && NONE.equals(held) && HeapGauge.usedBytes() < HeapGauge.BYTES * 3 / 4) {
      try {
        held = new SoftReference<>(new byte[BYTES]);
      } catch (OutOfMemoryError _) {
        // The heap has filled meanwhile, and the next tick tries again.
      }
    }
  }
}
