package meridian.graph;

import blackboard.wire.codec.Codec;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A list of records outside the heap. One thread adds to it, and then any may read it. */
public final class RecordList<T extends Record> {
  private static final int RECORDS_AT_ONCE = 1 << 15;
  private static final byte[] ABSENT = {};

  private final Codec<T> codec;
  private final Column bytes;

  /** Where each record begins, and last where the next one will. */
  private final Column starts;

  private int size;

  public RecordList(Class<T> type, Columns columns) {
    this(Codec.of(type), columns.empty(), columns.empty(), 0);
  }

  private RecordList(Codec<T> codec, Column bytes, Column starts, int size) {
    this.codec = codec;
    this.bytes = bytes;
    this.starts = starts;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public void add(T value) {
    append(codec.encode(value));
  }

  /** Adds so many records, which are made on all cores. An absent one takes only its place. */
  void addAll(int count, IntFunction<Optional<T>> maker) {
    for (int from = 0; from < count; from += RECORDS_AT_ONCE) {
      IntStream.range(from, Math.min(count, from + RECORDS_AT_ONCE))
          .parallel()
          .mapToObj(index -> maker.apply(index).map(codec::encode).orElse(ABSENT))
          .toList()
          .forEach(this::append);
    }
  }

  private void append(byte[] encoded) {
    long start = starts.longAt(size);
    bytes.putBytes(start, encoded);
    size = Graph.checkedSize(size + 1L);
    starts.putLong(size, start + encoded.length);
  }

  boolean has(int index) {
    return length(index) > 0;
  }

  public T get(int index) {
    return codec.decode(encoded(index));
  }

  private int length(int index) {
    return (int) (starts.longAt(index + 1L) - starts.longAt(index));
  }

  private byte[] encoded(int index) {
    return bytes.bytes(starts.longAt(index), length(index));
  }

  /** A copy in the order of a few groups, each of which is written from its start to its end. */
  public RecordList<T> grouped(int groupCount, IntUnaryOperator groupOfIndex, Columns columns) {
    int[] nextIndex = new int[groupCount + 1];
    long[] nextByte = new long[groupCount + 1];
    for (int index = 0; index < size; index++) {
      int group = groupOfIndex.applyAsInt(index);
      nextIndex[group + 1]++;
      nextByte[group + 1] += length(index);
    }
    Arrays.parallelPrefix(nextIndex, Integer::sum);
    Arrays.parallelPrefix(nextByte, Long::sum);
    long end = starts.longAt(size);
    var copy = new RecordList<>(codec, columns.bytes(end), columns.longs(size + 1L), size);
    copy.starts.setLong(size, end);
    for (int index = 0; index < size; index++) {
      int group = groupOfIndex.applyAsInt(index);
      copy.starts.setLong(nextIndex[group]++, nextByte[group]);
      copy.bytes.putBytes(nextByte[group], encoded(index));
      nextByte[group] += length(index);
    }
    return copy;
  }

  void forEachChunk(Consumer<byte[]> out) {
    starts.forEachChunk(8 * (size + 1L), out);
    bytes.forEachChunk(starts.longAt(size), out);
  }

  public void discard() {
    bytes.discard();
    starts.discard();
  }
}
