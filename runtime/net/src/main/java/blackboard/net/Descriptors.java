package blackboard.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How many connections a process can afford. A quarter of its open files is never for callers. */
public final class Descriptors {
  /** So few fit under any limit, and a small node need not load the management classes to ask. */
  private static final int SURELY_AFFORDABLE = 32;

  /** Of heap, with TLS. Connections together may take a sixteenth of it for each quarter. */
  private static final int CONNECTION_BYTES = 16 << 10;

  private Descriptors() {}

  /** Whether a port that may use so many quarters of the limit is full with these connections. */
  public static boolean areUsedUp(int connections, int quarters) {
    return connections >= SURELY_AFFORDABLE && connections >= Limit.QUARTER * quarters;
  }

  private static final class Limit {
    static final long QUARTER =
        Math.min(openFiles() / 4, Runtime.getRuntime().maxMemory() / 16 / CONNECTION_BYTES);

    private static long openFiles() {
      return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount()
          : Long.MAX_VALUE;
    }
  }
}
