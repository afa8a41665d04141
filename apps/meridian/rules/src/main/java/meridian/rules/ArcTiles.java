package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * A wide cell's arcs in one direction, with what bounds the routes over them. A <em>leg</em> is the
 * 32 times between one own vertex and a strip, which is a row of a tile. A strip's legs lie side by
 * side.
 */
final class ArcTiles {
  /** Where a changed leg has its lesser times if there was no room for them. */
  static final int NOWHERE = -1;

  /** One leg in so many may change before tests cost more than they save. */
  private static final int CHANGING_SHARE = 4;

  private final int[] times;
  private final int[] zeros = new int[SIDE];
  private final int[] rowAt = new int[SIDE];
  private final int[] leastByLane = new int[SIDE];

  /** Where each strip's first leg lies. */
  final int[] stripAt;

  /** Each leg's least time, old or new, by strip and own vertex. */
  final int[][] least;

  /** For each strip, a bit for each own vertex whose leg has changed, in one word for each band. */
  final int[][] changed;

  /** For each strip, a bit for each lane that no leg so far has or had a route to. */
  final int[] unreached;

  /** Where each changed leg has the lesser of its old and new times. */
  private final int[][] lesserAt;

  private int spareAt;
  private final int end;

  static int intsFor(TileGrid grid) {
    int tiles = grid.bands() * grid.strips() - grid.bands() * (grid.bands() - 1) / 2;
    return (tiles + tiles / CHANGING_SHARE) * AREA;
  }

  /** Takes its part of an array that is full of {@code NEVER}. */
  ArcTiles(TileGrid grid, int[] times, int start) {
    this.times = times;
    int strips = grid.strips();
    stripAt = new int[strips];
    least = new int[strips][];
    lesserAt = new int[strips][];
    changed = new int[strips][grid.bands()];
    unreached = new int[strips];
    Arrays.fill(unreached, -1);
    spareAt = start;
    for (int strip = 0; strip < strips; strip++) {
      int legs = Math.min(strip + 1, grid.bands()) * SIDE;
      stripAt[strip] = spareAt;
      least[strip] = new int[legs];
      Arrays.fill(least[strip], NEVER);
      lesserAt[strip] = new int[legs];
      spareAt += legs * SIDE;
    }
    end = start + intsFor(grid);
  }

  int legAt(int vertex, int strip) {
    return stripAt[strip] + vertex * SIDE;
  }

  /** Where a leg has the lesser of each old and new time, or {@link #NOWHERE}. */
  int lesserLegAt(int vertex, int strip) {
    return (changed[strip][vertex / SIDE] & 1 << vertex) == 0
        ? legAt(vertex, strip)
        : lesserAt[strip][vertex];
  }

  /** Must follow each time that a tile is written. */
  void bound(int band, int strip) {
    if (unreached[strip] != 0 && !reachLanes(legAt(band * SIDE, strip), strip)) {
      return;
    }
    for (int vertex = band * SIDE; vertex < (band + 1) * SIDE; vertex++) {
      int time = Vectors.leastSum(times, legAt(vertex, strip), zeros, 0, SIDE);
      least[strip][vertex] = Math.min(least[strip][vertex], time);
    }
  }

  /** Notes the lanes to which a tile has a route, and returns whether there is any. */
  private boolean reachLanes(int tileAt, int strip) {
    for (int lane = 0; lane < SIDE; lane++) {
      rowAt[lane] = tileAt + lane * SIDE;
      leastByLane[lane] = NEVER;
    }
    Vectors.minPlus(leastByLane, 0, SIDE, times, rowAt, zeros, SIDE);
    int reached = 0;
    for (int lane = 0; lane < SIDE; lane++) {
      reached |= (leastByLane[lane] - NEVER) >>> 31 << lane;
    }
    unreached[strip] &= ~reached;
    return reached != 0;
  }

  /** Takes a tile's new times, given a bit for each row that differs. */
  void replace(int band, int strip, int[] tile, int rows) {
    changed[strip][band] = rows;
    int tileAt = legAt(band * SIDE, strip);
    for (int rest = rows; rest != 0; rest &= rest - 1) {
      int row = Integer.numberOfTrailingZeros(rest);
      lesserAt[strip][band * SIDE + row] = spareAt == end ? NOWHERE : spareAt;
      if (spareAt < end) {
        rowAt[0] = row * SIDE;
        System.arraycopy(times, tileAt + row * SIDE, times, spareAt, SIDE);
        Vectors.minPlus(times, spareAt, SIDE, tile, rowAt, zeros, 1);
        spareAt += SIDE;
      }
    }
    System.arraycopy(tile, 0, times, tileAt, AREA);
    bound(band, strip);
  }
}
