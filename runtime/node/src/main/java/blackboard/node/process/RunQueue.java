package blackboard.node.process;

import blackboard.core.host.Processor;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Reads how long this process's threads have run and have waited for a processor, which Linux
 * counts for each. Elsewhere the process always seems idle. Each answer is the last reading, and
 * starts the next.
 */
final class RunQueue implements Supplier<Processor> {
  private static final Path THREADS = Path.of("/proc/self/task");

  /** The waits of a process that runs for less than this share of the time hold nobody up. */
  private static final double LEAST_CORES = 0.05;

  private record Times(long ranNanos, long waitedNanos) {}

  private final Executor background;
  private final int cores;
  private final AtomicBoolean reading = new AtomicBoolean();
  private volatile Processor latest = Processor.IDLE;
  private Map<String, Times> byThread = Map.of();
  private long readAtNanos = System.nanoTime();

  RunQueue(Executor background, int cores) {
    this.background = background;
    this.cores = cores;
  }

  @Override
  public Processor get() {
    if (reading.compareAndSet(false, true)) {
      background.execute(this::read);
    }
    return latest;
  }

  private void read() {
    Map<String, Times> before = byThread;
    byThread = times();
    long elapsedNanos = Math.max(1, System.nanoTime() - readAtNanos);
    readAtNanos += elapsedNanos;
    long ran = 0;
    long waited = 0;
    for (var thread : byThread.entrySet()) {
      Times old = before.getOrDefault(thread.getKey(), thread.getValue());
      ran += thread.getValue().ranNanos - old.ranNanos;
      waited += thread.getValue().waitedNanos - old.waitedNanos;
    }
    latest =
        ran < LEAST_CORES * elapsedNanos
            ? Processor.IDLE
            : new Processor(
                (int) (100 * (ran + waited) / ran), (int) (100 * ran / elapsedNanos / cores));
    reading.set(false);
  }

  private static Map<String, Times> times() {
    Map<String, Times> times = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        times.put(
            thread.getFileName().toString(),
            new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Not Linux, or a thread has just ended. Those that were read are a fair sample.
    }
    return times;
  }
}
