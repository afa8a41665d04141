package blackboard.core.store;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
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

  /** Adds all that turns {@code older} into {@code newer}. */
  public void addDifferences(Store older, Store newer) {
    for (int i = 0; i < Math.max(older.treeCount(), newer.treeCount()); i++) {
      int current = i;
      newer.differences(
          current,
          older,
          (high, low, row, before, after) -> add(current, high, low, row, before, after));
    }
  }

  public void add(int tree, Row row) {
    add(tree, row.high(), row.low(), row.row(), null, row.bytes());
  }

  private void add(
      int inTree,
      long high,
      long low,
      long row,
      byte @Nullable [] before,
      byte @Nullable [] after) {
    if (inTree != tree) {
      tree = inTree;
      out.fixedByte(TREE);
      out.unsigned(inTree);
    }
    if (after == null) {
      step(REMOVE, high, low, row);
    } else if (before != null && Patch.suits(before, after)) {
      step(PATCH, high, low, row);
      Patch.write(before, after, out);
    } else {
      step(PUT, high, low, row);
      out.bytes(after);
    }
  }

  private void step(int tag, long high, long low, long row) {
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
    read(
        in,
        store,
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
      byte[] bytes =
          switch (tag & ~WIDE) {
            case PUT -> in.bytes();
            case REMOVE -> null;
            case PATCH -> {
              byte[] before = base.get(tree, high, low, row);
              if (before == null) {
                throw new MalformedException("a delta patches a missing row of tree " + tree);
              }
              yield Patch.apply(before, in);
            }
            default -> throw new MalformedException("a delta has the unknown tag " + tag);
          };
      reader.read(tree, high, low, row, bytes);
    }
  }
}
