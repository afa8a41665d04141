package blackboard.core.store;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Changes to a store, as bytes: a log entry, a piece of a checkpoint, or the rows that a
 * reservation lends or returns.
 *
 * <p>It is a sequence of steps, each starting with a tag. {@code TREE} names the tree for the steps
 * that follow. The others give a key, as its distance from the one before, and then the row ({@code
 * PUT}), its changed ranges ({@code PATCH}) or nothing ({@code REMOVE}).
 */
public final class Delta {
  private static final int TREE = 0;
  private static final int PUT = 1;
  private static final int PATCH = 2;
  private static final int REMOVE = 3;

  /** Set in a tag if the second and third parts of the key follow; else they are as before. */
  private static final int WIDE = 4;

  private static final int MAX_TREES = 1 << 16;

  private final Output out;
  private int tree = -1;
  private long lastHigh;
  private long lastLow;
  private long lastRow;

  /** Starts a delta at the end of {@code out}. */
  public Delta(Output out) {
    this.out = out;
  }

  /** Sees one step of a delta: a row's new bytes, or none if it was removed. */
  public interface Reader {
    void read(int tree, long high, long low, long row, byte @Nullable [] bytes);
  }

  /**
   * Adds all that turns {@code older} into {@code newer}. Unless {@code newer} has been forked
   * since it changed, each of its rows that becomes a patch then shares its memory with the older
   * row.
   */
  public void addDifferences(Store older, Store newer) {
    newer.prepareToShare();
    var comparison = new Comparison(older, newer, _ -> true);
    for (int i = 0; i < Math.max(older.treeCount(), newer.treeCount()); i++) {
      comparison.visit(i, new TreeSteps(i, older, newer));
    }
  }

  public void add(int tree, Row row) {
    step(PUT, tree, row.high(), row.low(), row.row());
    out.bytes(row.bytes());
  }

  void add(int tree, Leaf leaf, int index, JournalCursor cursor) {
    step(PUT, tree, leaf.high(index), leaf.low(index), leaf.row(index));
    leaf.write(index, cursor, out);
  }

  /** Adds a last row, and returns all that was written. A large row is then copied only once. */
  byte[] finishWith(int tree, Leaf leaf, int index, JournalCursor cursor) {
    step(PUT, tree, leaf.high(index), leaf.low(index), leaf.row(index));
    out.unsigned(leaf.length(index));
    byte[] whole = Arrays.copyOf(out.array(), out.size() + leaf.length(index));
    return leaf.look(
        index,
        cursor,
        bytes -> {
          System.arraycopy(bytes, 0, whole, out.size(), bytes.length);
          return whole;
        });
  }

  /** Adds a row that replaces {@code before}: only its changed bytes, if it is large. */
  public void replace(int tree, Row row, byte @Nullable [] before) {
    if (before == null || !Patch.suits(before.length, row.bytes().length)) {
      add(tree, row);
    } else {
      step(PATCH, tree, row.high(), row.low(), row.row());
      out.raw(Patch.between(before, row.bytes()));
    }
  }

  public void remove(int tree, long high, long low, long row) {
    step(REMOVE, tree, high, low, row);
  }

  private final class TreeSteps implements Difference.Visitor {
    private final int inTree;
    private final Store older;
    private final Store newer;

    TreeSteps(int inTree, Store older, Store newer) {
      this.older = older;
      this.inTree = inTree;
      this.newer = newer;
    }

    @Override
    public void added(Leaf after, int index) {
      add(inTree, after, index, newer.cursor());
    }

    @Override
    public void removed(Leaf before, int index) {
      stepAt(REMOVE, before, index);
    }

    @Override
    public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
      var rows = new RowComparison(older.cursor(), newer.cursor());
      byte[] patch = rows.patch(before, beforeIndex, after, afterIndex);
      if (patch == null) {
        if (!rows.isSame(before, beforeIndex, after, afterIndex)) {
          added(after, afterIndex);
        }
      } else if (!Patch.isEmpty(patch)) {
        stepAt(PATCH, after, afterIndex);
        out.raw(patch);
        newer.share(inTree, after, afterIndex, older, patch);
      }
    }

    private void stepAt(int tag, Leaf leaf, int index) {
      step(tag, inTree, leaf.high(index), leaf.low(index), leaf.row(index));
    }
  }

  private void step(int tag, int inTree, long high, long low, long row) {
    if (inTree != tree) {
      tree = inTree;
      out.fixedByte(TREE);
      out.unsigned(inTree);
    }
    boolean wide = low != lastLow || row != lastRow;
    out.fixedByte(wide ? tag | WIDE : tag);
    out.varLong(high - lastHigh);
    if (wide) {
      out.varLong(low - lastLow);
      out.varLong(row - lastRow);
    }
    lastHigh = high;
    lastLow = low;
    lastRow = row;
  }

  /** Applies the delta that fills the rest of the input. */
  public static void apply(Input in, Store store) {
    apply(in, store, () -> {});
  }

  /** A patch of a few bytes may copy a large row, so {@code beforePatch} can make room for it. */
  public static void apply(Input in, Store store, Runnable beforePatch) {
    walk(
        in,
        (tree, high, low, row) -> {
          beforePatch.run();
          return store.patch(tree, high, low, row, in);
        },
        (tree, high, low, row, bytes) -> {
          if (bytes == null) {
            store.remove(tree, high, low, row);
          } else {
            store.put(tree, high, low, row, bytes);
          }
        });
  }

  /**
   * Reads the delta that fills the rest of the input; {@code base} has the rows that it patches.
   */
  public static void read(Input in, Store base, Reader reader) {
    Patcher patcher =
        (tree, high, low, row) -> {
          byte[] before = base.get(tree, high, low, row);
          if (before != null) {
            reader.read(tree, high, low, row, Patch.apply(before, Patch.read(in, before.length)));
          }
          return before != null;
        };
    walk(in, patcher, reader);
  }

  /** The same for a delta whose base is lost. */
  public static void readAllButPatches(Input in, Reader reader) {
    Patcher skipper =
        (_, _, _, _) -> {
          var _ = Patch.read(in, Integer.MAX_VALUE);
          return true;
        };
    walk(in, skipper, reader);
  }

  /** Takes the patch that comes next in the input, and returns whether its row exists. */
  private interface Patcher {
    boolean patch(int tree, long high, long low, long row);
  }

  private static void walk(Input in, Patcher patcher, Reader reader) {
    int tree = 0;
    long high = 0;
    long low = 0;
    long row = 0;
    while (in.hasRemaining()) {
      int tag = in.fixedByte();
      if (tag == TREE) {
        long named = in.unsigned();
        if (named < 0 || named >= MAX_TREES) {
          throw new MalformedException("a delta names tree " + named);
        }
        tree = (int) named;
        continue;
      }
      high += in.varLong();
      if ((tag & WIDE) != 0) {
        low += in.varLong();
        row += in.varLong();
      }
      switch (tag & ~WIDE) {
        case PUT -> reader.read(tree, high, low, row, in.bytes());
        case REMOVE -> reader.read(tree, high, low, row, null);
        case PATCH -> {
          if (!patcher.patch(tree, high, low, row)) {
            throw new MalformedException("a delta patches a missing row of tree " + tree);
          }
        }
        default -> throw new MalformedException("a delta has the unknown tag " + tag);
      }
    }
  }
}
