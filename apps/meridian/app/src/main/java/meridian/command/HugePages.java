package meridian.command;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Moves ZGC's heap onto huge pages, which nearly halves the time of a random read. That heap is
 * shared memory, to which a stock Linux gives them only when asked for each range, from 6.1 on.
 */
final class HugePages {
  private static final Path MAPPINGS = Path.of("/proc/self/maps");
  private static final long PAGE_BYTES = 2 << 20;
  private static final int MADV_COLLAPSE = 25;

  private HugePages() {}

  /** Asks for the heap as it is now. A page that the system declines stays as it was. */
  @SuppressWarnings("restricted") // The call moves pages, and changes no byte or address.
  static void request() {
    List<Long> pages = heapPages();
    if (pages.isEmpty()) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    pages.parallelStream().forEach(page -> collapse(madvise, page));
  }

  private static void collapse(MethodHandle madvise, long page) {
    try {
      madvise.invokeExact(page, PAGE_BYTES, MADV_COLLAPSE);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise could not be called", e);
    }
  }

  /** Empty on another system, or with another collector. */
  private static List<Long> heapPages() {
    try {
      return Files.readAllLines(MAPPINGS).stream()
          .filter(line -> line.contains("/memfd:java_heap"))
          .flatMapToLong(HugePages::pages)
          .boxed()
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static LongStream pages(String mapping) {
    String[] range = mapping.split("[- ]", 3);
    long end = Long.parseLong(range[1], 16);
    return LongStream.iterate(Long.parseLong(range[0], 16), at -> at < end, at -> at + PAGE_BYTES);
  }
}
