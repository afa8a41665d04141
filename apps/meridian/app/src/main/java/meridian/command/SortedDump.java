package meridian.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import meridian.graph.BadInputException;
import meridian.service.Sectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a dump's rows back by sector, each sector's in their first order. All but the first few are
 * kept in a temporary file. Any thread may add rows, and once all are added any thread may read.
 */
final class SortedDump implements AutoCloseable {
  /** Each row is its line's number, its length and its text. */
  private static final int ROW_HEAD_BYTES = Long.BYTES + Short.BYTES;

  /**
   * Some consecutive rows, sorted by sector.
   *
   * @param starts where each sector begins, and where the last ends
   * @param held their bytes, unless those are in the file at {@code position}
   */
  private record Block(int[] starts, byte @Nullable [] held, long position) {}

  private final Path folder;
  private final Map<Integer, Block> blocks = new ConcurrentSkipListMap<>();
  private long heapLeftBytes;
  private volatile @Nullable FileChannel file;

  SortedDump(Path folder, long heapBytes) {
    this.folder = folder;
    this.heapLeftBytes = heapBytes;
  }

  /** Adds the rows that come after those of all lower numbers. */
  void add(int number, TrafficPart rows, int[] sectors) {
    int[] starts = new int[Sectors.COUNT + 1];
    for (int row = 0; row < rows.size(); row++) {
      starts[sectors[row] + 1] += ROW_HEAD_BYTES + rows.length(row);
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] next = starts.clone();
    var sorted = ByteBuffer.allocate(starts[Sectors.COUNT]);
    byte[] text = rows.text(0, rows.size()).getBytes(ISO_8859_1);
    for (int row = 0, at = 0; row < rows.size(); at += rows.length(row++)) {
      sorted.position(next[sectors[row]]).putLong(rows.line(row));
      sorted.putShort((short) rows.length(row)).put(text, at, rows.length(row));
      next[sectors[row]] = sorted.position();
    }
    blocks.put(number, keep(starts, sorted.clear()));
  }

  private synchronized Block keep(int[] starts, ByteBuffer bytes) {
    if (bytes.remaining() <= heapLeftBytes) {
      heapLeftBytes -= bytes.remaining();
      return new Block(starts, bytes.array(), bytes.arrayOffset());
    }
    try {
      FileChannel out = file;
      if (out == null) {
        Path path = Files.createTempFile(folder, "meridian-", ".dump");
        out = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
        file = out;
      }
      long position = out.position();
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      return new Block(starts, null, position);
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** Hands over each row of a sector, with the number of its line. */
  void read(int sector, ObjLongConsumer<String> rows) {
    for (Block block : blocks.values()) {
      byte[] bytes = read(block, block.starts()[sector], block.starts()[sector + 1]);
      for (var in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
        long line = in.getLong();
        int length = in.getShort();
        rows.accept(new String(bytes, in.position(), length, ISO_8859_1), line);
        in.position(in.position() + length);
      }
    }
  }

  private byte[] read(Block block, int start, int end) {
    if (block.held() != null) {
      return Arrays.copyOfRange(block.held(), start, end);
    }
    byte[] bytes = new byte[end - start];
    try {
      for (var into = ByteBuffer.wrap(bytes); into.hasRemaining(); ) {
        long position = block.position() + start + into.position();
        if (Objects.requireNonNull(file).read(into, position) < 0) {
          throw new EOFException("it was cut short");
        }
      }
    } catch (IOException e) {
      throw unusable(e);
    }
    return bytes;
  }

  private BadInputException unusable(IOException cause) {
    return new BadInputException(
        "a dump of this size needs a temporary file in %s; name another folder with --scratch (%s)"
            .formatted(folder, cause));
  }

  @Override
  public void close() {
    FileChannel open = file;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      throw unusable(e);
    }
  }
}
