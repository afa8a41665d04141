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

/** Sorts pages by partition in a temporary file, so that a restore has one partition in memory. */
final class Spool implements Closeable {
  private record Extent(long start, int length) {}

  private final FileChannel file;
  private final Map<Integer, List<Extent>> byPartition = new HashMap<>();
  private long end;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("blackboard-restore", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  void add(List<Point.Page> pages) throws IOException {
    for (Point.Page page : pages) {
      try {
        Channels.newOutputStream(file.position(end)).write(page.rows());
      } catch (IOException e) {
        throw new IOException(
            "cannot write in %s: %s; name a larger folder in BLACKBOARD_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"
                .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
            e);
      }
      byPartition
          .computeIfAbsent(page.partition(), _ -> new ArrayList<>())
          .add(new Extent(end, page.rows().length));
      end += page.rows().length;
    }
  }

  void clear() {
    byPartition.clear();
    end = 0;
  }

  Store rebuild(Point point, int partition) throws IOException {
    var store = new Store();
    for (Extent page : byPartition.getOrDefault(partition, List.of())) {
      var rows = new byte[page.length];
      int _ = Channels.newInputStream(file.position(page.start)).readNBytes(rows, 0, rows.length);
      Differences.apply(rows, store);
    }
    point.requireAsStamped(partition, store);
    return store;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
