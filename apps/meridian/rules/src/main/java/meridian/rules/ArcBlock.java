package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.Part;
import blackboard.api.ReadOnlyInts;
import java.util.Arrays;
import java.util.List;

/**
 * A wide cell's arcs to and from a few strips. They depend only on each other and on the arcs of
 * earlier bands, so once a block of bands is settled, all later blocks can take it in at once.
 */
final class ArcBlock {
  static final int STRIPS = 4;

  /** A block's legs, by strip. */
  record View(int first, List<Legs.View> up, List<Legs.View> down) {}

  /** One direction of the arcs. In both, a tile has a row for each own vertex of a band. */
  private static final class Side {
    final boolean isUp;
    final ReadOnlyInts stored;
    final Legs[] legs;
    final int[][] times = new int[STRIPS][];
    final StoredTiles.Changes changes = new StoredTiles.Changes(STRIPS);
    final Shifts shifts = new Shifts();

    Side(boolean isUp, ReadOnlyInts stored, int strips) {
      this.isUp = isUp;
      this.stored = stored;
      legs = new Legs[strips];
    }

    List<Legs.View> views() {
      return List.of(Arrays.stream(legs).map(one -> one.view).toArray(Legs.View[]::new));
    }
  }

  final TileRepair repair;
  private final int first;
  private final int end;
  private final Side up;
  private final Side down;

  ArcBlock(int first, TileRepair repair, ReadOnlyInts ups, ReadOnlyInts downs) {
    this.first = first;
    this.repair = repair;
    end = Math.min(first + STRIPS, repair.grid.strips());
    up = new Side(true, ups, end - first);
    down = new Side(false, downs, end - first);
  }

  private void makeLegs(Side side) {
    for (int i = 0; i < side.legs.length; i++) {
      side.legs[i] = new Legs(repair.grid, first + i);
      side.times[i] = side.legs[i].times;
    }
  }

  View view() {
    return new View(first, up.views(), down.views());
  }

  Shifts shifts(boolean isUp) {
    return isUp ? up.shifts : down.shifts;
  }

  /** Takes in the bands of a settled block. If that is the one before, its own follow. */
  Part after(View earlier) {
    return () -> {
      takeIn(up, earlier.first, earlier.down);
      takeIn(down, earlier.first, earlier.up);
      if (earlier.first + STRIPS == first) {
        settleOwnBands();
      }
    };
  }

  private void takeIn(Side side, int firstBand, List<Legs.View> near) {
    for (int band = firstBand; band < Math.min(firstBand + STRIPS, repair.grid.bands()); band++) {
      read(side, band);
      settleBeyond(side, band, near.get(band - firstBand));
    }
  }

  /** Makes its arrays, on a core that may go on to fill them. The first block follows no other. */
  Part start() {
    return () -> {
      makeLegs(up);
      makeLegs(down);
      if (first == 0) {
        settleOwnBands();
      }
    };
  }

  private void settleOwnBands() {
    for (int band = first; band < Math.min(end, repair.grid.bands()); band++) {
      Legs ups = up.legs[band - first];
      Legs downs = down.legs[band - first];
      read(up, band);
      read(down, band);
      if (repair.isInDoubt(true, band, band, downs.view, ups.view)) {
        repair.recomputeWithin(band, downs.view, ups.view);
        adoptAboveDiagonal(up, band, repair.turned);
        adoptAboveDiagonal(down, band, repair.fresh);
      }
      repair.products.close(ups.times, band);
      repair.products.close(downs.times, band);
      settleBeyond(up, band, downs.view);
      settleBeyond(down, band, ups.view);
    }
  }

  private void read(Side side, int band) {
    int from = Math.max(first, band);
    repair.stored.read(side.stored, band, from, end, side.times, band * AREA);
    for (int strip = from; strip < end; strip++) {
      side.legs[strip - first].bound(band, repair.products);
    }
  }

  private void adoptAboveDiagonal(Side side, int band, int[] tile) {
    for (int row = 0; row < SIDE; row++) {
      Arrays.fill(tile, row * SIDE, row * SIDE + row + 1, NEVER);
    }
    System.arraycopy(side.times[band - first], band * AREA, repair.old, 0, AREA);
    adopt(side, band, band, tile);
  }

  private void settleBeyond(Side side, int band, Legs.View near) {
    for (int strip = Math.max(first, band + 1); strip < end; strip++) {
      Legs far = side.legs[strip - first];
      if (repair.isInDoubt(side.isUp, band, strip, near, far.view)) {
        System.arraycopy(far.times, band * AREA, repair.old, 0, AREA);
        if (repair.recomputes(side.isUp, band, strip, near, far.view)) {
          adopt(side, band, strip, repair.fresh);
        }
      }
    }
    repair.stored.list(band, side.changes, side.shifts);
  }

  private void adopt(Side side, int band, int strip, int[] tile) {
    int rows = repair.stored.compare(strip, repair.old, tile, side.changes);
    if (rows != 0) {
      side.legs[strip - first].replace(band, repair.old, tile, rows);
      side.legs[strip - first].bound(band, repair.products);
    }
  }
}
