package blackboard.node.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** How to start a node's JVM, given its share of a machine. */
public final class JvmFlags {
  /** Below this, the optimizing compiler's own memory is too much. */
  private static final long OPTIMIZING_BYTES = 512L << 20;

  /** What a small JVM has resident beside its heap: 40 MiB of its own, 29 shared with the rest. */
  private static final long SMALL_OVERHEAD_BYTES = 69L << 20;

  /** The same with both compilers, before the collector's tables. */
  private static final long LARGE_OVERHEAD_BYTES = 160L << 20;

  private static final long MIN_HEAP_BYTES = 41L << 20;

  /**
   * A heap that may be four times this starts with it, which is young generation enough for any
   * program, and beyond that follows its data closely. A smaller one would lose speed that way.
   */
  private static final long AMPLE_HEAP_BYTES = 2560L << 20;

  private static final String SHARE = "BLACKBOARD_NODE_MIB";

  private static final Pattern MAX_HEAP = Pattern.compile("-Xmx(\\d{1,15})([kKmMgGtT]?)");

  private JvmFlags() {}

  /** Prints a node's flags for the launcher. */
  public static void main(String[] args) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    try {
      int cores = Runtime.getRuntime().availableProcessors();
      System.out.println(String.join(" ", onMachine(machineBytes, cores, System.getenv())));
    } catch (IllegalArgumentException refusal) {
      System.err.println("blackboard: " + refusal.getMessage());
      System.exit(2);
    }
  }

  /** A node has the machine to itself, unless it is given a share of the memory. */
  static List<String> onMachine(long machineBytes, int cores, Map<String, String> environment) {
    // The rest is for the page cache, through which the log is written and read back.
    long usableBytes = machineBytes * 3 / 4;
    String usersOptions = environment.getOrDefault("BLACKBOARD_JAVA_OPTS", "");
    String share = environment.getOrDefault(SHARE, "");
    if (share.isEmpty()) {
      return forOnlyNode(usableBytes, cores, usersOptions);
    }
    if (!share.matches("[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException(
          "%s must be a number of MiB, such as 1024, not '%s'".formatted(SHARE, share));
    }
    long bytes = Long.parseLong(share) << 20;
    return forNode(
        bytes, (int) Math.min(cores, Math.ceilDiv(cores * bytes, usableBytes)), usersOptions);
  }

  /**
   * A run waits for whichever node is paused, and a pause that copies into untouched pages is five
   * times as long. So on a small machine of its own a node takes its usual heap as it starts. On a
   * large one it keeps room to spare, which {@link HeapPrefault} touches between the pauses.
   */
  static List<String> forOnlyNode(long memoryBytes, int cores, String usersOptions) {
    List<String> flags = new ArrayList<>(forNode(memoryBytes, cores, usersOptions));
    long heapBytes = largeHeapBytes(memoryBytes);
    if (memoryBytes >= OPTIMIZING_BYTES
        && !isTight(heapBytes)
        && heapBytesIn(usersOptions).isEmpty()) {
      flags.add("-Xms" + megabytes(Math.min(heapBytes * 3 / 8, AMPLE_HEAP_BYTES)));
      flags.add("-XX:+AlwaysPreTouch");
    }
    if (memoryBytes >= OPTIMIZING_BYTES
        && isTight(heapBytesIn(usersOptions).orElse(heapBytes))
        && !usersOptions.contains("HeapFreeRatio")) {
      flags.addAll(List.of("-XX:MinHeapFreeRatio=28", "-XX:MaxHeapFreeRatio=40"));
    }
    return flags;
  }

  /**
   * Flags for a node whose whole process should fit in this memory and use this many cores. The
   * user's own options follow them. If those size the heap, its parts are sized to match.
   */
  public static List<String> forNode(long memoryBytes, int cores, String usersOptions) {
    Optional<Long> usersHeapBytes = heapBytesIn(usersOptions);
    List<String> flags = new ArrayList<>();
    flags.add("--enable-native-access=ALL-UNNAMED");
    // Without it, a take over HTTP would count as delivered once its socket has accepted the reply.
    flags.add("--add-exports=java.base/sun.nio.ch=ALL-UNNAMED");
    flags.add("--sun-misc-unsafe-memory-access=allow");
    flags.add("-XX:+UseCompactObjectHeaders");
    // Or a rule that fails often would be parked with neither its message nor its line.
    flags.add("-XX:-OmitStackTraceInFastThrow");
    // In JDK 25 this optimization can turn a live object into null, in a rule's code as in ours.
    flags.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-ReduceAllocationMerges"));
    // No ExitOnOutOfMemoryError: a rule that asks for too much must be parked, or it would stop one
    // leader after another. The node's own threads stop the node on that error, as on any other.
    // Its counters are a mapped file, and a write to one can wait for a busy disk.
    flags.add("-XX:+PerfDisableSharedMem");
    flags.add("-XX:ActiveProcessorCount=" + Math.max(cores, 1));
    if (memoryBytes < OPTIMIZING_BYTES) {
      flags.addAll(
          small(
              usersHeapBytes.orElse(Math.max(memoryBytes - SMALL_OVERHEAD_BYTES, MIN_HEAP_BYTES))));
    } else {
      flags.addAll(large(usersHeapBytes.orElse(largeHeapBytes(memoryBytes))));
      // Only the optimizing compiler turns this module's calls into vector instructions.
      flags.add("--add-modules=jdk.incubator.vector");
      // Inlined into a large rule, a kernel is sometimes compiled to make an object of every
      // vector.
      flags.add("-XX:CompileCommand=quiet");
      flags.add("-XX:CompileCommand=dontinline,blackboard.api.Registers::*");
      flags.add("-XX:CompileCommand=dontinline,blackboard.api.Tiles$InRegisters::*");
      flags.add("-XX:CompileCommand=dontinline,blackboard.api.Panel::step*");
      // These run only while a program loads. With all that they call, they took the optimizing
      // compiler seconds, just when the program's first tasks needed it.
      flags.add("-XX:CompileCommand=MaxNodeLimit,blackboard.program.bytecode.*::*,5000");
      flags.add("-XX:CompileCommand=MaxNodeLimit,jdk.internal.classfile.*::*,5000");
      if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
        flags.add("-XX:+UseTransparentHugePages");
      }
    }
    return flags;
  }

  /** Whether a heap with this limit follows its data closely. */
  static boolean isTight(long heapBytes) {
    return heapBytes >= 4 * AMPLE_HEAP_BYTES;
  }

  private static long largeHeapBytes(long memoryBytes) {
    return (memoryBytes - LARGE_OVERHEAD_BYTES) * 15 / 16;
  }

  private static Optional<Long> heapBytesIn(String options) {
    return MAX_HEAP
        .matcher(options)
        .results()
        .reduce((_, last) -> last)
        .map(found -> Long.parseLong(found.group(1)) << shift(found.group(2)));
  }

  private static int shift(String unit) {
    return unit.isEmpty() ? 0 : 10 * (1 + "kmgt".indexOf(unit.toLowerCase(Locale.ROOT)));
  }

  private static List<String> small(long heapBytes) {
    return List.of(
        "-XX:+UseSerialGC",
        "-Xms" + megabytes(heapBytes / 3),
        "-Xmx" + megabytes(heapBytes),
        "-Xmn" + megabytes(heapBytes / 8),
        // Or a full collection leaves a twentieth of the old generation dead, which counts as held.
        "-XX:MarkSweepDeadRatio=0",
        "-Xss512k",
        // Moved to a random address, the JDK's class archive could not be shared between nodes.
        "-XX:ArchiveRelocationMode=0",
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=1",
        "-XX:ReservedCodeCacheSize=24m",
        "-XX:TrimNativeHeapInterval=20000");
  }

  /** ZGC pauses less, but its heap gets no huge pages on a stock Linux, and tasks run slower. */
  private static List<String> large(long heapBytes) {
    boolean tight = isTight(heapBytes);
    return List.of(
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=20",
        "-Xms" + megabytes(tight ? AMPLE_HEAP_BYTES : Math.min(heapBytes / 4, 1L << 30)),
        "-Xmx" + megabytes(heapBytes),
        // Rewritten rows outlive a collection. A larger young generation makes long pauses after a
        // quiet spell, and a smaller one makes many that are hardly shorter.
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:G1NewSizePercent=" + (tight ? 15 : 20),
        "-XX:MaxNewSize=" + megabytes(Math.min(heapBytes / 2, 2L << 30)),
        // What outlives two collections is a row or a kept version, and not worth copying again.
        "-XX:MaxTenuringThreshold=1",
        // Marking costs as much as all the rows, so it should be rare, and the pauses after it
        // short.
        "-XX:G1MixedGCCountTarget=16",
        // Left to itself, G1 lets garbage reach the level at which the node calls its heap full.
        "-XX:-G1UseAdaptiveIHOP",
        "-XX:InitiatingHeapOccupancyPercent=60",
        // Garbage must not grow the heap: a pause that copies into untouched pages is ten times as
        // long, which G1 would answer by growing it further.
        // Only a tight heap gives touched pages back, such as those that a load needed.
        "-XX:GCTimeRatio=" + (tight ? 2 : 4),
        "-XX:G1ExpandByPercentOfAvailable=" + (tight ? 1 : 3),
        // Marking counts garbage as live, so at its threshold the heap must not look too small.
        "-XX:MinHeapFreeRatio=" + (tight ? 15 : 30),
        "-XX:MaxHeapFreeRatio=" + (tight ? 25 : 100),
        "-XX:TrimNativeHeapInterval=" + (tight ? 20_000 : 0));
  }

  private static String megabytes(long bytes) {
    return (bytes >> 20) + "m";
  }
}
