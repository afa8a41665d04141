package blackboard.core.store;

import blackboard.api.Part;
import blackboard.program.TupleCosts;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Patch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbered trees of rows, each ordered by a key of three longs. {@link #fork} costs the same
 * whatever the store holds, and a fork that nobody changes is a frozen state that any thread may
 * read: a snapshot, a checkpoint, or the state to return to.
 *
 * <p>Only one thread at a time may patch a store or any of its forks, or make or apply their
 * deltas. Arrays that go in or come out must not be changed afterwards.
 */
public final class Store {
  /** Roughly what a row costs besides its bytes. */
  public static final int ROW_OVERHEAD_BYTES = TupleCosts.ROW_BYTES;

  private static final Observer[] NO_OBSERVERS = {};
  private static final Finger[] NO_FINGERS = {};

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
  private JournalCursor cursor = JournalCursor.NONE;

  /** Made by the first change, so a frozen store, which many threads may read, has none. */
  private @Nullable Shortcuts shortcuts;

  /** By tree, from the first change on. Whatever replaces a tree's pages must drop its finger. */
  private @Nullable Finger[] fingers = NO_FINGERS;

  /** These are by tree. A fork has none. */
  private @Nullable Observer[] observers = NO_OBSERVERS;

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

  /** Sees rows in order. It may put and remove rows only in other trees. */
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

  /** Sees each change to a row of one tree, and may change other trees in turn. */
  public interface Observer {
    /** Sees the row as it was, if there was one. The input is good only during the call. */
    void before(long high, long low, long row, @Nullable Input bytes);

    /** Sees the same row as it now is. */
    void after(long high, long low, long row, @Nullable Input bytes);
  }

  /** Replaces a tree's observer, which will hear of all but deltas and {@link #clear}. */
  public void observe(int tree, @Nullable Observer observer) {
    observers = Arrays.copyOf(observers, Math.max(observers.length, tree + 1));
    observers[tree] = observer;
  }

  private @Nullable Observer observerOf(int tree) {
    return tree < observers.length ? observers[tree] : null;
  }

  /** Any thread may ask for this, since it copies a row that another may be patching. */
  private @Nullable Input inputOf(int tree, long high, long low, long row) {
    byte[] bytes = get(tree, high, low, row);
    return bytes == null ? null : new Input(bytes);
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
    fork.cursor = cursor.copy();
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
    return leaf == null || index < 0 ? null : leaf.bytes(index, cursor);
  }

  /**
   * Moves an input to a row where it lies, and returns whether there is one. The input is good
   * until this store or a fork of it next changes, so only the thread that changes them may ask.
   */
  public boolean read(int tree, long high, long low, long row, Input input) {
    int slot = Shortcuts.slot(tree, high, row);
    Leaf leaf = shortcuts == null ? null : shortcuts.leaf(slot, tree, high, low, row);
    if (shortcuts != null && leaf != null) {
      leaf.show(shortcuts.index(slot), cursor, input);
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
    leaf.show(index, cursor, input);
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
    Observer observer = observerOf(tree);
    if (observer != null) {
      observer.before(high, low, row, inputOf(tree, high, low, row));
    }
    putUnobserved(tree, high, low, row, array, offset, length);
    if (observer != null) {
      observer.after(high, low, row, new Input(array, offset, length));
    }
  }

  private void putUnobserved(
      int tree, long high, long low, long row, byte[] array, int offset, int length) {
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
    if (roots[tree] == null) {
      roots[tree] = new Leaf(owner());
    }
    if (!ownLeaf(tree, high, low, row).putIfRoom(high, low, row, array, offset, length, change)) {
      Page root = Objects.requireNonNull(roots[tree]);
      Page sibling = root.put(high, low, row, array, offset, length, change);
      reshaped(tree, sibling == null ? root : Branch.over(root, sibling));
    }
    count(tree);
  }

  /** Changes a row by a patch that was made for it, which the next delta then need not find. */
  public void patch(int tree, long high, long low, long row, byte[] patch) {
    Observer observer = observerOf(tree);
    if (observer != null) {
      observer.before(high, low, row, inPlace(tree, high, low, row));
    }
    if (!patch(tree, high, low, row, new Input(patch))) {
      throw new IllegalArgumentException("tree %d has no such row to patch".formatted(tree));
    }
    if (observer != null) {
      observer.after(high, low, row, inPlace(tree, high, low, row));
    }
  }

  /** A patch, and which row of a key it is for. */
  public record RowPatch(long row, byte[] bytes) {}

  /**
   * The same as a {@link #patch} of each of some different rows. Those that can change where they
   * lie are given to a runner, which may run them at once and returns when all are done.
   */
  public void patchAtOnce(
      int tree, long high, long low, List<RowPatch> patches, Consumer<List<Part>> runner) {
    reachOpenEnd();
    Journal journal = cursor.journal;
    List<Part> inPlace = new ArrayList<>();
    List<RowPatch> others = new ArrayList<>();
    for (RowPatch patch : patches) {
      var key = new RowKey(tree, high, low, patch.row);
      Leaf leaf = observerOf(tree) == null ? leaf(key) : null;
      int index = leaf == null ? -1 : leaf.find(key);
      PatchedRow row = leaf == null || index < 0 ? null : leaf.patchedRow(index);
      if (row != null && journal.takes(row)) {
        inPlace.add(() -> journal.applyBesideOthers(key, row, patch.bytes));
      } else {
        others.add(patch);
      }
    }
    runner.accept(inPlace);
    putBytes += journal.end() - cursor.position();
    dropLaterRecords();
    cursor.moveToEnd();
    others.forEach(patch -> patch(tree, high, low, patch.row, patch.bytes));
  }

  private @Nullable Input inPlace(int tree, long high, long low, long row) {
    var input = new Input(new byte[0]);
    return read(tree, high, low, row, input) ? input : null;
  }

  /** Changes a row by the next patch of an input, and returns whether there is such a row. */
  boolean patch(int tree, long high, long low, long row, Input in) {
    reachOpenEnd();
    var key = new RowKey(tree, high, low, row);
    Leaf leaf = leaf(key);
    int index = leaf == null ? -1 : leaf.find(key);
    if (leaf == null || index < 0) {
      return false;
    }
    PatchedRow patched = leaf.patchedRow(index);
    if (patched != null && cursor.journal.takes(patched)) {
      long start = cursor.position();
      patchInPlace(key, patched, in);
      int length = patched.bytes.length;
      putBytes += Patch.suits(length, length) ? cursor.position() - start : length;
      return true;
    }
    byte[] bytes = leaf.look(index, cursor, byte[]::clone);
    Patch.applyNext(in, bytes);
    if (Leaf.packs(bytes.length)) {
      putUnobserved(tree, high, low, row, bytes, 0, bytes.length);
    } else {
      putBytes += bytes.length;
      ownLeaf(tree, high, low, row).setPatched(index, cursor.journal.adopt(bytes));
    }
    return true;
  }

  /** Lets a row that was put whole share its memory with the older one that a patch starts from. */
  void share(int tree, Leaf leaf, int index, Store older, byte[] patch) {
    if (leaf.owner != owner || leaf.patchedRow(index) != null) {
      return;
    }
    reachOpenEnd();
    var key = new RowKey(tree, leaf, index);
    Leaf before = Objects.requireNonNull(older.leaf(key));
    int beforeIndex = before.find(key);
    PatchedRow patched = before.patchedRow(beforeIndex);
    if (patched != null && cursor.journal.takes(patched) && !older.cursor.isBehind(patched)) {
      patchInPlace(key, patched, new Input(patch));
      leaf.takeBack(index, before, beforeIndex);
    } else {
      leaf.setPatched(index, cursor.journal.adopt(leaf.look(index, cursor, byte[]::clone)));
    }
  }

  /** Only old states need the record, so the store drops it at once. */
  private void patchInPlace(RowKey key, PatchedRow row, Input patch) {
    cursor.journal.apply(key, row, patch);
    dropLaterRecords();
    cursor.moveToEnd();
  }

  private void dropLaterRecords() {
    owner().drop(cursor.journal.birth, cursor.journal.end() - cursor.position());
  }

  private void reachOpenEnd() {
    catchUp();
    if (cursor == JournalCursor.NONE || !cursor.journal.staysOpen(this::sizeBytes)) {
      cursor = new JournalCursor(new Journal(owner().number));
    }
  }

  /** Passes over the patches of other forks by taking its own copies of their rows. */
  private void catchUp() {
    Journal journal = cursor.journal;
    if (cursor.position() == journal.end()) {
      return;
    }
    cursor.forEachPatched(journal.end(), this::copyIfBehind);
    dropLaterRecords();
    cursor = journal.staysOpen(this::sizeBytes) ? new JournalCursor(journal) : JournalCursor.NONE;
  }

  /**
   * Passes over the patches of forks that have been given up, by patching their rows back. A {@link
   * #catchUp} would copy them all at once, while older states keep the originals.
   */
  public void undoOtherForks() {
    Journal journal = cursor.journal;
    if (cursor.position() == journal.end() || !journal.isOpen()) {
      return;
    }
    cursor.forEachPatched(
        journal.end(),
        key -> {
          PatchedRow row = rowIfBehind(key);
          if (row != null) {
            journal.apply(key, row, new Input(Patch.between(row.bytes, cursor.copyOf(row))));
          }
        });
    dropLaterRecords();
    cursor.moveToEnd();
  }

  /** Catching up replaces pages, so it must be over before a comparison {@link #share}s rows. */
  void prepareToShare() {
    if (owner != null) {
      catchUp();
    }
  }

  private void copyIfBehind(RowKey key) {
    PatchedRow patched = rowIfBehind(key);
    if (patched != null) {
      byte[] copy = cursor.copyOf(patched);
      putUnobserved(key.tree(), key.high(), key.low(), key.row(), copy, 0, copy.length);
    }
  }

  private @Nullable PatchedRow rowIfBehind(RowKey key) {
    Leaf leaf = leaf(key);
    int index = leaf == null ? -1 : leaf.find(key);
    PatchedRow patched = leaf == null || index < 0 ? null : leaf.patchedRow(index);
    return patched != null && cursor.isBehind(patched) ? patched : null;
  }

  /** Returns whether the row was there. */
  public boolean remove(int tree, long high, long low, long row) {
    Leaf leaf = leaf(tree, high, low, row);
    int index = leaf == null ? -1 : leaf.find(0, high, low, row);
    if (leaf == null || index < 0) {
      return false;
    }
    Observer observer = observerOf(tree);
    if (observer != null) {
      observer.before(high, low, row, inputOf(tree, high, low, row));
    }

    if (leaf.owner == owner && Branch.keepsAfterRemoval(leaf)) {
      leaf.removeAt(index, change);
    } else {
      Page root = Objects.requireNonNull(root(tree)).ownedBy(owner());
      root.remove(high, low, row, change);
      while (root.count == 1 && root instanceof Branch branch) {
        branch.visitParts(owner());
        root = branch.children[0];
      }
      reshaped(tree, root.count == 0 ? null : root);
    }
    count(tree);
    resized(tree, -change.bytes, 0);
    if (observer != null) {
      observer.after(high, low, row, null);
    }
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
    reshaped(tree, null);
    waste = waste.without(tree);
    rowCounts[tree] = 0;
    byteCounts[tree] = 0;
  }

  /** Visits the rows from a key on, and returns whether it reached the end. */
  public boolean scan(int tree, long high, long low, long row, Visitor visitor) {
    Page root = root(tree);
    return root == null
        || root.scan(high, low, row, (leaf, i) -> visitor.visit(leaf.toRow(i, cursor)));
  }

  public boolean scan(int tree, Visitor visitor) {
    return scan(tree, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, visitor);
  }

  /** Visits the rows from a key down. */
  public void scanBack(int tree, long high, long low, long row, Visitor visitor) {
    Page root = root(tree);
    if (root != null) {
      root.scanBack(high, low, row, (leaf, i) -> visitor.visit(leaf.toRow(i, cursor)));
    }
  }

  /** Visits the rows where they lie, from one of them or from the first. */
  boolean scanInPlace(int tree, @Nullable Row from, Page.Visitor visitor) {
    Page root = root(tree);
    return root == null
        || (from == null
            ? root.scan(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, visitor)
            : root.scan(from.high(), from.low(), from.row(), visitor));
  }

  /** The least last part of any key in a tree that is not empty. It reads every key. */
  public long lowestRow(int tree) {
    long[] lowest = {Long.MAX_VALUE};
    scanInPlace(
        tree,
        null,
        (leaf, i) -> {
          lowest[0] = Math.min(lowest[0], leaf.row(i));
          return true;
        });
    return lowest[0];
  }

  /** Visits the rows that share the first two parts of a key, from {@code row} on. */
  public void scanAt(int tree, long high, long low, long row, Visitor visitor) {
    scanInPlaceAt(tree, high, low, row, (leaf, i) -> visitor.visit(leaf.toRow(i, cursor)));
  }

  /** Visits a key's rows from one on, each as a patch to an older store's row if one suits. */
  public void scanPatchesAt(
      int tree, long high, long low, long from, Store older, PatchVisitor visitor) {
    var rows = new RowComparison(older.cursor, cursor);
    scanInPlaceAt(
        tree,
        high,
        low,
        from,
        (leaf, i) -> {
          long row = leaf.row(i);
          Leaf before = older.leaf(tree, high, low, row);
          int index = before == null ? -1 : before.find(0, high, low, row);
          byte[] patch = before == null || index < 0 ? null : rows.patch(before, index, leaf, i);
          return visitor.visit(row, patch != null, patch != null ? patch : leaf.bytes(i, cursor));
        });
  }

  private void scanInPlaceAt(int tree, long high, long low, long row, Page.Visitor visitor) {
    Finger finger = finger(tree, high, low, row);
    Page page = finger != null && finger.covers(high) ? finger.leaf() : root(tree);
    if (page != null) {
      page.scan(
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

  /** A row that lies roughly a part of the way through a tree, from 0 to below 1. */
  public @Nullable Row rowNear(int tree, double part) {
    Page page = root(tree);
    double left = part;
    while (page instanceof Branch branch) {
      page = branch.children[(int) (left * branch.count)];
      left = left * branch.count % 1;
    }
    return page instanceof Leaf leaf && leaf.count > 0
        ? leaf.toRow((int) (left * leaf.count), cursor)
        : null;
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

  /** The bytes of all rows and patches so far. Their growth roughly bounds the size of a delta. */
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
    return cursor.journal == fork.cursor.journal && cursor.position() == fork.cursor.position();
  }

  /** Visits, in order, the keys of a tree's rows that differ from an older store's. */
  public void differingKeys(int tree, Store older, KeyVisitor visitor) {
    var rows = new RowComparison(older.cursor, cursor);
    new Comparison(older, this, other -> other == tree)
        .visit(
            tree,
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
                if (!rows.isSame(before, beforeIndex, after, afterIndex)) {
                  added(after, afterIndex);
                }
              }
            });
  }

  JournalCursor cursor() {
    return cursor;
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
      // A new array each time, since G1 charges a fence for each reference stored in an old one.
      fingers = Arrays.copyOf(fingers, roots.length);
    }
    return owner;
  }

  @Nullable Page root(int tree) {
    return tree < roots.length ? roots[tree] : null;
  }

  @Nullable Leaf leaf(RowKey key) {
    return leaf(key.tree(), key.high(), key.low(), key.row());
  }

  private @Nullable Leaf leaf(int tree, long high, long low, long row) {
    Finger finger = finger(tree, high, low, row);
    Page page = finger == null ? root(tree) : finger.leaf();
    while (page instanceof Branch branch) {
      page = branch.children[branch.childIndex(high, low, row)];
    }
    return (Leaf) page;
  }

  /** Moves a tree's finger to a key, if it has one. Readers may race, since each one's is right. */
  private @Nullable Finger finger(int tree, long high, long low, long row) {
    if (tree >= fingers.length || !(roots[tree] instanceof Branch root)) {
      return null;
    }
    Finger finger = fingers[tree];
    if (finger == null || !finger.covers(high)) {
      finger = Finger.at(root, high, low, row, false);
      fingers[tree] = finger;
    }
    return finger;
  }

  /** The leaf for a key in a tree that has a root, copied first if another store shares it. */
  private Leaf ownLeaf(int tree, long high, long low, long row) {
    Generation changing = owner();
    if (tree >= fingers.length) {
      fingers = Arrays.copyOf(fingers, roots.length);
    }
    Finger finger = fingers[tree];
    if (finger == null || !finger.covers(high) || finger.leaf().owner != changing) {
      Page root = Objects.requireNonNull(root(tree)).ownedBy(changing);
      reshaped(tree, root);
      finger = Finger.at(root, high, low, row, true);
      fingers[tree] = finger;
    }
    return finger.leaf();
  }

  private void reshaped(int tree, @Nullable Page root) {
    if (roots[tree] != root) {
      roots[tree] = root;
    }
    if (tree < fingers.length) {
      fingers[tree] = null;
    }
  }

  private void count(int tree) {
    rowCounts[tree] += change.rows;
    byteCounts[tree] += change.bytes;
  }
}
