package blackboard.client.mirror;

import blackboard.api.View;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.SplitValue;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tuples at one key, over a span of versions. They are held only as records. A patch applies to
 * bytes, so the record is encoded again for it, if possible without its arrays of ints and longs.
 *
 * <p>Those whose {@link WaitingPatches patches wait} must be {@link #make made} before they are
 * read.
 */
public final class KeyRows<R> implements View<R> {
  private static final int OVERHEAD_BYTES = 200;
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** A smaller row is as quickly encoded whole, and has no arrays that are worth sharing. */
  private static final int LEAST_SPLIT_BYTES = 1 << 10;

  /** The collector visits each object of a changed key several times, so most share these. */
  private static final long[] ONLY_ROW_ZERO = {0};

  private static final Object[] IN_ROW_ZERO = {};

  /** A thread keeps no larger buffer. */
  private static final long MOST_SCRATCH_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, 1 << 20, 32 << 20);

  /** Most keys never change, so a first fetch must not leave a large buffer with every thread. */
  private static final int MOST_FIRST_SCRATCH_BYTES = 8 << 10;

  private static final ThreadLocal<Output> FOR_PATCHING = ThreadLocal.withInitial(Output::new);
  private static final ThreadLocal<Output> FOR_COMPARING = ThreadLocal.withInitial(Output::new);

  public final long fromVersion;

  /** The last version that they are right for; unbounded until the key is known to have changed. */
  public volatile long throughVersion = Long.MAX_VALUE;

  /**
   * Whether they are in the cache and right for its newest version, so that it sees them change.
   */
  public volatile boolean followed;

  /**
   * When they were last read, in the mirror's seconds. A lost update only blurs the order of
   * eviction.
   */
  public int usedSecond;

  /** Whether anybody has read them, and so is likely to read those that replace them. */
  public boolean wasRead;

  /** Roughly the heap that they take. */
  public final long weightBytes;

  /** The same, without any patches that have waited. */
  final long madeBytes;

  /** While this is set, the rows and their bytes are missing. */
  volatile @Nullable WaitingPatches waiting;

  private final long keyHigh;
  private final long keyLow;

  /** Most tables have only this row, and reading it here saves two misses in the CPU's cache. */
  private @Nullable R rowZero;

  private long[] rows;
  private Object[] tuples;

  /**
   * The bytes of rows that their records do not give back, as when another revision wrote them.
   * They are kept only once the key has changed, since most keys never do.
   */
  private Map<Long, byte[]> oddBytes;

  private final boolean takesPatches;

  /**
   * Takes in fetched rows.
   *
   * @param before the rows that they replace, against which any patches among them were made
   */
  public KeyRows(
      Key key,
      Codec<Object> codec,
      long version,
      List<Reply.Row> fetched,
      @Nullable KeyRows<R> before) {
    this(key, codec, version, fetched, before, Long.MAX_VALUE);
  }

  /** The same, but it takes in no further row once it weighs so much. */
  public KeyRows(
      Key key,
      Codec<Object> codec,
      long version,
      List<Reply.Row> fetched,
      @Nullable KeyRows<R> before,
      long enoughBytes) {
    this(key, codec, version, before, Revision.of(List.of(fetched)), enoughBytes);
  }

  /** Stands for rows that patches will make, which therefore weigh what the earlier ones do. */
  KeyRows(long version, WaitingPatches patches) {
    KeyRows<Object> before = patches.base;
    keyHigh = before.keyHigh;
    keyLow = before.keyLow;
    fromVersion = version;
    madeBytes = before.madeBytes;
    weightBytes = madeBytes + patches.weightBytes();
    rows = ONLY_ROW_ZERO;
    tuples = IN_ROW_ZERO;
    oddBytes = Map.of();
    takesPatches = true;
    waiting = patches;
  }

  KeyRows(
      Key key,
      Codec<Object> codec,
      long version,
      @Nullable KeyRows<R> before,
      List<Revision> fetched,
      long enoughBytes) {
    this.keyHigh = key.high();
    this.keyLow = key.low();
    this.fromVersion = version;
    long[] rows = new long[fetched.size()];
    Object[] tuples = new Object[fetched.size()];
    Map<Long, byte[]> odd = new HashMap<>();
    boolean allExact = true;
    long weight = OVERHEAD_BYTES;
    int i = 0;
    for (; i < rows.length && (i == 0 || weight < enoughBytes); i++) {
      Revision row = fetched.get(i);
      rows[i] = row.row();
      SplitValue split = before == null ? null : before.patchedApart(row, codec);
      Object tuple = split == null ? null : split.decode();
      if (split != null && tuple != null) {
        tuples[i] = tuple;
        weight += split.length() + split.objectBytes() + ROW_OVERHEAD_BYTES;
        continue;
      }
      byte[] bytes = row.whole();
      int length;
      if (bytes == null) {
        Output patched = Objects.requireNonNull(before).bytesOf(row.row(), codec);
        bytes = patched.array();
        length = patched.size();
      } else {
        length = bytes.length;
        if (!row.patches().isEmpty()) bytes = bytes.clone();
      }
      for (byte[] patch : row.patches()) Patch.applyInPlace(bytes, length, patch);
      var in = new Input(bytes, 0, length);
      tuples[i] = codec.readAll(in);
      if (row.changesNothing()) {
        tuples[i] = Objects.requireNonNull(Objects.requireNonNull(before).search(row.row()));
      }
      // Packing is slow, and the rows that are worth it seldom change.
      boolean exact =
          in.unpackedBytes() == 0 && encodesAs(tuples[i], codec, bytes, length, before == null);
      weight += in.objectBytes();
      allExact &= exact;
      if (!exact && before != null) {
        odd.put(row.row(), Arrays.copyOf(bytes, length));
        weight += length;
      }
      weight += length + ROW_OVERHEAD_BYTES;
    }
    int zero = Arrays.binarySearch(rows, 0, i, 0);
    boolean onlyZero = i == 1 && zero == 0;
    this.rows = onlyZero ? ONLY_ROW_ZERO : i == rows.length ? rows : Arrays.copyOf(rows, i);
    this.tuples = onlyZero ? IN_ROW_ZERO : tuples;
    this.takesPatches = before != null || allExact;
    this.oddBytes = odd.isEmpty() ? Map.of() : odd;
    this.weightBytes = weight;
    this.madeBytes = weight;
    this.rowZero = zero < 0 ? null : cast(tuples[zero]);
  }

  /** Applies any patches that have waited. False if a record refuses the outcome. */
  public boolean make(Codec<Object> codec) {
    return waiting == null || makeOnce(codec);
  }

  private synchronized boolean makeOnce(Codec<Object> codec) {
    WaitingPatches patches = waiting;
    if (patches == null) return true;
    KeyRows<Object> made = Patching.tryToMake(patches, List.of(), fromVersion, codec);
    if (made == null) return false;
    rows = made.rows;
    tuples = made.tuples;
    oddBytes = made.oddBytes;
    rowZero = made.rowZero == null ? null : cast(made.rowZero);
    waiting = null;
    return true;
  }

  /** Patches a large row without encoding its arrays. It returns null for any other change. */
  private @Nullable SplitValue patchedApart(Revision change, Codec<Object> codec) {
    if (change.whole() != null
        || madeBytes < LEAST_SPLIT_BYTES
        || oddBytes.containsKey(change.row())) {
      return null;
    }
    Object tuple = Objects.requireNonNull(search(change.row()));
    if (!SplitValue.suits(tuple.getClass())) return null;
    var split = new SplitValue(codec, tuple);
    for (byte[] patch : change.patches()) Patch.applyInPlace(split, patch);
    return split;
  }

  /** A row as it is stored, in this thread's buffer. */
  private Output bytesOf(long row, Codec<Object> codec) {
    Output out = empty(FOR_PATCHING);
    byte[] odd = oddBytes.get(row);
    if (odd == null) codec.write(Objects.requireNonNull(search(row)), out);
    else out.raw(odd);
    dropIfLarge(FOR_PATCHING, out);
    return out;
  }

  private static boolean encodesAs(
      Object tuple, Codec<Object> codec, byte[] bytes, int length, boolean isFirst) {
    boolean isApart = isFirst && length > MOST_FIRST_SCRATCH_BYTES;
    // A number asks for more room than it takes.
    Output out = isApart ? new Output(length + 16) : empty(FOR_COMPARING);
    codec.write(tuple, out);
    if (!isApart) dropIfLarge(FOR_COMPARING, out);
    return Arrays.equals(out.array(), 0, out.size(), bytes, 0, length);
  }

  private static Output empty(ThreadLocal<Output> scratch) {
    Output out = scratch.get();
    out.reset();
    return out;
  }

  private static void dropIfLarge(ThreadLocal<Output> scratch, Output used) {
    if (used.array().length > MOST_SCRATCH_BYTES) scratch.remove();
  }

  public int size() {
    return rows.length;
  }

  public Key key() {
    return new Key(keyHigh, keyLow);
  }

  boolean isAt(long high, long low) {
    return keyHigh == high && keyLow == low;
  }

  /** Whether the next version of these rows may come as patches. */
  public boolean takesPatches() {
    return takesPatches;
  }

  public boolean covers(long version) {
    return fromVersion <= version && version <= throughVersion;
  }

  public @Nullable R row(long row) {
    return row == 0 ? rowZero : search(row);
  }

  private @Nullable R search(long row) {
    int index = Arrays.binarySearch(rows, row);
    return index < 0 ? null : tuple(index);
  }

  private R tuple(int index) {
    return tuples == IN_ROW_ZERO ? Objects.requireNonNull(rowZero) : cast(tuples[index]);
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The codec was chosen for R.
  private static <R> R cast(Object tuple) {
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

  /** The rows from one to another, both included. */
  public Iterator<R> through(long first, long last) {
    return between(
        firstAtLeast(first), last == Long.MAX_VALUE ? rows.length : firstAtLeast(last + 1));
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
