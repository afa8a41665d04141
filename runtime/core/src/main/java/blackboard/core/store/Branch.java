package blackboard.core.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An inner page. Key {@code i} is a lower bound of child {@code i}; key 0 is not consulted. */
final class Branch extends Page {
  private static final int OBJECT_BYTES = 40;
  private static final int ROOM = MAX_ENTRIES + 1;

  /** A page this small joins a neighbour, if that leaves as much room for more. */
  private static final int SPARSE = MAX_ENTRIES / 4;

  final Page[] children;

  private Branch(Generation owner, int height) {
    super(owner, height);
    children = new Page[ROOM];
  }

  private Branch(Generation owner, Branch other, int from) {
    super(owner, other, from);
    children = Arrays.copyOfRange(other.children, from, from + ROOM);
  }

  /** A new root over a page and the sibling that split from it. */
  static Branch over(Page left, Page right) {
    var root = new Branch(left.owner, left.height + 1);
    root.insert(0, left);
    root.insert(1, right);
    return root;
  }

  int childIndex(long high, long low, long row) {
    int index = find(1, high, low, row);
    return index >= 0 ? index : ~index - 1;
  }

  @Override
  Page copy(Generation changing) {
    return new Branch(changing, this, 0);
  }

  @Override
  long ownBytes() {
    return OBJECT_BYTES + Parts.arrayBytes(ROOM, Parts.REFERENCE_BYTES);
  }

  @Override
  void visitAll(Parts parts) {
    visitParts(parts);
    for (int i = 0; i < count; i++) {
      children[i].visitAll(parts);
    }
  }

  @Override
  @Nullable Page put(
      long high, long low, long row, byte[] array, int offset, int length, Change change) {
    int index = childIndex(high, low, row);
    Page sibling = ownChild(index).put(high, low, row, array, offset, length, change);
    if (sibling == null) {
      return null;
    }
    insert(index + 1, sibling);
    return count > MAX_ENTRIES ? split(splitIndex(index + 1)) : null;
  }

  @Override
  void remove(long high, long low, long row, Change change) {
    int index = childIndex(high, low, row);
    Page child = ownChild(index);
    child.remove(high, low, row, change);
    if (child.count == 0) {
      drop(index);
    } else if (child.count <= SPARSE && fitsWithNext(index - 1)) {
      repack(index - 1, 2);
    } else if (child.count <= SPARSE && fitsWithNext(index)) {
      repack(index, 2);
    } else if (child.hasSlack(child.count)) {
      repack(index, 1);
    }
  }

  /** Whether {@link #remove} would leave a page in its place, so that its parent need not hear. */
  static boolean keepsAfterRemoval(Page child) {
    return child.count - 1 > SPARSE && !child.hasSlack(child.count - 1);
  }

  private boolean fitsWithNext(int index) {
    return index >= 0
        && index + 1 < count
        && children[index].count + children[index + 1].count <= MAX_ENTRIES - SPARSE;
  }

  /** Replaces some neighbours with one page of their size, since rows are all that is charged. */
  private void repack(int first, int pages) {
    Page packed = height == 1 ? new Leaf(owner) : new Branch(owner, height - 1);
    for (int i = first; i < first + pages; i++) {
      children[i].visitParts(owner);
      packed.append(children[i], this, i);
    }
    children[first] = packed;
    for (int i = 1; i < pages; i++) {
      drop(first + 1);
    }
  }

  private void drop(int index) {
    System.arraycopy(children, index + 1, children, index, count - index);
    removeKey(index);
  }

  @Override
  void append(Page next, Branch parent, int index) {
    System.arraycopy(((Branch) next).children, 0, children, count, next.count);
    appendKeys(next, parent, index);
  }

  @Override
  boolean scan(long high, long low, long row, Visitor visitor) {
    for (int i = childIndex(high, low, row); i < count; i++) {
      if (!children[i].scan(high, low, row, visitor)) {
        return false;
      }
    }
    return true;
  }

  @Override
  boolean scanBack(long high, long low, long row, Visitor visitor) {
    for (int i = childIndex(high, low, row); i >= 0; i--) {
      if (!children[i].scanBack(high, low, row, visitor)) {
        return false;
      }
    }
    return true;
  }

  Page ownChild(int index) {
    Page child = children[index];
    if (child.owner != owner) {
      child = child.ownedBy(owner);
      children[index] = child;
    }
    return child;
  }

  private void insert(int index, Page child) {
    System.arraycopy(children, index, children, index + 1, count - index);
    children[index] = child;
    insertKey(index, child.high(0), child.low(0), child.row(0));
  }

  private Branch split(int from) {
    var right = new Branch(owner, this, from);
    Arrays.fill(children, from, count, null);
    keepKeys(from);
    return right;
  }
}
