package blackboard.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads how long this process's threads have run and have waited for a core, which Linux counts for
 * each. Elsewhere they seem to do neither.
 */
final class RunQueue {
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final Path THIS_THREAD = Path.of("/proc/thread-self");

  record Times(long ranNanos, long waitedNanos) {}

  private Map<String, Times> byThread = Map.of();

  /** The sum over all threads, since the last call. */
  Times take() {
    Map<String, Times> before = byThread;
    byThread = ofAllThreads();
    long ran = 0;
    long waited = 0;
    for (var thread : byThread.entrySet()) {
      Times old = before.getOrDefault(thread.getKey(), thread.getValue());
      ran += thread.getValue().ranNanos - old.ranNanos;
      waited += thread.getValue().waitedNanos - old.waitedNanos;
    }
    return new Times(ran, waited);
  }

  /** The waits of the thread that makes it. Its file stays open, since it is read often. */
  static final class OwnWaits implements AutoCloseable {
    private final ByteBuffer buffer = ByteBuffer.allocate(64);
    private final FileChannel file;

    OwnWaits() throws IOException {
      file = FileChannel.open(THIS_THREAD.resolve("schedstat"));
    }

    long nanos() throws IOException {
      file.read(buffer.clear(), 0);
      return parse(new String(buffer.array(), 0, buffer.position(), ISO_8859_1)).waitedNanos;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  private static Map<String, Times> ofAllThreads() {
    Map<String, Times> times = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        times.put(
            thread.getFileName().toString(), parse(Files.readString(thread.resolve("schedstat"))));
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Not Linux, or a thread has just ended. Those that were read are a fair sample.
    }
    return times;
  }

  private static Times parse(String schedstat) {
    String[] fields = schedstat.split(" ", -1);
    return new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }
}
