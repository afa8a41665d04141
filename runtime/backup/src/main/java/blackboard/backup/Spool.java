package blackboard.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the pages of successive points by partition. All but the first few wait in a temporary
 * file, so that they take no memory beside the rows that are made of them.
 */
final class Spool implements Closeable {
  /** A standby's usual step needs no file. */
  private static final int MEMORY_BYTES = 4 << 20;

  /** One page's differences. */
  interface Rows {
    byte[] read() throws IOException;
  }

  private record Staged(int partition, Rows rows) {}

  private final List<Staged> staged = new ArrayList<>();
  private final Map<Integer, List<Rows>> ofWhole = new HashMap<>();
  private final Map<Integer, List<Rows>> ofSteps = new HashMap<>();
  private boolean beginsWhole;
  private @Nullable FileChannel file;
  private long heldBytes;
  private long end;

  /** They count once their point has {@linkplain #endPoint ended}. */
  void add(List<Point.Page> pages) throws IOException {
    for (Point.Page page : pages) {
      heldBytes += page.rows().length;
      staged.add(
          new Staged(page.partition(), heldBytes <= MEMORY_BYTES ? page::rows : save(page.rows())));
    }
  }

  private Rows save(byte[] rows) throws IOException {
    long start = end;
    int length = rows.length;
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("blackboard-restore", null), READ, WRITE, DELETE_ON_CLOSE);
      }
      FileChannel open = file;
      Channels.newOutputStream(open.position(start)).write(rows);
      end += length;
      return () -> {
        var read = new byte[length];
        int _ = Channels.newInputStream(open.position(start)).readNBytes(read, 0, length);
        return read;
      };
    } catch (IOException e) {
      throw new IOException(
          "cannot write in %s: %s; name a larger folder in BLACKBOARD_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }

  /** A whole point replaces all before it. */
  void endPoint(boolean isWhole) {
    if (isWhole) {
      ofWhole.clear();
      ofSteps.clear();
      beginsWhole = true;
    }
    Map<Integer, List<Rows>> sorted = isWhole ? ofWhole : ofSteps;
    staged.forEach(it -> sorted.computeIfAbsent(it.partition, _ -> new ArrayList<>()).add(it.rows));
    staged.clear();
  }

  void clear() {
    staged.clear();
    ofWhole.clear();
    ofSteps.clear();
    beginsWhole = false;
    heldBytes = 0;
    end = 0;
  }

  boolean beginsWhole() {
    return beginsWhole;
  }

  /** Those of the whole point that it begins with. Their rows are in the store's order. */
  List<Rows> wholePages(int partition) {
    return ofWhole.getOrDefault(partition, List.of());
  }

  List<Rows> stepPages(int partition) {
    return ofSteps.getOrDefault(partition, List.of());
  }

  Store rebuild(Point point, int partition) throws IOException {
    var store = new Store();
    for (Rows page : wholePages(partition)) Differences.apply(page.read(), store);
    for (Rows page : stepPages(partition)) Differences.apply(page.read(), store);
    point.requireAsStamped(partition, store);
    return store;
  }

  @Override
  public void close() throws IOException {
    if (file != null) file.close();
  }
}
