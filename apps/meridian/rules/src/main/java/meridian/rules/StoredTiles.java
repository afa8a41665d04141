package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.ReadOnlyInts;
import blackboard.api.Vectors;
import java.util.Arrays;

/** Translates between a wide cell's stored arrays and a few tiles that lie side by side. */
final class StoredTiles {
  static final int MOST_TILES = 8;

  private final StoredLayout layout;
  private final TileGrid grid;
  private final int[] spare = new int[AREA];

  private final int[] lines = new int[MOST_TILES * AREA];
  private final int[] nextIndex = new int[SIDE];
  private final int[] offsets = new int[SIDE];

  /** Each time that was read or made, plus one, is joined into this. */
  int bitsSeen;

  /** How the tiles of one strip of rows have changed, until that is listed. */
  static final class Changes {
    private final int[] strips;
    private final int[][] amounts;

    /** A bit for each amount that differs from the one before. */
    private final long[][] steps;

    private int count;

    Changes(int mostTiles) {
      strips = new int[mostTiles];
      amounts = new int[mostTiles][];
      steps = new long[mostTiles][];
    }
  }

  StoredTiles(StoredLayout layout) {
    this.layout = layout;
    grid = layout.grid();
  }

  /**
   * Reads a strip's rows from one strip of columns up to another. Strip s goes to {@code tiles[s %
   * tiles.length]}, from {@code at}.
   */
  void read(ReadOnlyInts stored, int rows, int firstStrip, int endStrip, int[][] tiles, int at) {
    int firstRow = grid.first(rows);
    int height = grid.end(rows) - firstRow;
    int width = (endStrip - firstStrip) * SIDE;
    // These copies come first, with little between them, so that their waits for memory overlap.
    for (int row = 0; row < height; row++) {
      int first = layout.index(firstRow + row, firstStrip);
      nextIndex[row] = first;
      offsets[row] = row * width - first;
      stored.copyInto(first, lines, row * width, layout.index(firstRow + row, endStrip) - first);
    }
    for (int strip = firstStrip; strip < endStrip; strip++) {
      int[] tile = tiles[strip % tiles.length];
      Arrays.fill(tile, at + height * SIDE, at + AREA, -1);
      for (int row = 0; row < height; row++) {
        int first = nextIndex[row];
        int end = layout.index(firstRow + row, strip + 1);
        nextIndex[row] = end;
        if (end - first == SIDE) {
          System.arraycopy(lines, offsets[row] + first, tile, at + row * SIDE, SIDE);
        } else {
          place(firstRow + row, first, end, offsets[row], tile, at + row * SIDE);
        }
      }
      bitsSeen |= widen(tile, at);
    }
  }

  /** Moves a row's times for one strip, which lie at their stored index plus an offset. */
  private void place(int v, int first, int end, int offset, int[] tile, int rowAt) {
    Arrays.fill(tile, rowAt, rowAt + SIDE, -1);
    if (first < end && layout.isGapless(v, first, end)) {
      System.arraycopy(
          lines, offset + first, tile, rowAt + layout.lane(v, first, end), end - first);
      return;
    }
    for (int index = first; index < end; index++) {
      tile[rowAt + grid.lane(layout.column(v, index))] = lines[offset + index];
    }
  }

  /** Puts {@code NEVER} for -1. */
  private static int widen(int[] times, int first) {
    int seen = 0;
    for (int at = first; at < first + AREA; at++) {
      seen |= times[at] + 1;
      times[at] &= NEVER;
    }
    return seen;
  }

  /** Notes how the next tile has changed, and returns a bit for each row of it that has. */
  int compare(int columns, int[] old, int[] fresh, Changes changes) {
    long[] bits = Vectors.differences(old, fresh, AREA);
    int rows = 0;
    for (int row = 0; row < SIDE; row++) {
      rows |= (lanesIn(bits, row) == 0 ? 0 : 1) << row;
    }
    if (rows != 0) {
      int next = changes.count++;
      if (changes.amounts[next] == null) {
        changes.amounts[next] = new int[AREA];
      }
      int[] amounts = changes.amounts[next];
      bitsSeen |= subtract(old, fresh, amounts);
      System.arraycopy(amounts, 0, spare, 1, AREA - 1);
      changes.strips[next] = columns;
      changes.steps[next] = Vectors.differences(amounts, spare, AREA);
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

  /** Moves the changes that were noted for a strip's rows to a list, in their stored order. */
  void list(int rows, Changes changes, Shifts into) {
    for (int v = grid.first(rows), row = 0; changes.count > 0 && v < grid.end(rows); v++, row++) {
      for (int i = 0; i < changes.count; i++) {
        int steps = lanesIn(changes.steps[i], row) & ~1;
        if (steps != 0 || changes.amounts[i][row * SIDE] != 0) {
          list(v, changes.strips[i], changes.amounts[i], row * SIDE, steps, into);
        }
      }
    }
    changes.count = 0;
  }

  private void list(int v, int strip, int[] amounts, int rowAt, int steps, Shifts into) {
    int first = layout.index(v, strip);
    int end = layout.index(v, strip + 1);
    if (first == end || !layout.isGapless(v, first, end)) {
      for (int index = first; index < end; index++) {
        into.add(index, 1, amounts[rowAt + grid.lane(layout.column(v, index))]);
      }
      return;
    }
    int lane = layout.lane(v, first, end);
    int offset = first - lane;
    for (int rest = steps & -2 << lane; offset + lane < end; rest &= rest - 1) {
      int next = Math.min(Integer.numberOfTrailingZeros(rest), end - offset);
      into.add(offset + lane, next - lane, amounts[rowAt + lane]);
      lane = next;
    }
  }
}
