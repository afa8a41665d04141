package meridian.graph;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Makes columns, of which the large ones are files in a folder. Each file loses its name as soon as
 * it is opened, so none is left however the process ends.
 */
public record Columns(Path folder) {
  public static final Columns TEMPORARY =
      new Columns(Path.of(System.getProperty("java.io.tmpdir")));

  static final long LEAST_FILE_BYTES = 4 << 20;

  private static final String ADVICE = "name another folder with --scratch";

  public Column bytes(long count) {
    return new Column(this, count);
  }

  public Column ints(long count) {
    return bytes(4 * count);
  }

  public Column longs(long count) {
    return bytes(8 * count);
  }

  /** A column that is to grow as it is filled. */
  public Column empty() {
    return bytes(1024);
  }

  FileChannel newFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile(folder, "meridian-", ".column"), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Refuses beforehand what would fill the disk, which others may be using. */
  void requireRoom(long bytes) {
    long free = folder.toFile().getUsableSpace();
    if (bytes >= LEAST_FILE_BYTES && bytes > free) {
      throw new BadInputException(
          "a graph of this size needs over %,d MiB more for temporary files, and %s has %,d; %s"
              .formatted(bytes >> 20, folder, free >> 20, ADVICE));
    }
  }

  BadInputException unusable(IOException cause) {
    return new BadInputException(
        "cannot keep temporary files in %s; %s"
            .formatted(InputFiles.unreadable(folder, cause).reason(), ADVICE));
  }
}
