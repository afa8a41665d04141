package blackboard.core.store;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows packed one after another. A large row is an array of its own, which copies of the page
 * share, so it is never copied because a neighbour changed. Once patched, it is a {@link
 * RowVersion}.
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

  /** For each large row, its array or its {@link RowVersion}. */
  private @Nullable Object @Nullable [] large;

  /** A copy that only overwrites rows with others as long shares its ends, as it does its keys. */
  private Generation endsOwner;

  /**
   * For each large row, the low bits of the number of the generation that made its array. A patch
   * keeps the array, so a copy that only patches rows shares these.
   */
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

  byte[] bytes(int index) {
    Object own = large(index);
    if (own == null) {
      return Arrays.copyOfRange(data, start(index), ends[index]);
    }
    return own instanceof RowVersion version ? version.bytes() : (byte[]) own;
  }

  /** Appends a row's length and bytes, with no copy between. */
  void write(int index, Output out) {
    switch (large(index)) {
      case null -> out.bytes(data, start(index), length(index));
      case RowVersion version ->
          version.look(bytes -> {
            out.bytes(bytes);
            return out;
          });
      default -> out.bytes(bytes(index));
    }
  }

  Row toRow(int index) {
    return new Row(high(index), low(index), row(index), bytes(index));
  }

  int length(int index) {
    Object own = large(index);
    if (own == null) {
      return ends[index] - start(index);
    }
    return own instanceof RowVersion version ? version.length() : ((byte[]) own).length;
  }

  void show(int index, Input input) {
    if (large(index) != null) {
      byte[] own = large(index) instanceof RowVersion version ? version.lend() : bytes(index);
      input.moveTo(own, 0, own.length);
    } else {
      input.moveTo(data, start(index), ends[index] - start(index));
    }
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
  @Nullable RowVersion version(int index) {
    return large(index) instanceof RowVersion version ? version : null;
  }

  /** Whether both leaves are known to hold the same keys at the same indexes. */
  boolean hasShapeOf(Leaf other) {
    return ends == other.ends;
  }

  /** For leaves of one shape: the first row from an index on whose bytes may differ, or count. */
  int nextDifference(Leaf other, int from) {
    if (large != null || other.large != null) {
      int index = from;
      while (index < count && large(index) != null && large(index) == other.large(index)) {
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

  boolean hasBytesOf(int index, Leaf other, int otherIndex) {
    Object own = large(index);
    Object others = other.large(otherIndex);
    if (own != null || others != null) {
      return own == others || hasLargeBytesOf(index, other, otherIndex);
    }
    return Arrays.equals(
        data,
        start(index),
        ends[index],
        other.data,
        other.start(otherIndex),
        other.ends[otherIndex]);
  }

  private boolean hasLargeBytesOf(int index, Leaf other, int otherIndex) {
    if (length(index) != other.length(otherIndex)) {
      return false;
    }
    byte[] patch = knownPatchTo(index, other, otherIndex);
    return patch != null
        ? Patch.isEmpty(patch)
        : compareWith(index, other.bytes(otherIndex), Arrays::equals);
  }

  /** What turns a row into one of a newer leaf, if a patch suits them. */
  byte @Nullable [] patchTo(int index, Leaf newer, int newerIndex) {
    if (large(index) == null || !Patch.suits(length(index), newer.length(newerIndex))) {
      return null;
    }
    if (large(index) == newer.large(newerIndex)) {
      return Patch.empty();
    }
    byte[] known = knownPatchTo(index, newer, newerIndex);
    return known != null ? known : compareWith(index, newer.bytes(newerIndex), Patch::between);
  }

  private byte @Nullable [] knownPatchTo(int index, Leaf newer, int newerIndex) {
    return large(index) instanceof RowVersion before
            && newer.large(newerIndex) instanceof RowVersion after
        ? before.patchTo(after)
        : null;
  }

  private <T> T compareWith(int index, byte[] other, BiFunction<byte[], byte[], T> comparison) {
    return large(index) instanceof RowVersion version
        ? version.look(bytes -> comparison.apply(bytes, other))
        : comparison.apply(bytes(index), other);
  }

  /** Replaces a large row of this owned page with what a checked patch makes of a row as long. */
  void setPatched(int index, Leaf base, int baseIndex, byte[] patch) {
    RowVersion before = base.version(baseIndex);
    long birth = base.birth(baseIndex);
    dropRow(index);
    RowVersion after =
        before != null ? before.patched(patch) : RowVersion.of(base.bytes(baseIndex), patch);
    if (before != null && after.sharesArrayWith(before)) {
      // The array that was dropped with the base row lives on. All states that have it get the
      // link.
      owner.drop(birth, RowVersion.linkBytes(patch) - owner.rowBytes(after.length()));
      setLarge(index, after, birth);
    } else {
      setLarge(index, after, owner.number);
    }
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
    if (own instanceof RowVersion version) {
      version.visitParts(parts, birth(index), owner.rowBytes(version.length()));
    } else if (own != null) {
      parts.visit(own, birth(index), owner.rowBytes(length(index)));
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
    int index = find(0, high, low, row);
    if (index >= 0) {
      change.rows = 0;
      change.bytes = overwrite(index, array, offset, length);
      return null;
    }
    index = ~index;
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
    return count > MAX_ENTRIES ? split(splitIndex(index)) : null;
  }

  @Override
  void remove(long high, long low, long row, Change change) {
    int index = find(0, high, low, row);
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
