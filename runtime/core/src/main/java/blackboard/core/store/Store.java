package blackboard.core.store;

import blackboard.program.TupleCosts;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Patch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbered trees of rows, each ordered by a key of three longs. {@link #fork} costs the same
 * whatever the store holds, and a fork that nobody changes is a frozen state that any thread may
 * read: a snapshot, a checkpoint, or the state to return to.
 *
 * <p>Arrays that go in or come out must not be changed afterwards.
 */
public final class Store {
  /** Roughly what a row costs besides its bytes. */
  public static final int ROW_OVERHEAD_BYTES = TupleCosts.ROW_BYTES;

  private final Page.Change change = new Page.Change();

  /** The size of the collector's regions, on which the heap that a very large row takes depends. */
  private final int regionBytes;

  private final Dropped dropped = new Dropped();

  /** The number of the last generation that changed it, here or before a fork. */
  private long generation;

  /** That generation, while no fork has ended it. */
  private @Nullable Generation owner;

  private @Nullable Page[] roots;
  private long[] rowCounts;
  private long[] byteCounts;
  private long putBytes;
  private Waste waste = Waste.NONE;

  /** Made by the first change, so a frozen store, which many threads may read, has none. */
  private @Nullable Shortcuts shortcuts;

  /** For a store whose old states nobody counts. */
  public Store() {
    this(Integer.MAX_VALUE);
  }

  public Store(int regionBytes) {
    this(regionBytes, new Page[0], new long[0], new long[0]);
  }

  private Store(int regionBytes, @Nullable Page[] roots, long[] rowCounts, long[] byteCounts) {
    this.regionBytes = regionBytes;
    this.roots = roots;
    this.rowCounts = rowCounts;
    this.byteCounts = byteCounts;
  }

  /** Sees rows in order. It must not change the store that it scans. */
  public interface Visitor {
    /** Returns whether to go on. */
    boolean visit(Row row);
  }

  /** Sees a key, which may come again for each of its rows. */
  public interface KeyVisitor {
    void visit(long high, long low);
  }

  /** Sees a row, or a patch that makes it. The bytes must not be changed. */
  public interface PatchVisitor {
    /** Returns whether to go on. */
    boolean visit(long row, boolean isPatch, byte[] bytes);
  }

  /** A copy. From now on neither store sees the other's changes. */
  public Store fork() {
    if (owner != null) {
      owner.end();
      owner = null;
      forgetShortcuts();
    }
    var fork = new Store(regionBytes, roots.clone(), rowCounts.clone(), byteCounts.clone());
    fork.generation = generation;
    fork.putBytes = putBytes;
    fork.waste = waste;
    return fork;
  }

  /** A copy of one tree alone. */
  public Store forkOf(int tree) {
    Store fork = fork();
    for (int other = 0; other < roots.length; other++) {
      if (other != tree) {
        fork.forget(other);
      }
    }
    return fork;
  }

  /** What it has let go of since it was last asked. A fork starts with nothing. */
  public Dropped takeDropped() {
    return dropped.take();
  }

  /** The bytes of that, which stay with it. */
  public long droppedBytes() {
    return dropped.bytes();
  }

  public byte @Nullable [] get(int tree, long high, long low, long row) {
    Leaf leaf = leaf(tree, high, low, row);
    int index = leaf == null ? -1 : leaf.find(0, high, low, row);
    return leaf == null || index < 0 ? null : leaf.bytes(index);
  }

  /**
   * Moves an input to a row where it lies, and returns whether there is one. The input is good
   * until this store or a fork of it next changes, so only the thread that changes them may ask.
   */
  public boolean read(int tree, long high, long low, long row, Input input) {
    int slot = Shortcuts.slot(tree, high, row);
    Leaf leaf = shortcuts == null ? null : shortcuts.leaf(slot, tree, high, low, row);
    if (shortcuts != null && leaf != null) {
      leaf.show(shortcuts.index(slot), input);
      return true;
    }
    leaf = leaf(tree, high, low, row);
    int index = leaf == null ? -1 : leaf.find(0, high, low, row);
    if (leaf == null || index < 0) {
      return false;
    }
    if (shortcuts != null && leaf.owner == owner) {
      shortcuts.note(slot, tree, leaf, index);
    }
    leaf.show(index, input);
    return true;
  }

  public boolean contains(int tree, long high, long low, long row) {
    Leaf leaf = leaf(tree, high, low, row);
    return leaf != null && leaf.find(0, high, low, row) >= 0;
  }

  public void put(int tree, long high, long low, long row, byte[] bytes) {
    put(tree, high, low, row, bytes, 0, bytes.length);
  }

  /** Stores part of an array, which the caller may then change. */
  public void putCopy(
      int tree, long high, long low, long row, byte[] array, int offset, int length) {
    if (Leaf.packs(length)) {
      put(tree, high, low, row, array, offset, length);
    } else {
      put(tree, high, low, row, Arrays.copyOfRange(array, offset, offset + length));
    }
  }

  private void put(int tree, long high, long low, long row, byte[] array, int offset, int length) {
    putBytes += length;
    if (shortcuts == null) {
      shortcuts = new Shortcuts();
    }
    int slot = Shortcuts.slot(tree, high, row);
    Leaf known = shortcuts.leaf(slot, tree, high, low, row);
    if (known != null) {
      int growth = known.overwrite(shortcuts.index(slot), array, offset, length);
      byteCounts[tree] += growth;
      resized(tree, length - growth, length);
    } else {
      searchAndPut(tree, high, low, row, array, offset, length);
      resized(tree, length - change.bytes, length);
    }
  }

  private void searchAndPut(
      int tree, long high, long low, long row, byte[] array, int offset, int length) {
    if (tree >= roots.length) {
      roots = Arrays.copyOf(roots, tree + 1);
      rowCounts = Arrays.copyOf(rowCounts, tree + 1);
      byteCounts = Arrays.copyOf(byteCounts, tree + 1);
    }
    Page old = roots[tree];
    Page root = old == null ? new Leaf(owner()) : old.ownedBy(owner());
    Page sibling = root.put(high, low, row, array, offset, length, change);
    changed(tree, sibling == null ? root : Branch.over(root, sibling));
  }

  /** Changes a large row by the next patch of an input, and returns whether there is one. */
  boolean patch(int tree, long high, long low, long row, Input in) {
    Leaf leaf = leaf(tree, high, low, row);
    int index = leaf == null ? -1 : leaf.find(0, high, low, row);
    if (leaf == null || index < 0 || Leaf.packs(leaf.length(index))) {
      return false;
    }
    setPatched(tree, leaf, index, Patch.read(in, leaf.length(index)));
    return true;
  }

  /** Changes a row by a patch that was made for it, which the next delta then need not find. */
  public void patch(int tree, long high, long low, long row, byte[] patch) {
    Leaf leaf = Objects.requireNonNull(leaf(tree, high, low, row));
    int index = leaf.find(0, high, low, row);
    RowVersion version = leaf.version(index);
    if (version != null && version.takes(patch)) {
      setPatched(tree, leaf, index, patch);
    } else {
      // A new array has no link from the old one, so the delta will compare the two.
      byte[] bytes = version != null ? version.lend() : leaf.bytes(index);
      put(tree, high, low, row, Patch.apply(bytes, patch));
    }
  }

  private void setPatched(int tree, Leaf leaf, int index, byte[] patch) {
    putBytes += leaf.length(index);
    Leaf own = ownLeaf(tree, leaf.high(index), leaf.low(index), leaf.row(index));
    own.setPatched(index, leaf, index, patch);
  }

  /** Lets a row that was put whole share its memory with the older one that a patch starts from. */
  void share(Leaf leaf, int index, Leaf older, int olderIndex, byte[] patch) {
    if (leaf.owner == owner && leaf.version(index) == null) {
      leaf.setPatched(index, older, olderIndex, patch);
    }
  }

  /** Returns whether the row was there. */
  public boolean remove(int tree, long high, long low, long row) {
    Page old = root(tree);
    if (old == null || !contains(tree, high, low, row)) {
      return false;
    }
    Page root = old.ownedBy(owner());
    root.remove(high, low, row, change);
    while (root.count == 1 && root instanceof Branch branch) {
      branch.visitParts(owner());
      root = branch.children[0];
    }
    changed(tree, root.count == 0 ? null : root);
    resized(tree, -change.bytes, 0);
    return true;
  }

  /** Empties a tree, at the cost of visiting its pages. */
  public void clear(int tree) {
    Page root = root(tree);
    if (root != null) {
      forgetShortcuts();
      root.visitAll(owner());
      forget(tree);
    }
  }

  private void forget(int tree) {
    roots[tree] = null;
    waste = waste.without(tree);
    rowCounts[tree] = 0;
    byteCounts[tree] = 0;
  }

  /** Visits the rows from a key on, and returns whether it reached the end. */
  public boolean scan(int tree, long high, long low, long row, Visitor visitor) {
    Page root = root(tree);
    return root == null || root.scan(high, low, row, (leaf, i) -> visitor.visit(leaf.toRow(i)));
  }

  public boolean scan(int tree, Visitor visitor) {
    return scan(tree, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, visitor);
  }

  /** The same where the rows lie, from one of them or from the first. */
  boolean scanInPlace(int tree, @Nullable Row from, Page.Visitor visitor) {
    Page root = root(tree);
    return root == null
        || (from == null
            ? root.scan(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, visitor)
            : root.scan(from.high(), from.low(), from.row(), visitor));
  }

  /** Visits the rows that share the first two parts of a key, from {@code row} on. */
  public void scanAt(int tree, long high, long low, long row, Visitor visitor) {
    scanInPlaceAt(tree, high, low, row, (leaf, i) -> visitor.visit(leaf.toRow(i)));
  }

  /** Visits a key's rows from one on, each as a patch to an older store's row if one suits. */
  public void scanPatchesAt(
      int tree, long high, long low, long from, Store older, PatchVisitor visitor) {
    scanInPlaceAt(
        tree,
        high,
        low,
        from,
        (leaf, i) -> {
          long row = leaf.row(i);
          Leaf before = older.leaf(tree, high, low, row);
          int index = before == null ? -1 : before.find(0, high, low, row);
          byte[] patch = before == null || index < 0 ? null : before.patchTo(index, leaf, i);
          return visitor.visit(row, patch != null, patch != null ? patch : leaf.bytes(i));
        });
  }

  private void scanInPlaceAt(int tree, long high, long low, long row, Page.Visitor visitor) {
    Page root = root(tree);
    if (root != null) {
      root.scan(
          high,
          low,
          row,
          (leaf, i) -> leaf.high(i) == high && leaf.low(i) == low && visitor.visit(leaf, i));
    }
  }

  /** The first row from {@code row} on that shares the first two parts of a key. */
  public @Nullable Row firstAt(int tree, long high, long low, long row) {
    @Nullable Row[] first = new Row[1];
    scanAt(
        tree,
        high,
        low,
        row,
        found -> {
          first[0] = found;
          return false;
        });
    return first[0];
  }

  public boolean isEmpty(int tree) {
    return root(tree) == null;
  }

  public long rowCount(int tree) {
    return tree < roots.length ? rowCounts[tree] : 0;
  }

  /** Roughly the heap that a tree takes. */
  public long sizeBytes(int tree) {
    return tree < roots.length ? byteCounts[tree] + rowCounts[tree] * ROW_OVERHEAD_BYTES : 0;
  }

  public long sizeBytes() {
    long bytes = 0;
    for (int tree = 0; tree < roots.length; tree++) {
      bytes += sizeBytes(tree);
    }
    return bytes;
  }

  /** Its size, with what its large rows waste of the collector's regions. */
  public long heapBytes() {
    return sizeBytes() + waste.bytes(regionBytes);
  }

  long generation() {
    return generation;
  }

  /** The bytes ever put, here or before a fork. Their growth bounds the size of a delta. */
  public long putBytes() {
    return putBytes;
  }

  /** One more than the highest tree that was ever used. */
  public int treeCount() {
    return roots.length;
  }

  /** Whether nothing was stored or removed since one of the two was forked from the other. */
  public boolean isUntouchedSince(Store fork) {
    for (int tree = Math.max(roots.length, fork.roots.length) - 1; tree >= 0; tree--) {
      if (root(tree) != fork.root(tree)) {
        return false;
      }
    }
    return true;
  }

  /** Visits, in order, the keys of a tree's rows that differ from an older store's. */
  public void differingKeys(int tree, Store older, KeyVisitor visitor) {
    differences(
        tree,
        older,
        new Difference.Visitor() {
          @Override
          public void added(Leaf after, int index) {
            visitor.visit(after.high(index), after.low(index));
          }

          @Override
          public void removed(Leaf before, int index) {
            added(before, index);
          }

          @Override
          public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
            added(after, afterIndex);
          }
        });
  }

  void differences(int tree, Store older, Difference.Visitor visitor) {
    Difference.between(older.root(tree), root(tree), visitor);
  }

  private void resized(int tree, int oldLength, int newLength) {
    if (!Leaf.packs(Math.max(oldLength, newLength))) {
      waste = waste.replacing(tree, oldLength, newLength);
    }
  }

  private void forgetShortcuts() {
    if (shortcuts != null) {
      shortcuts.clear();
    }
  }

  /** The generation that a change belongs to, which the first change after a fork begins. */
  private Generation owner() {
    if (owner == null) {
      owner = new Generation(++generation, regionBytes, dropped);
    }
    return owner;
  }

  @Nullable Page root(int tree) {
    return tree < roots.length ? roots[tree] : null;
  }

  private @Nullable Leaf leaf(int tree, long high, long low, long row) {
    Page page = root(tree);
    while (page instanceof Branch branch) {
      page = branch.children[branch.childIndex(high, low, row)];
    }
    return (Leaf) page;
  }

  /** The leaf of a row that is known to exist, copied first if another store shares it. */
  private Leaf ownLeaf(int tree, long high, long low, long row) {
    Page page = Objects.requireNonNull(root(tree)).ownedBy(owner());
    roots[tree] = page;
    while (page instanceof Branch branch) {
      page = branch.ownChild(branch.childIndex(high, low, row));
    }
    return (Leaf) page;
  }

  private void changed(int tree, @Nullable Page root) {
    if (roots[tree] != root) {
      roots[tree] = root;
    }
    rowCounts[tree] += change.rows;
    byteCounts[tree] += change.bytes;
  }
}
