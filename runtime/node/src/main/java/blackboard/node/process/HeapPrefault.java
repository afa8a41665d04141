package blackboard.node.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has Linux back a heap with memory as soon as it has grown. Otherwise a collection is the first to
 * write there, and on a virtual machine it then pauses ten times as long
 * (journal/spikes-in-freshness.md). The JVM's own option would do this work inside a pause.
 */
final class HeapPrefault {
  /** The kernel holds a lock on the process's mappings during each call. */
  private static final long STEP_BYTES = 2 << 20;

  private static final int MADV_POPULATE_WRITE = 23;
  private static final Pattern RANGE =
      Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private final boolean wanted;
  private final AtomicBoolean working = new AtomicBoolean();
  private volatile long seenBytes = Runtime.getRuntime().totalMemory();

  HeapPrefault(boolean wanted) {
    this.wanted = wanted && "Linux".equals(System.getProperty("os.name"));
  }

  /** Any thread may call this, and it never waits. */
  void followGrowth() {
    if (!wanted || working.get()) {
      return;
    }
    long before = seenBytes;
    long now = Runtime.getRuntime().totalMemory();
    seenBytes = now;
    if (now > before && working.compareAndSet(false, true)) {
      Thread.ofPlatform().name("heap-prefault").daemon().start(this::work);
    }
  }

  private void work() {
    try {
      populate();
      working.set(false);
    } catch (Throwable _) {
      // It only saves time, so a node on which it fails goes on without it.
    }
  }

  /** The kernel declines the pages that the heap has only reserved, and before 5.14 all of them. */
  @SuppressWarnings("restricted") // The call changes no byte or address.
  static void populate() throws Throwable {
    Matcher range = RANGE.matcher(heapInfo());
    if (!range.find()) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    long end = Long.parseLong(range.group(2), 16);
    for (long at = Long.parseLong(range.group(1), 16); at < end; at += STEP_BYTES) {
      madvise.invokeExact(at, Math.min(STEP_BYTES, end - at), MADV_POPULATE_WRITE);
    }
  }

  private static String heapInfo() throws JMException {
    var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(commands, "gcHeapInfo", new Object[0], new String[0]);
  }
}
