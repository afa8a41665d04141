package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.ReadOnlyInts;
import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * A wide cell's arcs in one direction between its own vertices and one strip, with what bounds the
 * routes over them. A <em>leg</em> is the 32 times of one own vertex, which is a row of a tile.
 */
final class Legs {
  /** Where a changed leg has its lesser times if there was no room for them. */
  static final int NOWHERE = -1;

  /** One leg in so many may change before tests cost more than they save. */
  private static final int CHANGING_SHARE = 3;

  // The notes begin with the lanes that are unreached. Each band then has these.
  private static final int CHANGED = 1;
  private static final int LESSER_AT = 2;
  private static final int NOTES_PER_BAND = 1 + SIDE;

  /**
   * What the tiles of other strips need. The leg of vertex v starts at {@code v * SIDE}.
   *
   * @param least each leg's least time, old or new
   */
  record View(ReadOnlyInts times, ReadOnlyInts least, ReadOnlyInts notes) {
    /** A bit for each lane that no leg so far has or had a route to. */
    int unreached() {
      return notes.get(0);
    }

    /** A bit for each vertex of a band whose leg has changed. */
    int changed(int band) {
      return notes.get(band * NOTES_PER_BAND + CHANGED);
    }

    /** Where a leg has the lesser of each old and new time, or {@link #NOWHERE}. */
    int lesserAt(int band, int lane) {
      return (changed(band) & 1 << lane) == 0
          ? band * AREA + lane * SIDE
          : notes.get(band * NOTES_PER_BAND + LESSER_AT + lane);
    }
  }

  final int[] times;
  final View view;
  private final int[] least;
  private final int[] notes;
  private int spareAt;

  /** A band's own legs are followed by a tile for its {@link TileProducts#close closure}. */
  Legs(TileGrid grid, int strip) {
    int bands = Math.min(strip + 1, grid.bands());
    spareAt = (strip < grid.bands() ? bands + 1 : bands) * AREA;
    times = new int[spareAt + bands * AREA / CHANGING_SHARE];
    notes = new int[1 + bands * NOTES_PER_BAND];
    notes[0] = -1;
    least = new int[bands * SIDE];
    Arrays.fill(least, NEVER);
    view = new View(ReadOnlyInts.of(times), ReadOnlyInts.of(least), ReadOnlyInts.of(notes));
  }

  static int closureAt(int band) {
    return (band + 1) * AREA;
  }

  /** Must follow each time that a tile is written. */
  void bound(int band, TileProducts products) {
    if (notes[0] != 0) {
      int reached = products.reachedLanes(times, band * AREA);
      notes[0] &= ~reached;
      if (reached == 0) {
        return;
      }
    }
    for (int vertex = band * SIDE; vertex < (band + 1) * SIDE; vertex++) {
      int time = Vectors.leastSum(times, vertex * SIDE, products.zeros, 0, SIDE);
      least[vertex] = Math.min(least[vertex], time);
    }
  }

  /** Takes a tile's new times, given a bit for each row that differs. It spoils {@code old}. */
  void replace(int band, int[] old, int[] fresh, int rows) {
    notes[band * NOTES_PER_BAND + CHANGED] = rows;
    for (int at = 0; at < AREA; at++) {
      old[at] = Math.min(old[at], fresh[at]);
    }
    for (int rest = rows; rest != 0; rest &= rest - 1) {
      int lane = Integer.numberOfTrailingZeros(rest);
      boolean fits = spareAt + SIDE <= times.length;
      notes[band * NOTES_PER_BAND + LESSER_AT + lane] = fits ? spareAt : NOWHERE;
      if (fits) {
        System.arraycopy(old, lane * SIDE, times, spareAt, SIDE);
        spareAt += SIDE;
      }
    }
    System.arraycopy(fresh, 0, times, band * AREA, AREA);
  }
}
