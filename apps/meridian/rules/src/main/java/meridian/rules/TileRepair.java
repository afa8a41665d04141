package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.ReadOnlyInts;
import blackboard.api.Vectors;

/** Decides whether a tile can change, and recomputes it. Each part of a task has its own. */
final class TileRepair {
  /**
   * What all parts share.
   *
   * @param stale not 0 where a direct time has changed, from each strip to each strip
   */
  record Inputs(StoredLayout layout, DirectTimes.Sources sources, ReadOnlyInts stale) {}

  final TileGrid grid;
  final StoredTiles stored;
  final TileProducts products;
  final int[] old = new int[AREA];
  final int[] fresh = new int[AREA];
  final int[] turned = new int[AREA];
  private final DirectTimes direct;
  private final ReadOnlyInts stale;

  TileRepair(Inputs inputs) {
    grid = inputs.layout().grid();
    stored = new StoredTiles(inputs.layout());
    products = new TileProducts(grid);
    direct = new DirectTimes(inputs.sources());
    stale = inputs.stale();
  }

  /** Whether all times that it has met are below 2^30. */
  boolean isExact() {
    return (direct.bitsSeen | stored.bitsSeen) >>> 30 == 0;
  }

  private boolean isStale(boolean isUp, int rows, int columns) {
    return stale.get(isUp ? rows * grid.strips() + columns : columns * grid.strips() + rows) != 0;
  }

  private int bandsUpTo(int rows) {
    return Math.min(rows + 1, grid.bands());
  }

  /** Whether any of a tile's inputs has changed. A tile of arcs down is held turned. */
  boolean isInDoubt(boolean isUp, int rows, int columns, Legs.View near, Legs.View far) {
    return isStale(isUp, rows, columns) || TileProducts.hasChangedLegs(near, far, bandsUpTo(rows));
  }

  /**
   * For a tile in doubt, whose times are in {@link #old}. Returns false if it cannot change, and
   * otherwise fills {@link #fresh}.
   */
  boolean recomputes(boolean isUp, int rows, int columns, Legs.View near, Legs.View far) {
    if (rows == columns) {
      clearDiagonal(old);
    }
    int longest = products.longest(old, near, far);
    products.choose(near, far, bandsUpTo(rows), longest);
    if (!isStale(isUp, rows, columns) && !products.mayChange(old, near, far)) {
      return false;
    }
    if (isUp) {
      direct.read(rows, columns, fresh);
    } else {
      direct.read(columns, rows, turned);
      TileGrid.transpose(turned, fresh, 0);
    }
    if (rows == columns) {
      clearDiagonal(fresh);
    }
    // The old times say which middles are likely to do. If the new are longer, more are tried.
    int tried = -1;
    for (int limit = longest; limit > tried; limit = products.longest(fresh, near, far)) {
      if (tried >= 0) {
        products.choose(near, far, bandsUpTo(rows), limit);
      }
      boolean any = products.lower(fresh, near, far, Math.min(rows, grid.bands()), tried);
      if (rows < grid.bands() && (any || tried < 0)) {
        products.lowerWithinBand(fresh, near, rows);
      }
      tried = limit;
    }
    return true;
  }

  /**
   * The arcs within a band depend on each other both ways, so one tile holds both directions. Those
   * up end above the diagonal of {@link #turned}, and those down above that of {@link #fresh}.
   */
  void recomputeWithin(int band, Legs.View down, Legs.View up) {
    direct.read(band, band, turned);
    clearDiagonal(turned);
    products.choose(down, up, band, products.longest(turned, down, up));
    var _ = products.lower(turned, down, up, band, -1);
    Vectors.minPlusEliminate(turned, SIDE, SIDE);
    TileGrid.transpose(turned, fresh, 0);
  }

  /** No time from a vertex to itself is stored, so no route may seem to change one. */
  private static void clearDiagonal(int[] tile) {
    for (int lane = 0; lane < SIDE; lane++) {
      tile[lane * SIDE + lane] = 0;
    }
  }
}
