package blackboard.core.store;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows packed one after another. A large row is an array of its own, which copies of the page
 * share, so it is never copied because a neighbour changed. Once patched, it is a {@link
 * PatchedRow}, which each store reads through its own cursor.
 */
final class Leaf extends Page {
  private static final int OBJECT_BYTES = 64;
  private static final int MAX_PACKED_BYTES = 128;
  private static final int GROWTH_ENTRIES = 4;
  private static final int SPARE_BYTES = 32;
  private static final byte[] NO_DATA = {};
  private static final int[] NO_BIRTHS = {};

  /** Row {@code i} ends at {@code ends[i]} in {@link #data}. A large row takes no room there. */
  private int[] ends;

  private byte[] data;

  /** For each large row, its array or its {@link PatchedRow}. */
  private @Nullable Object @Nullable [] large;

  /** A copy that only overwrites rows with others as long shares its ends, as it does its keys. */
  private Generation endsOwner;

  /** For each large row, the low bits of the number of the generation that made its array. */
  private int[] births = NO_BIRTHS;

  private Generation birthsOwner;

  Leaf(Generation owner) {
    super(owner, 0);
    ends = new int[0];
    endsOwner = owner;
    birthsOwner = owner;
    data = NO_DATA;
  }

  private Leaf(Generation owner, Leaf other, int from) {
    super(owner, other, from);
    int offset = other.start(from);
    int end = other.start(other.count);
    data = offset == end ? NO_DATA : Arrays.copyOfRange(other.data, offset, end);
    large =
        other.large == null
            ? null
            : Arrays.copyOfRange(other.large, from, from + other.large.length);
    boolean sharesEnds = from == 0;
    endsOwner = sharesEnds ? other.endsOwner : owner;
    birthsOwner = sharesEnds ? other.birthsOwner : owner;
    if (large != null) {
      births =
          sharesEnds ? other.births : Arrays.copyOfRange(other.births, from, from + large.length);
    }
    ends = sharesEnds ? other.ends : Arrays.copyOfRange(other.ends, from, other.count);
    for (int i = 0; !sharesEnds && i < count; i++) {
      ends[i] -= offset;
    }
  }

  byte[] bytes(int index, JournalCursor cursor) {
    Object own = large(index);
    if (own == null) {
      return Arrays.copyOfRange(data, start(index), ends[index]);
    }
    return own instanceof PatchedRow patched ? cursor.copyOf(patched) : (byte[]) own;
  }

  /** Shows a row, if it can without copying a large one. The reader must not change it. */
  <T> T look(int index, JournalCursor cursor, Function<byte[], T> reader) {
    return large(index) instanceof PatchedRow patched
        ? cursor.look(patched, reader)
        : reader.apply(bytes(index, cursor));
  }

  /** Appends a row's length and bytes, with no copy between. */
  void write(int index, JournalCursor cursor, Output out) {
    if (large(index) == null) {
      out.bytes(data, start(index), length(index));
      return;
    }
    look(
        index,
        cursor,
        bytes -> {
          out.bytes(bytes);
          return out;
        });
  }

  Row toRow(int index, JournalCursor cursor) {
    return new Row(high(index), low(index), row(index), bytes(index, cursor));
  }

  int length(int index) {
    Object own = large(index);
    if (own == null) {
      return ends[index] - start(index);
    }
    return own instanceof PatchedRow patched ? patched.bytes.length : ((byte[]) own).length;
  }

  void show(int index, JournalCursor cursor, Input input) {
    Object own = large(index);
    if (own == null) {
      input.moveTo(data, start(index), ends[index] - start(index));
      return;
    }
    byte[] bytes =
        own instanceof PatchedRow patched && !cursor.isBehind(patched)
            ? patched.bytes
            : bytes(index, cursor);
    input.moveTo(bytes, 0, bytes.length);
  }

  int find(RowKey key) {
    return find(0, key.high(), key.low(), key.row());
  }

  /** Whether such a row is copied into its page. A larger one must come as a whole array. */
  static boolean packs(int length) {
    return length <= MAX_PACKED_BYTES;
  }

  /** Replaces a row of this owned page, and returns by how much it grew. */
  int overwrite(int index, byte[] array, int offset, int length) {
    int growth = length - length(index);
    set(index, array, offset, length);
    if (growth < 0 || (growth > 0 && !packs(length))) {
      trimData();
    }
    return growth;
  }

  /** A large row, if it has been patched. */
  @Nullable PatchedRow patchedRow(int index) {
    return large(index) instanceof PatchedRow patched ? patched : null;
  }

  /** Whether two leaves have the same array for a large row. */
  boolean sharesLarge(int index, Leaf other, int otherIndex) {
    return large(index) != null && large(index) == other.large(otherIndex);
  }

  /** Whether both leaves are known to hold the same keys at the same indexes. */
  boolean hasShapeOf(Leaf other) {
    return ends == other.ends;
  }

  /** For leaves of one shape: the first row from an index on whose bytes may differ, or count. */
  int nextDifference(Leaf other, int from) {
    if (large != null || other.large != null) {
      int index = from;
      while (index < count && sharesLarge(index, other, index)) {
        index++;
      }
      return index;
    }
    if (from == count) {
      return from;
    }
    int start = start(from);
    int end = ends[count - 1];
    int offset = Arrays.mismatch(data, start, end, other.data, start, end);
    if (offset < 0) {
      return count;
    }
    int index = from;
    while (ends[index] <= start + offset) {
      index++;
    }
    return index;
  }

  /** Whether two rows are the same small bytes, or the same large array. */
  boolean hasBytesOf(int index, Leaf other, int otherIndex) {
    Object own = large(index);
    Object others = other.large(otherIndex);
    if (own != null || others != null) {
      return own == others;
    }
    return Arrays.equals(
        data,
        start(index),
        ends[index],
        other.data,
        other.start(otherIndex),
        other.ends[otherIndex]);
  }

  /** Replaces a large row of this owned page with a new one that is as long. */
  void setPatched(int index, PatchedRow row) {
    dropRow(index);
    setLarge(index, row, owner.number);
  }

  /** Gives a large row of this owned page the array of an older leaf back, which it had dropped. */
  void takeBack(int index, Leaf older, int olderIndex) {
    dropRow(index);
    older.visitRow(
        olderIndex,
        (row, birth, bytes) -> {
          owner.drop(birth, -bytes);
          setLarge(index, row, birth);
        });
  }

  @Override
  Page copy(Generation changing) {
    return new Leaf(changing, this, 0);
  }

  @Override
  long ownBytes() {
    return OBJECT_BYTES
        + (data.length == 0 ? 0 : Parts.arrayBytes(data.length, 1))
        + (large == null ? 0 : Parts.arrayBytes(large.length, Parts.REFERENCE_BYTES));
  }

  @Override
  void visitParts(Parts parts) {
    super.visitParts(parts);
    visitEnds(parts);
    visitBirths(parts);
  }

  @Override
  void visitAll(Parts parts) {
    visitParts(parts);
    for (int i = 0; i < count; i++) {
      visitRow(i, parts);
    }
  }

  /** Shows what a row keeps outside its page. */
  void visitRow(int index, Parts parts) {
    Object own = large(index);
    if (own != null) {
      long bytes =
          owner.rowBytes(length(index)) + (own instanceof PatchedRow ? PatchedRow.OBJECT_BYTES : 0);
      parts.visit(own, birth(index), bytes);
    }
  }

  private void visitEnds(Parts parts) {
    parts.visit(ends, endsOwner.number, Parts.arrayBytes(ends.length, Integer.BYTES));
  }

  private void visitBirths(Parts parts) {
    if (large != null) {
      parts.visit(births, birthsOwner.number, Parts.arrayBytes(births.length, Integer.BYTES));
    }
  }

  /** A row that is over 2^32 generations old seems younger, which can only miscount it. */
  private long birth(int index) {
    return owner.number - Integer.toUnsignedLong((int) owner.number - births[index]);
  }

  private void dropRow(int index) {
    visitRow(index, owner);
  }

  @Override
  @Nullable Page put(
      long high, long low, long row, byte[] array, int offset, int length, Change change) {
    int found = find(0, high, low, row);
    putAt(found, high, low, row, array, offset, length, change);
    return count > MAX_ENTRIES ? split(splitIndex(~found)) : null;
  }

  /** The same unless it would have to split, which only its parent can see to. */
  boolean putIfRoom(
      long high, long low, long row, byte[] array, int offset, int length, Change change) {
    int found = find(0, high, low, row);
    if (found < 0 && count == MAX_ENTRIES) {
      return false;
    }
    putAt(found, high, low, row, array, offset, length, change);
    return true;
  }

  private void putAt(
      int found,
      long high,
      long low,
      long row,
      byte[] array,
      int offset,
      int length,
      Change change) {
    if (found >= 0) {
      change.rows = 0;
      change.bytes = overwrite(found, array, offset, length);
      return;
    }
    int index = ~found;
    change.rows = 1;
    change.bytes = length;
    ownEnds(count + 1);
    System.arraycopy(ends, index, ends, index + 1, count - index);
    ends[index] = start(index);
    if (large != null) {
      moveLarge(this, index, index + 1, count - index);
      large[index] = null;
    }
    insertKey(index, high, low, row);
    set(index, array, offset, length);
  }

  @Override
  void remove(long high, long low, long row, Change change) {
    removeAt(find(0, high, low, row), change);
  }

  void removeAt(int index, Change change) {
    change.rows = -1;
    change.bytes = -length(index);
    dropRow(index);
    ownEnds(count);
    resize(index, 0);
    System.arraycopy(ends, index + 1, ends, index, count - index - 1);
    if (large != null) {
      moveLarge(this, index + 1, index, count - index - 1);
      large[count - 1] = null;
    }
    removeKey(index);
  }

  @Override
  void append(Page next, Branch parent, int index) {
    var other = (Leaf) next;
    int used = start(count);
    data = Arrays.copyOf(data, used + other.start(other.count));
    System.arraycopy(other.data, 0, data, used, data.length - used);
    ownEnds(count + other.count);
    for (int i = 0; i < other.count; i++) {
      ends[count + i] = used + other.ends[i];
    }
    if (other.large != null) {
      moveLarge(other, 0, count, other.count);
    }
    appendKeys(other, other, 0);
    // A shortcut may still lead there, and must find nothing.
    if (other.owner == owner) {
      other.count = 0;
    }
  }

  @Override
  boolean scan(long high, long low, long row, Visitor visitor) {
    int found = find(0, high, low, row);
    for (int i = found >= 0 ? found : ~found; i < count; i++) {
      if (!visitor.visit(this, i)) {
        return false;
      }
    }
    return true;
  }

  @Override
  boolean scanBack(long high, long low, long row, Visitor visitor) {
    int found = find(0, high, low, row);
    for (int i = found >= 0 ? found : ~found - 1; i >= 0; i--) {
      if (!visitor.visit(this, i)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Object large(int index) {
    return large == null ? null : large[index];
  }

  private int start(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  private void set(int index, byte[] array, int offset, int length) {
    if (!packs(length) && large(index) == array) {
      return;
    }
    dropRow(index);
    if (!packs(length)) {
      resize(index, 0);
      setLarge(index, array, owner.number);
    } else {
      resize(index, length);
      System.arraycopy(array, offset, data, start(index), length);
      if (large != null) {
        large[index] = null;
      }
    }
  }

  private void setLarge(int index, Object row, long birth) {
    withLarge()[index] = row;
    if (births[index] != (int) birth) {
      ownBirths()[index] = (int) birth;
    }
  }

  private void moveLarge(Leaf source, int from, int to, int rows) {
    System.arraycopy(Objects.requireNonNull(source.large), from, withLarge(), to, rows);
    System.arraycopy(source.births, from, ownBirths(), to, rows);
  }

  private @Nullable Object[] withLarge() {
    if (large == null) {
      large = new Object[MAX_ENTRIES + 1];
      births = new int[MAX_ENTRIES + 1];
      birthsOwner = owner;
    }
    return large;
  }

  private int[] ownBirths() {
    if (birthsOwner != owner) {
      visitBirths(owner);
      births = births.clone();
      birthsOwner = owner;
    }
    return births;
  }

  private void resize(int index, int length) {
    int growth = length - (ends[index] - start(index));
    if (growth == 0) {
      return;
    }
    ownEnds(count);
    int used = ends[count - 1];
    if (used + growth > data.length) {
      data = Arrays.copyOf(data, used + growth + GROWTH_ENTRIES * length);
    }
    System.arraycopy(data, ends[index], data, ends[index] + growth, used - ends[index]);
    for (int i = index; i < count; i++) {
      ends[i] += growth;
    }
  }

  private void trimData() {
    int used = start(count);
    if (data.length > used + used / 4 + SPARE_BYTES) {
      data = Arrays.copyOf(data, used);
    }
  }

  private void ownEnds(int entries) {
    if (endsOwner != owner || entries > ends.length) {
      visitEnds(owner);
      ends = Arrays.copyOf(ends, room(entries));
      endsOwner = owner;
    }
  }

  private Leaf split(int from) {
    var right = new Leaf(owner, this, from);
    if (large != null) {
      Arrays.fill(large, from, count, null);
    }
    if (keepKeys(from)) {
      ends = Arrays.copyOf(ends, count);
    }
    trimData();
    return right;
  }
}
