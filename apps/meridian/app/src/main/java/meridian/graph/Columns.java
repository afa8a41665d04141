package meridian.graph;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Makes columns as mapped files in a folder. Each file is deleted as soon as it is mapped, so none
 * is left however the process ends, and its room is free once its column is collected.
 */
public record Columns(Path folder) {
  public static final Columns TEMPORARY =
      new Columns(Path.of(System.getProperty("java.io.tmpdir")));

  private static final long LEAST_FILE_BYTES = 4 << 20;

  public Column ints(long count) {
    return of(4 * count);
  }

  public Column longs(long count) {
    return of(8 * count);
  }

  /** A copy of twice the size. */
  Column doubled(Column column) {
    Column larger = of(2 * column.bytes().byteSize());
    larger.bytes().copyFrom(column.bytes());
    return larger;
  }

  private Column of(long bytes) {
    if (bytes < LEAST_FILE_BYTES) {
      return new Column(Arena.ofAuto().allocate(bytes, Long.BYTES));
    }
    // A mapped file that meets a full disk ends the process without a word of why.
    requireRoom(bytes);
    try (var file =
        FileChannel.open(
            Files.createTempFile(folder, "meridian-", ".column"), READ, WRITE, DELETE_ON_CLOSE)) {
      return new Column(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto()));
    } catch (IOException e) {
      throw InputFiles.unreadable(folder, e);
    }
  }

  void requireRoom(long bytes) {
    long free = folder.toFile().getUsableSpace();
    if (bytes >= LEAST_FILE_BYTES && bytes > free) {
      throw new BadInputException(
          "a graph of this size needs over %,d MiB for temporary files, and %s has %,d; name another folder with --scratch"
              .formatted(bytes >> 20, folder, free >> 20));
    }
  }
}
