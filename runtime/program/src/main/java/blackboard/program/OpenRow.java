package blackboard.program;

import blackboard.api.InPlace;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Outline;
import blackboard.wire.space.Patch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A row that a task has {@link InPlace}. The stored bytes are only read: what the task sets is kept
 * beside them, with a bit for each word or as {@link Additions}, and leaves as a {@link Patch}.
 */
public final class OpenRow implements InPlace<Object> {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** In a shorter array few neighbours change alike, and counting them costs more than it saves. */
  private static final int LEAST_WORDS_TO_COUNT = 1 << 14;

  private static final int MANY_STRETCHES = 1024;

  private static final long[] NO_MARKS = {};
  private static final int[] NO_WORDS = {};

  private final TupleType type;
  private final byte[] bytes;
  private final int offset;
  private final int length;
  private final Runnable beforeChange;
  private final Outline outline;

  /** By their offsets. */
  private final List<Words> arrays = new ArrayList<>(4);

  private boolean stored;
  private boolean changed;
  private boolean ended;

  /**
   * Opens a row, whose bytes must stay as they are until the task ends.
   *
   * @param beforeChange runs before the first change, and may refuse it
   */
  public OpenRow(TupleType type, byte[] bytes, int offset, int length, Runnable beforeChange) {
    this.type = type;
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    this.beforeChange = beforeChange;
    try {
      outline = new Outline(type.codec(), bytes, offset, length);
    } catch (MalformedException e) {
      throw new IllegalStateException(
          "inPlace() makes a %s with empty arrays, but %s".formatted(type.name(), e.getMessage()),
          e);
    }
  }

  @Override
  public Object outline() {
    return outline.value();
  }

  @Override
  public Ints ints(Function<Object, int[]> array) {
    return words(array, 1);
  }

  @Override
  public Longs longs(Function<Object, long[]> array) {
    return new Pairs(words(array, 2));
  }

  private Words words(Function<Object, ?> array, int wordsEach) {
    checkOpen();
    Outline.Span span = outline.spanOf(array.apply(outline.value()));
    if (span == null) {
      // A field that was added after the row was stored has no bytes.
      if (Array.getLength(array.apply(type.codec().decode(bytes, offset, length))) > 0) {
        throw new IllegalArgumentException(
            "that array is a copy, or no part of the %s; name one of its fields"
                .formatted(type.name()));
      }
      return new Words(0, 0);
    }
    if (span.packed()) {
      throw new IllegalArgumentException(
          "that array of the %s is @Packed, so it cannot be used in place".formatted(type.name()));
    }
    int place = 0;
    while (place < arrays.size() && arrays.get(place).start < offset + span.offset()) {
      place++;
    }
    if (place == arrays.size() || arrays.get(place).start != offset + span.offset()) {
      arrays.add(place, new Words(offset + span.offset(), span.length() * wordsEach));
    }
    return arrays.get(place);
  }

  /** Whether several threads may read an array at once, while none changes it. */
  public static boolean isSafeToShare(Ints array) {
    return array instanceof Words;
  }

  /** Whether an earlier program packed an array that this one may want in place. */
  public boolean hasStrayPacked() {
    return outline.hasStrayPacked();
  }

  /** Whether it was opened on just these bytes, so that its patch fits them. */
  public boolean wasOpenedOn(byte[] row, int from, int count) {
    return (row == bytes && from == offset)
        || Arrays.equals(row, from, from + count, bytes, offset, offset + length);
  }

  /** Notes that its bytes are the store's own. */
  public void noteStored() {
    stored = true;
  }

  public boolean isStored() {
    return stored;
  }

  public boolean isChanged() {
    return changed;
  }

  public int length() {
    return length;
  }

  /** What turns the stored bytes into the row as it is now. */
  public byte[] patch() {
    int stretches = 0;
    for (Words words : arrays) {
      stretches += words.additions == null ? 0 : words.additions.count();
    }
    return patch(
        stretches < MANY_STRETCHES ? Patch.Writer.inColumns() : Patch.Writer.forManyStretches());
  }

  private byte[] patch(Patch.Writer patch) {
    for (Words words : arrays) {
      words.addTo(patch);
    }
    return patch.finish();
  }

  /** The row as it is now. */
  public byte[] toBytes() {
    byte[] now = Arrays.copyOfRange(bytes, offset, offset + length);
    if (changed) {
      Patch.applyInPlace(now, patch(Patch.Writer.inSteps()));
    }
    return now;
  }

  /** For when the row has been stored or removed as a whole. */
  public void end() {
    ended = true;
  }

  private void checkOpen() {
    if (ended) {
      throw new IllegalStateException(
          "the %s was stored or removed after inPlace(); call that again".formatted(type.name()));
    }
  }

  private final class Words implements Ints {
    private final int start;
    private final int count;
    private long[] marks = NO_MARKS;

    /** Holds anything where there is no mark. */
    private int[] newer = NO_WORDS;

    /** An array has these or marks, and never both. */
    private @Nullable Additions additions;

    private volatile @Nullable IntBuffer view;

    Words(int start, int count) {
      this.start = start;
      this.count = count;
    }

    @Override
    public int length() {
      return count;
    }

    @Override
    public int get(int index) {
      checkOpen();
      Objects.checkIndex(index, count);
      if (additions != null) {
        return stored(index) + additions.amountAt(index);
      }
      return marks != NO_MARKS && (marks[index >> 6] & 1L << index) != 0
          ? newer[index]
          : stored(index);
    }

    @Override
    public void set(int index, int value) {
      checkOpen();
      Objects.checkIndex(index, count);
      if (marks == NO_MARKS) {
        beginMarks();
      }
      newer[index] = value;
      marks[index >> 6] |= 1L << index;
    }

    @Override
    public void setWhere(long[] where, int[] values) {
      checkOpen();
      if (marks != NO_MARKS || additions != null || !fits(where, values)) {
        Ints.super.setWhere(where, values);
      } else if (hasAny(where)) {
        beginMarks();
        System.arraycopy(values, 0, newer, 0, count);
        System.arraycopy(where, 0, marks, 0, marks.length);
      }
    }

    private static boolean hasAny(long[] where) {
      long any = 0;
      for (long bits : where) {
        any |= bits;
      }
      return any != 0;
    }

    private boolean fits(long[] where, int[] values) {
      return values.length >= count
          && where.length == Math.ceilDiv(count, Long.SIZE)
          && (count % Long.SIZE == 0 || where[where.length - 1] >>> count == 0);
    }

    @Override
    public void add(int first, int length, int amount) {
      checkOpen();
      if (length == 0 || marks != NO_MARKS || (additions != null && first < additions.end())) {
        Ints.super.add(first, length, amount);
        return;
      }
      Objects.checkFromIndexSize(first, length, count);
      if (additions == null) {
        beginChanges();
        additions = new Additions(count);
      }
      additions.append(first, length, amount);
    }

    private void beginChanges() {
      if (!changed) {
        beforeChange.run();
        changed = true;
      }
    }

    private void beginMarks() {
      beginChanges();
      newer = ScratchArrays.current().used(count);
      marks = new long[Math.ceilDiv(count, Long.SIZE)];
      Additions earlier = additions;
      if (earlier != null) {
        additions = null;
        earlier.forEach(this::add);
      }
    }

    @Override
    public void copyTo(int first, int[] into, int length) {
      copyInto(first, into, 0, length);
    }

    @Override
    public void copyInto(int first, int[] into, int at, int length) {
      checkOpen();
      Objects.checkFromIndexSize(first, length, count);
      IntBuffer ints = view;
      if (ints == null) {
        ints =
            ByteBuffer.wrap(bytes, start, count * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer();
        view = ints;
      }
      ints.get(first, into, at, length);
      if (additions != null) {
        additions.applyTo(into, at, first, length);
        return;
      }
      int end = Math.min(marks.length, Math.ceilDiv(first + length, Long.SIZE));
      for (int i = first >> 6; i < end; i++) {
        for (long bits = marks[i]; bits != 0; bits &= bits - 1) {
          int index = i << 6 | Long.numberOfTrailingZeros(bits);
          if (index >= first && index - first < length) {
            into[at + index - first] = newer[index];
          }
        }
      }
    }

    void addTo(Patch.Writer patch) {
      if (additions != null) {
        additions.forEach((first, words, amount) -> addStretch(patch, first, words, amount));
      }
      if (count >= LEAST_WORDS_TO_COUNT) {
        addCountedTo(patch);
        return;
      }
      for (int i = 0; i < marks.length; i++) {
        for (long bits = marks[i]; bits != 0; bits &= bits - 1) {
          int index = i << 6 | Long.numberOfTrailingZeros(bits);
          int amount = newer[index] - stored(index);
          if (amount != 0) {
            patch.add(start - offset + index * Integer.BYTES, amount);
          }
        }
      }
    }

    /** Adds the marked words, with neighbours that change alike as one. */
    private void addCountedTo(Patch.Writer patch) {
      int first = 0;
      int end = 0;
      int shared = 0;
      for (int i = 0; i < marks.length; i++) {
        for (long bits = marks[i]; bits != 0; bits &= bits - 1) {
          int index = i << 6 | Long.numberOfTrailingZeros(bits);
          int amount = newer[index] - stored(index);
          if (index != end || amount != shared) {
            addStretch(patch, first, end - first, shared);
            first = index;
            shared = amount;
          }
          end = index + 1;
        }
      }
      addStretch(patch, first, end - first, shared);
    }

    private void addStretch(Patch.Writer patch, int first, int words, int amount) {
      if (amount != 0) {
        patch.addToEach(start - offset + first * Integer.BYTES, words, amount);
      }
    }

    private int stored(int index) {
      return (int) WORDS.get(bytes, start + index * Integer.BYTES);
    }
  }

  /** A long is two words, the low one first. */
  private record Pairs(Words words) implements Longs {
    @Override
    public int length() {
      return words.count / 2;
    }

    @Override
    public long get(int index) {
      int low = 2 * Objects.checkIndex(index, length());
      return (long) words.get(low + 1) << Integer.SIZE | Integer.toUnsignedLong(words.get(low));
    }

    @Override
    public void set(int index, long value) {
      int low = 2 * Objects.checkIndex(index, length());
      words.set(low, (int) value);
      words.set(low + 1, (int) (value >> Integer.SIZE));
    }
  }
}
