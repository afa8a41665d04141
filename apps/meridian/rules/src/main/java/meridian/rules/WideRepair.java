package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.InPlace;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Repairs a wide cell by recomputing only the tiles of its {@link TileGrid} that the changes can
 * reach (journal/wide-cells-in-tiles.md).
 *
 * <p>A tile is recomputed if an edge or a child's entry in it has changed, or if a changed arc
 * makes a triangle under it that was or is now as short. The bands of own vertices are settled in
 * order, and the clique last.
 *
 * <p>It is exact while all times stay below 2^30. Otherwise it gives up, having changed nothing.
 */
final class WideRepair {
  /**
   * A cell with fewer vertices fits a core's cache, where a {@link Square} is as fast or faster.
   */
  private static final int LEAST_VERTICES = 600;

  /** So is one with few arcs, if its children change one entry for so many of its times. */
  private static final int MUCH_CHANGED_SHARE = 10;

  private static final int FEW_ARCS = 300_000;

  /** A cell's arrays, where they are stored. */
  record Stored(
      InPlace.Ints edges,
      InPlace.Ints up,
      InPlace.Ints down,
      InPlace.Ints clique,
      List<InPlace.Ints> children) {}

  /** One direction of the arcs. In both, a tile has a row for each own vertex of a band. */
  private record Side(boolean isUp, StoredTiles stored, ArcTiles tiles, TileProducts products) {}

  private final Shape shape;
  private final TileGrid grid;
  private final StoredTiles clique;

  /** It holds both sides' arcs, and then one strip of the clique's rows. */
  private final int[] times;

  private final Side up;
  private final Side down;
  private final DirectTimes direct;

  /** Whether a direct time has changed, from each strip to each strip. */
  private final boolean[][] stale;

  private final int[] old = new int[AREA];
  private final int[] fresh = new int[AREA];
  private final int[] turned = new int[AREA];

  /** The limit follows the boundary's, so that tests of small graphs reach it. */
  static boolean suits(Shape shape, long changedEntries) {
    long widest = shape.site().widestBoundary();
    boolean changesMuch =
        MUCH_CHANGED_SHARE * changedEntries > 2L * shape.arcCount() + shape.cliqueSize();
    return shape.vertices().length
            >= Math.min(LEAST_VERTICES, shape.site().widestBoundary() * 3 / 4)
        && Square.fits(shape)
        && (!changesMuch || shape.arcCount() >= Math.min(FEW_ARCS, widest * widest / 2))
        && Math.max(shape.arcCount(), shape.cliqueSize()) <= Shifts.MOST_TIMES;
  }

  WideRepair(Shape shape, Stored stored, Room room) {
    this.shape = shape;
    grid = new TileGrid(shape.own(), shape.vertices().length);
    int sideInts = ArcTiles.intsFor(grid);
    times = room.filled(2 * sideInts + grid.strips() * AREA, NEVER);
    var ups = new ArcTiles(grid, times, 0);
    var downs = new ArcTiles(grid, times, sideInts);
    up =
        new Side(
            true,
            new StoredTiles(shape, grid, stored.up(), times),
            ups,
            new TileProducts(grid, times, downs, ups));
    down =
        new Side(
            false,
            new StoredTiles(shape, grid, stored.down(), times),
            downs,
            new TileProducts(grid, times, ups, downs));
    direct = new DirectTimes(shape, grid, stored.edges(), stored.children());
    clique = new StoredTiles(shape, grid, stored.clique(), times);
    stale = new boolean[grid.strips()][grid.strips()];
  }

  /** Notes that an edge or a child's entry between two local vertices has changed. */
  void doubt(int from, int to) {
    stale[grid.strip(from)][grid.strip(to)] = true;
  }

  /** Stores the new times and returns the clique's changes, unless it gives up. */
  Optional<Edit.Retimed> run() {
    for (int band = 0; band < grid.bands() && isExact(); band++) {
      read(up, band);
      read(down, band);
      settleWithin(band);
      settleBeyond(up, band);
      settleBeyond(down, band);
    }
    settleClique();
    if (!isExact()) {
      return Optional.empty();
    }
    var _ = up.stored.store();
    var _ = down.stored.store();
    return Optional.of(Edit.Retimed.ofShifts(shape.cell(), clique.store()));
  }

  private boolean isExact() {
    return (direct.bitsSeen | up.stored.bitsSeen | down.stored.bitsSeen | clique.bitsSeen) >>> 30
        == 0;
  }

  private void read(Side side, int band) {
    side.stored.read(band, side.tiles.stripAt, band * AREA);
    for (int strip = band; strip < grid.strips(); strip++) {
      side.tiles.bound(band, strip);
    }
  }

  /** The arcs within a band depend on each other both ways, so one tile holds both directions. */
  private void settleWithin(int band) {
    if (!stale[band][band] && !up.products.hasChangedLegs(band, band, band)) {
      return;
    }
    direct.read(band, band, turned);
    clearDiagonal(turned);
    var _ =
        up.products.lower(turned, band, band, band, -1, up.products.longest(turned, band, band));
    eliminate(turned);
    TileGrid.transpose(turned, fresh);
    adoptAboveDiagonal(up, band, turned);
    adoptAboveDiagonal(down, band, fresh);
  }

  private static void eliminate(int[] tile) {
    for (int middle = 0; middle < SIDE; middle++) {
      for (int from = middle + 1; from < SIDE; from++) {
        long first = tile[from * SIDE + middle];
        for (int to = middle + 1; to < SIDE; to++) {
          tile[from * SIDE + to] =
              (int) Math.min(tile[from * SIDE + to], first + tile[middle * SIDE + to]);
        }
      }
    }
  }

  private void adoptAboveDiagonal(Side side, int band, int[] tile) {
    for (int row = 0; row < SIDE; row++) {
      Arrays.fill(tile, row * SIDE, row * SIDE + row + 1, NEVER);
    }
    System.arraycopy(times, side.tiles.legAt(band * SIDE, band), old, 0, AREA);
    adopt(side, band, band, tile);
  }

  private void adopt(Side side, int band, int strip, int[] tile) {
    int rows = side.stored.compare(strip, old, tile);
    if (rows != 0) {
      side.tiles.replace(band, strip, tile, rows);
    }
  }

  private void settleBeyond(Side side, int band) {
    for (int strip = band + 1; strip < grid.strips(); strip++) {
      if (recomputes(side, band, strip, side.tiles.legAt(band * SIDE, strip))) {
        adopt(side, band, strip, fresh);
      }
    }
    side.stored.list(band);
  }

  private void settleClique() {
    int[] tileAt = new int[grid.strips()];
    Arrays.setAll(tileAt, strip -> 2 * ArcTiles.intsFor(grid) + strip * AREA);
    int columnsEnd = grid.strip(shape.real() - 1) + 1;
    for (int rows = grid.bands(); rows < grid.strips() && isExact(); rows++) {
      clique.read(rows, tileAt, 0);
      for (int columns = grid.bands(); columns < columnsEnd; columns++) {
        if (recomputes(up, rows, columns, tileAt[columns])) {
          var _ = clique.compare(columns, old, fresh);
        }
      }
      clique.list(rows);
    }
  }

  /** Returns false if a tile cannot change. Otherwise it fills {@link #old} and {@link #fresh}. */
  private boolean recomputes(Side side, int rows, int columns, int at) {
    boolean isStale = side.isUp ? stale[rows][columns] : stale[columns][rows];
    int bands = Math.min(rows + 1, grid.bands());
    if (!isStale && !side.products.hasChangedLegs(rows, columns, bands)) {
      return false;
    }
    System.arraycopy(times, at, old, 0, AREA);
    if (rows == columns) {
      clearDiagonal(old);
    }
    if (!isStale && !side.products.mayChange(old, rows, columns, bands)) {
      return false;
    }
    if (side.isUp) {
      direct.read(rows, columns, fresh);
    } else {
      direct.read(columns, rows, turned);
      TileGrid.transpose(turned, fresh);
    }
    if (rows == columns) {
      clearDiagonal(fresh);
    }
    lower(side.products, rows, columns);
    return true;
  }

  /** The old times say which middles are likely to do. If the new are longer, more are tried. */
  private void lower(TileProducts products, int rows, int columns) {
    int bands = Math.min(rows, grid.bands());
    int tried = -1;
    for (int limit = products.longest(old, rows, columns);
        limit > tried;
        limit = products.longest(fresh, rows, columns)) {
      boolean any = products.lower(fresh, rows, columns, bands, tried, limit);
      if (rows < grid.bands() && (any || tried < 0)) {
        products.lowerWithinBand(fresh, rows);
      }
      tried = limit;
    }
  }

  /** No time from a vertex to itself is stored, so no route may seem to change one. */
  private static void clearDiagonal(int[] tile) {
    for (int lane = 0; lane < SIDE; lane++) {
      tile[lane * SIDE + lane] = 0;
    }
  }
}
