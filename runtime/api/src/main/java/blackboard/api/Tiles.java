package blackboard.api;

import java.util.Arrays;

/**
 * The product of {@link Vectors#minPlusMatrices} in vector registers, one square tile at a time.
 *
 * <p>A tile passes over the terms that cannot lower any of its elements. Each row and each column
 * has a <em>floor</em>, which is the least that any term has there. A term's <em>excess</em> is how
 * far it stays above the floors throughout a tile, and the tile's <em>slack</em> is the most that
 * an element lies above its two floors. Only a term whose excess is less than the slack can matter.
 * Where neighbouring rows and columns are alike, as in distances, few do
 * (journal/wide-cells-in-tiles.md).
 */
final class Tiles {
  static final int SIDE = 32;

  /** The pieces of so many terms, copied side by side, stay in the first cache. */
  private static final int PANEL_TERMS = 64;

  /** So many tiles' columns of the right factor stay in the core's own cache for all the rows. */
  private static final int BLOCK_TILES = 8;

  /** A factor, divided into strips as wide as a tile. The last may overlap the one before. */
  private final class Factor {
    final int[] starts;
    final int length;
    final int[] floors;

    /** By strip and term. */
    final int[][] excesses;

    final int[] panel = new int[Math.min(terms, PANEL_TERMS) * SIDE];

    Factor(int[] starts, int length) {
      this.starts = starts;
      this.length = length;
      floors = new int[length];
      Arrays.fill(floors, Integer.MAX_VALUE);
      for (int k = 0; k < terms; k++) {
        TileRegisters.lowerFloors(floors, rows, starts[k]);
      }
      excesses = new int[Math.ceilDiv(length, SIDE)][chosen.length];
      for (int[] strip : excesses) {
        Arrays.fill(strip, terms, strip.length, Integer.MAX_VALUE);
      }
      for (int k = terms - 1; k >= 0; k--) {
        TileRegisters.findExcesses(floors, rows, starts[k], excesses, k);
      }
    }

    int first(int strip) {
      return Math.min(strip * SIDE, length - SIDE);
    }

    boolean hasNegatives() {
      int bits = 0;
      for (int floor : floors) {
        bits |= floor;
      }
      return bits < 0;
    }
  }

  private final int[] into;
  private final int[] ats;
  private final int[] rows;
  private final int terms;
  private final Factor left;
  private final Factor right;
  private final boolean hasBounds;

  /** Those of the terms in the tile at hand, with room for whole vectors. */
  private final int[] excesses;

  private final int[] chosen;

  /** The result must have a whole tile, and overlap neither factor. */
  Tiles(
      int[] into, int[] ats, int height, int width, int[] rows, int[] lefts, int[] rights, int terms) {
    this.into = into;
    this.ats = ats;
    this.rows = rows;
    this.terms = terms;
    excesses = new int[Math.ceilDiv(terms, SIDE) * SIDE];
    chosen = new int[excesses.length];
    left = new Factor(lefts, height);
    right = new Factor(rights, width);
    hasBounds = !left.hasNegatives() && !right.hasNegatives();
  }

  void multiply() {
    for (int block = 0; block < right.excesses.length; block += BLOCK_TILES) {
      for (int i = 0; i < left.excesses.length; i++) {
        for (int j = block; j < Math.min(block + BLOCK_TILES, right.excesses.length); j++) {
          lowerTile(i, j);
        }
      }
    }
  }

  private void lowerTile(int leftStrip, int rightStrip) {
    int i = left.first(leftStrip);
    int j = right.first(rightStrip);
    int slack = slack(i, j);
    if (!hasBounds || slack < 0) {
      Arrays.setAll(chosen, k -> k);
      lowerByChosen(i, j, terms);
      return;
    }
    int from = TileRegisters.add(left.excesses[leftStrip], right.excesses[rightStrip], excesses);
    // The likeliest terms go first, since the slack that they take away rules out others.
    for (int round = 0; from < slack; round++) {
      int to = round == 0 ? from + 1 : round == 1 ? from + 1 + ((slack - from - 1) >> 2) : slack;
      int count = TileRegisters.within(excesses, from, to, chosen);
      lowerByChosen(i, j, count);
      from = to;
      if (count > 0 && from < slack) {
        slack = slack(i, j);
      }
    }
  }

  private int slack(int i, int j) {
    return TileRegisters.slack(into, ats, i, j, left.floors, right.floors);
  }

  private void lowerByChosen(int i, int j, int count) {
    for (int first = 0; first < count; first += PANEL_TERMS) {
      int depth = Math.min(PANEL_TERMS, count - first);
      TileRegisters.pack(rows, left.starts, i, chosen, first, depth, left.panel);
      TileRegisters.pack(rows, right.starts, j, chosen, first, depth, right.panel);
      for (int row = 0; row < SIDE; row += TileRegisters.ROWS) {
        for (int column = 0; column < SIDE; column += TileRegisters.COLUMNS) {
          TileRegisters.lower(into, ats, i, j, row, column, left.panel, right.panel, depth);
        }
      }
    }
  }
}
