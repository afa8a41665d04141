package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.ReadOnlyInts;
import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * Tries own vertices as the middles of routes between two strips: the <em>near</em> one of a tile's
 * rows, and the <em>far</em> one of its columns. It leaves out each middle whose two legs at their
 * least are longer than the tile's longest time. A strip's vertices are neighbours on the map, so
 * that is most of them. Of the rest it leaves out those that never beat the most promising one.
 */
final class TileProducts {
  private static final int LEAST_TO_SIFT = 8;

  final int[] zeros = new int[SIDE];
  private final int[] rowAt = new int[SIDE];
  private final int[] spare = new int[AREA];
  private final ReadOnlyInts spareView = ReadOnlyInts.of(spare);
  private final int[] lefts;
  private final int[] rights;
  private final int[] nearLeast;

  /** How long each middle's near leg may be. */
  private final int[] leeway;

  private final int[] chosen;
  private final int[] margins;
  private int chosenCount;
  private int tilesUntilSifting;

  TileProducts(TileGrid grid) {
    Arrays.setAll(rowAt, row -> row * SIDE);
    lefts = new int[Math.max(1, grid.bands()) * SIDE];
    rights = new int[lefts.length];
    nearLeast = new int[lefts.length];
    leeway = new int[lefts.length];
    margins = new int[lefts.length];
    chosen = new int[lefts.length];
  }

  /** A bit for each lane to which a tile has a route. */
  int reachedLanes(int[] times, int tileAt) {
    for (int lane = 0; lane < SIDE; lane++) {
      lefts[lane] = tileAt + lane * SIDE;
      spare[lane] = NEVER;
    }
    Vectors.minPlus(spare, 0, SIDE, times, lefts, zeros, SIDE);
    int reached = 0;
    for (int lane = 0; lane < SIDE; lane++) {
      reached |= (spare[lane] - NEVER) >>> 31 << lane;
    }
    return reached;
  }

  /** The longest of a tile's times that any middle could have a route for. */
  int longest(int[] tile, Legs.View near, Legs.View far) {
    if ((near.unreached() | far.unreached()) == 0) {
      return longest(tile);
    }
    if (near.unreached() == -1 || far.unreached() == -1) {
      return 0;
    }
    System.arraycopy(tile, 0, spare, 0, AREA);
    clear(near.unreached(), SIDE, 1);
    clear(far.unreached(), 1, SIDE);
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
  static boolean hasChangedLegs(Legs.View near, Legs.View far, int bands) {
    int any = 0;
    for (int band = 0; band != bands; band++) {
      any |= near.changed(band) | far.changed(band);
    }
    return any != 0;
  }

  /** Chooses the middles in the first so many bands whose least route is at most {@code limit}. */
  void choose(Legs.View near, Legs.View far, int bands, int limit) {
    int count = bands * SIDE;
    int most = Math.min(limit, NEVER - 1);
    near.least().copyInto(0, nearLeast, 0, count);
    far.least().copyInto(0, leeway, 0, count);
    for (int middle = 0; middle < count; middle++) {
      leeway[middle] = most - leeway[middle];
    }
    chosenCount = Vectors.atMost(nearLeast, 0, leeway, 0, count, chosen);
  }

  /** Whether a chosen middle has a route that was or is now as short as a tile's old time. */
  boolean mayChange(int[] old, Legs.View near, Legs.View far) {
    int count = 0;
    for (int i = 0; i < chosenCount; i++) {
      int band = chosen[i] / SIDE;
      int lane = chosen[i] % SIDE;
      if (((near.changed(band) | far.changed(band)) & 1 << lane) != 0) {
        lefts[count] = near.lesserAt(band, lane);
        rights[count] = far.lesserAt(band, lane);
        if (lefts[count] == Legs.NOWHERE || rights[count++] == Legs.NOWHERE) {
          return true;
        }
      }
    }
    if (count == 0) {
      return false;
    }
    Arrays.fill(spare, NEVER);
    multiply(spare, near.times(), far.times(), count);
    return matches(spare, old);
  }

  private void multiply(int[] tile, ReadOnlyInts near, ReadOnlyInts far, int count) {
    Vectors.minPlusProduct(tile, rowAt, SIDE, SIDE, near, lefts, far, rights, count);
  }

  private static boolean matches(int[] routes, int[] old) {
    int signs = -1;
    for (int at = 0; at < AREA; at++) {
      signs &= Math.min(old[at], NEVER - 1) - routes[at];
    }
    return signs >= 0;
  }

  /**
   * Lowers a tile by the chosen middles in the first so many bands, but for those whose least route
   * is at most {@code tried}. Returns whether there were any.
   */
  boolean lower(int[] tile, Legs.View near, Legs.View far, int bands, int tried) {
    int count = 0;
    long best = Long.MIN_VALUE;
    for (int i = 0; i < chosenCount && chosen[i] < bands * SIDE; i++) {
      int middle = chosen[i];
      if (tried < 0 || nearLeast[middle] > tried - far.least().get(middle)) {
        lefts[count++] = middle * SIDE;
        best = Math.max(best, (long) (leeway[middle] - nearLeast[middle]) << Integer.SIZE | middle);
      }
    }
    if (count >= LEAST_TO_SIFT && --tilesUntilSifting <= 0) {
      int kept = sift(near, far, count, (int) best * SIDE);
      // Where sifting has not paid, it will hardly pay in the next tiles.
      tilesUntilSifting = 3 * kept > 2 * count ? 4 : 1;
      count = kept;
    }
    System.arraycopy(lefts, 0, rights, 0, count);
    multiply(tile, near.times(), far.times(), count);
    return count > 0;
  }

  /** Drops the middles in {@link #lefts} that give no time shorter than one of them does. */
  private int sift(Legs.View near, Legs.View far, int count, int bestAt) {
    Vectors.minPlusMargins(rights, near.times(), lefts, bestAt, SIDE, count);
    Vectors.minPlusMargins(margins, far.times(), lefts, bestAt, SIDE, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      lefts[kept] = lefts[i];
      kept += (int) (((long) rights[i] + margins[i]) >>> 63);
    }
    lefts[kept] = bestAt;
    return kept + 1;
  }

  /** Notes the least times from each of a band's vertices to its later ones, by way of others. */
  void close(int[] times, int band) {
    Arrays.fill(spare, NEVER);
    for (int row = 0; row < SIDE; row++) {
      for (int middle = 0; middle != row; middle++) {
        lefts[middle] = times[band * AREA + middle * SIDE + row];
      }
      spare[row * SIDE + row] = 0;
      Vectors.minPlus(spare, row * SIDE, SIDE, spare, rowAt, lefts, row);
    }
    TileGrid.transpose(spare, times, Legs.closureAt(band));
  }

  /** Lowers each row of a tile of arcs by the earlier vertices of its own band. */
  void lowerWithinBand(int[] tile, Legs.View near, int band) {
    for (int middle = 0; middle < SIDE; middle++) {
      lefts[middle] = Legs.closureAt(band) + middle * SIDE;
      rights[middle] = middle * SIDE;
    }
    System.arraycopy(tile, 0, spare, 0, AREA);
    multiply(tile, near.times(), spareView, SIDE);
  }
}
