package meridian.graph;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An array outside the heap, which starts as zeros. Each is used for bytes, for ints or for longs.
 * A large one is a mapped file, so the system may page it out. Several threads may use a column,
 * but not while it grows.
 */
public final class Column {
  private static final int CHUNK_BYTES = 1 << 20;

  private final Columns columns;
  private MemorySegment bytes = MemorySegment.NULL;
  private @Nullable FileChannel file;

  /**
   * The same bytes, while they are in no file. A segment is slow until its code is compiled, and a
   * small map is read by then (journal/a-map-in-columns.md).
   */
  private @Nullable ByteBuffer small;

  Column(Columns columns, long size) {
    this.columns = columns;
    growTo(size);
  }

  /** The byte at an index, from 0 to 255. */
  public int byteAt(long index) {
    return Byte.toUnsignedInt(small != null ? small.get((int) index) : bytes.get(JAVA_BYTE, index));
  }

  public int intAt(long index) {
    return small != null ? small.getInt(4 * (int) index) : bytes.getAtIndex(JAVA_INT, index);
  }

  public long longAt(long index) {
    return small != null ? small.getLong(8 * (int) index) : bytes.getAtIndex(JAVA_LONG, index);
  }

  public void setByte(long index, int value) {
    if (small != null) {
      small.put((int) index, (byte) value);
    } else {
      bytes.set(JAVA_BYTE, index, (byte) value);
    }
  }

  public void setInt(long index, int value) {
    if (small != null) {
      small.putInt(4 * (int) index, value);
    } else {
      bytes.setAtIndex(JAVA_INT, index, value);
    }
  }

  public void setLong(long index, long value) {
    if (small != null) {
      small.putLong(8 * (int) index, value);
    } else {
      bytes.setAtIndex(JAVA_LONG, index, value);
    }
  }

  /** Returns the sum. */
  public long addToLong(long index, long more) {
    long sum = longAt(index) + more;
    setLong(index, sum);
    return sum;
  }

  /** Adds to each of the first longs all before it, and returns the last. */
  public long sumUpLongs(long count) {
    long sum = 0;
    for (long index = 0; index < count; index++) {
      sum = addToLong(index, sum);
    }
    return sum;
  }

  /** Sets an int, and first makes the column longer if it has to. */
  public void putInt(long index, int value) {
    extendTo(4 * (index + 1));
    setInt(index, value);
  }

  /** Sets a long, and first makes the column longer if it has to. */
  public void putLong(long index, long value) {
    extendTo(8 * (index + 1));
    setLong(index, value);
  }

  void putBytes(long from, byte[] values) {
    extendTo(from + values.length);
    MemorySegment.copy(values, 0, bytes, JAVA_BYTE, from, values.length);
  }

  void setLongs(long from, long[] values) {
    MemorySegment.copy(values, 0, bytes, JAVA_LONG, 8 * from, values.length);
  }

  public byte[] bytes(long from, int count) {
    byte[] values = new byte[count];
    MemorySegment.copy(bytes, JAVA_BYTE, from, values, 0, count);
    return values;
  }

  public int[] ints(long from, int count) {
    int[] values = new int[count];
    MemorySegment.copy(bytes, JAVA_INT, 4 * from, values, 0, count);
    return values;
  }

  public long[] longs(long from, int count) {
    long[] values = new long[count];
    MemorySegment.copy(bytes, JAVA_LONG, 8 * from, values, 0, count);
    return values;
  }

  /** Hands over its first bytes, a chunk at a time. */
  void forEachChunk(long size, Consumer<byte[]> out) {
    for (long from = 0; from < size; from += CHUNK_BYTES) {
      out.accept(bytes(from, (int) Math.min(CHUNK_BYTES, size - from)));
    }
  }

  /** Frees its disk now, rather than when it is collected. The column is then empty. */
  public void discard() {
    bytes = MemorySegment.NULL;
    small = null;
    try (FileChannel closing = file) {
      file = null;
      if (closing != null && closing.isOpen()) {
        closing.truncate(0);
      }
    } catch (IOException e) {
      throw columns.unusable(e);
    }
  }

  private void extendTo(long size) {
    if (size > bytes.byteSize()) {
      growTo(size + (size < Columns.LEAST_FILE_BYTES ? size : size / 8));
    }
  }

  private void growTo(long size) {
    if (size < Columns.LEAST_FILE_BYTES) {
      bytes = Arena.ofAuto().allocate(size, Long.BYTES).copyFrom(bytes);
      small = bytes.asByteBuffer().order(ByteOrder.nativeOrder());
      return;
    }
    try {
      if (file == null) {
        file = columns.newFile();
        bytes = mapped(file, size).copyFrom(bytes);
        small = null;
      } else {
        bytes.unload();
        bytes = mapped(file, size);
      }
    } catch (IOException e) {
      discard();
      throw columns.unusable(e);
    }
  }

  /**
   * Writes the zeros out before it maps them. A mapped file with holes that met a full disk would
   * end the process without a word of why.
   */
  private MemorySegment mapped(FileChannel channel, long size) throws IOException {
    columns.requireRoom(size - channel.size());
    ByteBuffer zeros = ByteBuffer.allocate(CHUNK_BYTES / 4);
    for (long at = channel.size(); at < size; ) {
      at += channel.write(zeros.clear().limit((int) Math.min(zeros.capacity(), size - at)), at);
    }
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, size, Arena.ofAuto());
  }
}
