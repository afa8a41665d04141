package blackboard.node.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has Linux supply the heap's pages before the collector needs them. G1 fills its old generation
 * from the bottom of the heap, during pauses, and on a virtual machine the first touch of a page
 * can make such a pause ten times as long. Touching the whole heap at the start would cost every
 * node its full memory and many seconds, so this only stays some way ahead of what is in use.
 */
public final class HeapWarmer {
  /** A heap that holds less than this has short pauses anyway. */
  private static final long SMALL_BYTES = 64L << 20;

  /** Enough for a few collections in a row that find everything alive, as while replicas arrive. */
  private static final long MOST_AHEAD_BYTES = 2L << 30;

  /** The JVM cannot map more memory during a step. */
  private static final long STEP_BYTES = 4L << 20;

  private static final long LOOK_MILLIS = 100;

  /** Faults pages in as a write would, without changing them. Since Linux 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  private final MemoryPoolMXBean oldGeneration;

  private HeapWarmer(MemoryPoolMXBean oldGeneration) {
    this.oldGeneration = oldGeneration;
  }

  /** Starts on a thread of its own. It does nothing on another system or collector. */
  public static void start(Consumer<String> log) {
    if (System.getProperty("os.name").equals("Linux")
        && Runtime.getRuntime().maxMemory() >= 8 * SMALL_BYTES) {
      Thread.ofPlatform().name("heap-warmer").daemon().start(() -> run(log));
    }
  }

  private static void run(Consumer<String> log) {
    try {
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (pool.getName().equals("G1 Old Gen")) {
          new HeapWarmer(pool).stayAhead();
        }
      }
    } catch (Throwable failure) {
      log.accept("pauses will be longer while the heap grows: " + failure);
    }
  }

  private void stayAhead() throws Throwable {
    awaitNeedBeyond(0);
    long start = heapStart();
    MethodHandle madvise = madvise();
    for (long warmBytes = 0; ; warmBytes += STEP_BYTES) {
      awaitNeedBeyond(warmBytes);
      if ((int) madvise.invokeExact(start + warmBytes, STEP_BYTES, MADV_POPULATE_WRITE) != 0) {
        throw new UnsupportedOperationException("the kernel does not supply pages in advance");
      }
    }
  }

  private void awaitNeedBeyond(long warmBytes) throws InterruptedException {
    while (neededBytes() < warmBytes + STEP_BYTES) {
      Thread.sleep(LOOK_MILLIS);
    }
  }

  private long neededBytes() {
    long usedBytes = oldGeneration.getUsage().getUsed();
    long aheadBytes = Math.min(2 * usedBytes, MOST_AHEAD_BYTES);
    long mappedBytes = Runtime.getRuntime().totalMemory();
    return usedBytes < SMALL_BYTES ? 0 : Math.min(usedBytes + aheadBytes, mappedBytes);
  }

  /** The first address in what {@code jcmd GC.heap_info} prints. */
  private static long heapStart() throws JMException {
    var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object info =
        ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    Matcher address = Pattern.compile("\\[0x(\\p{XDigit}+),").matcher(info.toString());
    if (!address.find()) {
      throw new UnsupportedOperationException("the JVM does not say where its heap is");
    }
    return Long.parseUnsignedLong(address.group(1), 16);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle madvise() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("madvise"),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }
}
