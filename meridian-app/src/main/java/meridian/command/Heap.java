package meridian.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Keeps the concurrent collector from filling all the heap it may have with garbage. */
final class Heap {
  private static final long ROOM_BYTES = 3L << 30;

  private Heap() {}

  /** Asks for a heap that suits this much live data. It can still grow to its maximum. */
  static void suit(long liveBytes) {
    long bytes = Math.min(Runtime.getRuntime().maxMemory(), 2 * liveBytes + ROOM_BYTES);
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
  }
}
