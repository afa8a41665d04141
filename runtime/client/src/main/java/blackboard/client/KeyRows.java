package blackboard.client;

import blackboard.api.View;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The tuples at one key, over a span of versions. Most keys never change: their rows are decoded
 * when first read, and their bytes then dropped. The rows of a key that has changed are decoded at
 * once, so readers never need the bytes, and the next version patches those in place.
 */
final class KeyRows<R> implements View<R> {
  private static final int OVERHEAD_BYTES = 200;
  private static final int ROW_OVERHEAD_BYTES = 64;

  final long fromVersion;

  /** The last version that they are right for; unbounded until the key is known to have changed. */
  volatile long throughVersion = Long.MAX_VALUE;

  /**
   * When they were last read, in the mirror's seconds. A lost update only blurs the order of
   * eviction.
   */
  int usedSecond;

  /** Roughly the heap that they take, as bytes or as records or as both. */
  final long weightBytes;

  /** Most tables have only this row, and reading it here saves three misses in the CPU's cache. */
  private volatile @Nullable R rowZero;

  private final Codec<Object> codec;
  private final long[] rows;
  private final boolean keepsBytes;

  /** Each row's bytes, or null once they are dropped or handed on. */
  private final AtomicReferenceArray<byte @Nullable []> encoded;

  private final AtomicReferenceArray<@Nullable Object> decoded;

  /**
   * Takes in fetched rows.
   *
   * @param before the rows that they replace, which give up their bytes to any patches among them
   */
  KeyRows(Codec<Object> codec, long version, List<Reply.Row> fetched, @Nullable KeyRows<R> before) {
    this.codec = codec;
    this.fromVersion = version;
    this.keepsBytes = before != null;
    this.rows = new long[fetched.size()];
    this.encoded = new AtomicReferenceArray<>(fetched.size());
    this.decoded = new AtomicReferenceArray<>(fetched.size());
    long weight = OVERHEAD_BYTES;
    for (int i = 0; i < rows.length; i++) {
      Reply.Row row = fetched.get(i);
      rows[i] = row.row();
      byte[] bytes = row.patch() ? patched(Objects.requireNonNull(before), row, i) : row.bytes();
      encoded.set(i, bytes);
      weight += (keepsBytes ? 2L : 1L) * bytes.length + ROW_OVERHEAD_BYTES;
    }
    this.weightBytes = weight;
    if (keepsBytes) Arrays.stream(rows).forEach(this::row);
  }

  private byte[] patched(KeyRows<R> before, Reply.Row patch, int index) {
    int old = Arrays.binarySearch(before.rows, patch.row());
    byte[] bytes = Objects.requireNonNull(before.encoded.getAndSet(old, null));
    if (Patch.isEmpty(patch.bytes())) decoded.set(index, before.decoded.get(old));
    else Patch.applyInPlace(bytes, patch.bytes());
    return bytes;
  }

  /** Whether the next version of these rows may come as patches. */
  boolean takesPatches() {
    return keepsBytes;
  }

  boolean covers(long version) {
    return fromVersion <= version && version <= throughVersion;
  }

  @Nullable R row(long row) {
    R known = row == 0 ? rowZero : null;
    if (known != null) return known;
    int index = Arrays.binarySearch(rows, row);
    R found = index < 0 ? null : tuple(index);
    if (row == 0 && found != null) rowZero = found;
    return found;
  }

  @SuppressWarnings("unchecked") // The codec was chosen for R.
  private R tuple(int index) {
    Object tuple = decoded.get(index);
    if (tuple == null) {
      byte[] bytes = encoded.get(index);
      if (bytes != null) decoded.compareAndSet(index, null, codec.decode(bytes));
      if (!keepsBytes) encoded.set(index, null);
      tuple = Objects.requireNonNull(decoded.get(index));
    }
    return (R) tuple;
  }

  @Override
  public Optional<R> find(long row) {
    return Optional.ofNullable(row(row));
  }

  @Override
  public Iterable<R> range(long from, long to) {
    return () -> between(firstAtLeast(from), firstAtLeast(to));
  }

  private int firstAtLeast(long row) {
    int index = Arrays.binarySearch(rows, row);
    return index < 0 ? -index - 1 : index;
  }

  @Override
  public Iterator<R> iterator() {
    return between(0, rows.length);
  }

  private Iterator<R> between(int first, int end) {
    return new Iterator<>() {
      private int next = first;

      @Override
      public boolean hasNext() {
        return next < end;
      }

      @Override
      public R next() {
        if (next >= end) throw new NoSuchElementException();
        return tuple(next++);
      }
    };
  }
}
