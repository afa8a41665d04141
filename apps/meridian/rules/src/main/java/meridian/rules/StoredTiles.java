package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.InPlace;
import blackboard.api.Vectors;

/**
 * Translates between one of a wide cell's stored arrays and its tiles, for one strip of rows at a
 * time. An own vertex's row has its arcs, and a boundary vertex's has its entries of the clique.
 */
final class StoredTiles {
  private final InPlace.Ints stored;
  private final Shifts shifts = new Shifts();
  private final Shape.Arcs arcs;
  private final TileGrid grid;
  private final int own;
  private final int real;
  private final int[] times;
  private final int[] line;

  /** The strips whose tiles have changed, and for each a bit and an amount for each time. */
  private final int[] changedStrips;

  private final long[][] changedBits;
  private final int[][] amounts;
  private int changedCount;

  /** Each time that was read or made, plus one, is joined into this. */
  int bitsSeen;

  StoredTiles(Shape shape, TileGrid grid, InPlace.Ints stored, int[] times) {
    this.stored = stored;
    this.grid = grid;
    this.times = times;
    arcs = shape.arcs();
    own = shape.own();
    real = shape.real();
    line = new int[grid.size()];
    changedStrips = new int[grid.strips()];
    changedBits = new long[grid.strips()][];
    amounts = new int[grid.strips()][];
  }

  /** Reads a strip's rows. The tile for the columns of strip s starts at {@code at[s] + offset}. */
  void read(int rows, int[] at, int offset) {
    for (int v = grid.first(rows); v < grid.end(rows); v++) {
      int count = v < own ? arcs.count(v) : real - own;
      stored.copyTo(startOf(v), line, count);
      bitsSeen |= widen(line, count);
      int rowAt = offset + grid.lane(v) * SIDE;
      for (int j = 0; j < count; ) {
        int column = column(v, j);
        int strip = grid.strip(column);
        int length = Math.min(grid.end(strip) - column, count - j);
        int place = at[strip] + rowAt + grid.lane(column);
        if (column(v, j + length - 1) == column + length - 1) {
          System.arraycopy(line, j, times, place, length);
          j += length;
        } else {
          j = scatter(arcs.headAt()[v], j, count, grid.end(strip), place - column);
        }
      }
    }
  }

  /** Places the arcs whose heads come before {@code end}, and returns the next. */
  private int scatter(int firstHead, int first, int count, int end, int offset) {
    int[] heads = arcs.heads();
    int j = first;
    for (; j < count && heads[firstHead + j] < end; j++) {
      times[offset + heads[firstHead + j]] = line[j];
    }
    return j;
  }

  private int startOf(int vertex) {
    return vertex < own ? arcs.start()[vertex] : (vertex - own) * (real - own);
  }

  private int column(int vertex, int index) {
    return vertex < own ? arcs.heads()[arcs.headAt()[vertex] + index] : own + index;
  }

  /** Puts {@code NEVER} for -1. */
  private static int widen(int[] line, int count) {
    int seen = 0;
    for (int j = 0; j < count; j++) {
      seen |= line[j] + 1;
      line[j] &= NEVER;
    }
    return seen;
  }

  /** Notes how the next tile has changed, and returns a bit for each row of it that has. */
  int compare(int columns, int[] old, int[] fresh) {
    long[] bits = Vectors.differences(old, fresh, AREA);
    int rows = 0;
    for (int row = 0; row < SIDE; row++) {
      rows |= (lanesIn(bits, row) == 0 ? 0 : 1) << row;
    }
    if (rows != 0) {
      changedStrips[changedCount] = columns;
      changedBits[changedCount] = bits;
      if (amounts[changedCount] == null) {
        amounts[changedCount] = new int[AREA];
      }
      bitsSeen |= subtract(old, fresh, amounts[changedCount++]);
    }
    return rows;
  }

  private static int lanesIn(long[] bits, int row) {
    return (int) (bits[row / 2] >>> (row % 2 * SIDE));
  }

  private static int subtract(int[] old, int[] fresh, int[] amounts) {
    int seen = 0;
    for (int at = 0; at < AREA; at++) {
      int time = narrow(fresh[at]);
      seen |= time + 1;
      amounts[at] = time - narrow(old[at]);
    }
    return seen;
  }

  /** Gives -1 for {@code NEVER}, without a branch. */
  private static int narrow(int time) {
    return time | (time + 1) >> 31;
  }

  /** Lists the changes that were noted for a strip's rows, in their stored order. */
  void list(int rows) {
    for (int v = grid.first(rows); v < grid.end(rows); v++) {
      for (int i = 0; i < changedCount; i++) {
        int lanes = lanesIn(changedBits[i], grid.lane(v));
        if (lanes != 0) {
          list(v, grid.first(changedStrips[i]), lanes, amounts[i]);
        }
      }
    }
    changedCount = 0;
  }

  private void list(int v, int firstColumn, int lanes, int[] tile) {
    int lowest = Integer.numberOfTrailingZeros(lanes);
    int highest = SIDE - 1 - Integer.numberOfLeadingZeros(lanes);
    int offset = indexOf(v, firstColumn + lowest) - lowest;
    boolean gapless = indexOf(v, firstColumn + highest) - highest == offset;
    int rowAt = grid.lane(v) * SIDE;
    for (int rest = lanes; rest != 0; rest &= rest - 1) {
      int lane = Integer.numberOfTrailingZeros(rest);
      shifts.add(gapless ? offset + lane : indexOf(v, firstColumn + lane), tile[rowAt + lane]);
    }
  }

  /** Makes all the changes that were listed, and returns them as {@link Shifts}. */
  long[] store() {
    long[] all = shifts.toArray();
    Shifts.apply(all, stored);
    return all;
  }

  private int indexOf(int v, int column) {
    if (v >= own) {
      return startOf(v) + column - own;
    }
    boolean full = arcs.count(v) == grid.size() - v - 1;
    return arcs.start()[v + 1] - (full ? grid.size() - column : arcs.fromEnd(v, column));
  }
}
