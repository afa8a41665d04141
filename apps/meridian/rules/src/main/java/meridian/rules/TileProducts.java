package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * Tries own vertices as the middles of routes between two strips: those of a tile's rows, and those
 * of its columns. It leaves out each middle whose two legs at their least are longer than the
 * tile's longest time. A strip's vertices are neighbours on the map, so that is most of them.
 */
final class TileProducts {
  private final int[] times;

  /** The legs to a tile's rows, and those to its columns. */
  private final ArcTiles near;

  private final ArcTiles far;
  private final int[] rowAt = new int[SIDE];
  private final int[] spare = new int[AREA];
  private final int[] lefts;
  private final int[] rights;

  TileProducts(TileGrid grid, int[] times, ArcTiles near, ArcTiles far) {
    this.times = times;
    this.near = near;
    this.far = far;
    Arrays.setAll(rowAt, row -> row * SIDE);
    lefts = new int[grid.bands() * SIDE];
    rights = new int[lefts.length];
  }

  /** The longest of a tile's times that any middle could have a route for. */
  int longest(int[] tile, int rows, int columns) {
    if ((near.unreached[rows] | far.unreached[columns]) == 0) {
      return longest(tile);
    }
    if (near.unreached[rows] == -1 || far.unreached[columns] == -1) {
      return 0;
    }
    System.arraycopy(tile, 0, spare, 0, AREA);
    clear(near.unreached[rows], SIDE, 1);
    clear(far.unreached[columns], 1, SIDE);
    return longest(spare);
  }

  private void clear(int lanes, int laneStep, int step) {
    for (int rest = lanes; rest != 0; rest &= rest - 1) {
      int first = Integer.numberOfTrailingZeros(rest) * laneStep;
      for (int i = 0; i < SIDE; i++) {
        spare[first + i * step] = 0;
      }
    }
  }

  private static int longest(int[] tile) {
    int longest = 0;
    for (int time : tile) {
      // The mask changes nothing, but the compiler makes no vectors of a loop that does less.
      longest = Math.max(longest, time & NEVER);
    }
    return longest;
  }

  /** Whether a middle in the first so many bands has a changed leg to either strip. */
  boolean hasChangedLegs(int rows, int columns, int bands) {
    int any = 0;
    for (int band = 0; band != bands; band++) {
      any |= near.changed[rows][band] | far.changed[columns][band];
    }
    return any != 0;
  }

  /** Whether such a middle has a route that was or is now as short as a tile's old time. */
  boolean mayChange(int[] old, int rows, int columns, int bands) {
    int limit = Math.min(longest(old, rows, columns), NEVER - 1);
    int[] nearLeast = near.least[rows];
    int[] farLeast = far.least[columns];
    int count = 0;
    for (int band = 0; band < bands; band++) {
      int middles = near.changed[rows][band] | far.changed[columns][band];
      for (; middles != 0; middles &= middles - 1) {
        int middle = band * SIDE + Integer.numberOfTrailingZeros(middles);
        if (nearLeast[middle] <= limit - farLeast[middle]) {
          lefts[count] = near.lesserLegAt(middle, rows);
          rights[count] = far.lesserLegAt(middle, columns);
          if (lefts[count] == ArcTiles.NOWHERE || rights[count++] == ArcTiles.NOWHERE) {
            return true;
          }
        }
      }
    }
    if (count == 0) {
      return false;
    }
    Arrays.fill(spare, NEVER);
    Vectors.minPlusMatrices(spare, rowAt, SIDE, SIDE, times, lefts, rights, count);
    return matches(spare, old);
  }

  private static boolean matches(int[] routes, int[] old) {
    int signs = -1;
    for (int at = 0; at < AREA; at++) {
      signs &= Math.min(old[at], NEVER - 1) - routes[at];
    }
    return signs >= 0;
  }

  /**
   * Lowers a tile by those middles in the first so many bands whose least route is over {@code
   * tried} and at most {@code limit}. Returns whether there were any.
   */
  boolean lower(int[] tile, int rows, int columns, int bands, int tried, int limit) {
    int[] nearLeast = near.least[rows];
    int[] farLeast = far.least[columns];
    int most = Math.min(limit, NEVER - 1);
    int count = 0;
    for (int middle = 0; middle < bands * SIDE; middle++) {
      long least = (long) nearLeast[middle] + farLeast[middle];
      if (least <= most && least > tried) {
        lefts[count] = near.legAt(middle, rows);
        rights[count++] = far.legAt(middle, columns);
      }
    }
    Vectors.minPlusMatrices(tile, rowAt, SIDE, SIDE, times, lefts, rights, count);
    return count > 0;
  }

  /** Lowers each row of a tile of arcs by the earlier vertices of its own band. */
  void lowerWithinBand(int[] tile, int band) {
    int first = near.legAt(band * SIDE, band);
    for (int row = 1; row < SIDE; row++) {
      for (int middle = 0; middle != row; middle++) {
        lefts[middle] = times[first + middle * SIDE + row];
      }
      Vectors.minPlus(tile, row * SIDE, SIDE, tile, rowAt, lefts, row);
    }
  }
}
