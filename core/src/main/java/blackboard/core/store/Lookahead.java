package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * Finds rows that are about to be used, several at a time. One search waits for memory five times
 * in a row. Searches that go step by step together wait for it together, and leave the rows in the
 * processor's cache and the store's shortcuts. It changes no answer.
 */
public final class Lookahead {
  public static final int MAX_ROWS = 32;

  private final Store store;
  private final int[] trees = new int[MAX_ROWS];
  private final long[] highs = new long[MAX_ROWS];
  private final long[] lows = new long[MAX_ROWS];
  private final @Nullable Page[] pages = new Page[MAX_ROWS];
  private final int[] indexes = new int[MAX_ROWS];
  private int count;
  private int lastTree = -1;
  private long lastHigh;

  /** What is read goes here, or the compiler would leave the reads out. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  public Lookahead(Store store) {
    this.store = store;
  }

  /** Asks for row 0 of a key. */
  public void add(int tree, long high, long low) {
    boolean repeated = high == lastHigh && tree == lastTree;
    lastHigh = high;
    lastTree = tree;
    if (!repeated && count < MAX_ROWS && !store.hasShortcut(tree, high, low)) {
      trees[count] = tree;
      highs[count] = high;
      lows[count] = low;
      pages[count++] = store.root(tree);
    }
  }

  public void fetch() {
    long read = 0;
    for (boolean descending = count > 0; descending; ) {
      descending = false;
      for (int i = 0; i < count; i++) {
        if (pages[i] instanceof Branch branch) {
          pages[i] = branch.children[branch.childIndex(highs[i], lows[i], 0)];
          descending |= branch.height > 1;
        }
      }
      for (int i = 0; i < count; i++) {
        Page page = pages[i];
        read += page == null ? 0 : page.touchKeys();
      }
    }
    for (int i = 0; i < count; i++) {
      indexes[i] = pages[i] instanceof Leaf leaf ? leaf.find(0, highs[i], lows[i], 0) : -1;
    }
    for (int i = 0; i < count; i++) {
      if (indexes[i] >= 0 && pages[i] instanceof Leaf leaf) {
        read += leaf.touchRow(indexes[i]);
        store.noteShortcut(trees[i], highs[i], 0, leaf, indexes[i]);
      }
    }
    sink += read;
    count = 0;
  }
}
