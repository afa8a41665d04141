package meridian.rules;

import static meridian.rules.TileGrid.AREA;

import blackboard.api.Part;
import blackboard.api.ReadOnlyInts;
import java.util.List;

/** Repairs some strips of rows of a wide cell's clique, once all its arcs are settled. */
final class CliqueRows implements Part {
  /** The legs of so many strips of columns stay in the cache for all the rows. */
  private static final int STRIPS_AT_ONCE = StoredTiles.MOST_TILES;

  final TileRepair repair;
  final Shifts shifts = new Shifts();
  private final StoredLayout layout;
  private final ReadOnlyInts stored;
  private final List<Legs.View> up;
  private final List<Legs.View> down;
  private final int first;
  private final int end;

  /** The legs are by strip. */
  CliqueRows(
      TileRepair repair,
      StoredLayout layout,
      ReadOnlyInts stored,
      List<Legs.View> up,
      List<Legs.View> down,
      int first,
      int end) {
    this.repair = repair;
    this.layout = layout;
    this.stored = stored;
    this.up = up;
    this.down = down;
    this.first = first;
    this.end = end;
  }

  @Override
  public void run() {
    TileGrid grid = repair.grid;
    int columns = grid.strip(layout.real() - 1) + 1 - grid.bands();
    int[][] tiles = new int[STRIPS_AT_ONCE][AREA];
    var changes = new StoredTiles.Changes(STRIPS_AT_ONCE);
    Shifts[] found = new Shifts[Math.ceilDiv(columns, STRIPS_AT_ONCE)];
    for (int i = 0; i < found.length; i++) {
      found[i] = new Shifts();
      int from = grid.bands() + i * STRIPS_AT_ONCE;
      int to = Math.min(from + STRIPS_AT_ONCE, grid.bands() + columns);
      for (int rows = first; rows < end; rows++) {
        settle(rows, from, to, tiles, changes);
        repair.stored.list(rows, changes, found[i]);
      }
    }
    shifts.addByRow(List.of(found), grid.first(first), grid.end(end - 1), layout::rowEnd);
  }

  private void settle(int rows, int from, int to, int[][] tiles, StoredTiles.Changes changes) {
    boolean isRead = false;
    for (int columns = from; columns < to; columns++) {
      if (!repair.isInDoubt(true, rows, columns, down.get(rows), up.get(columns))) {
        continue;
      }
      if (!isRead) {
        repair.stored.read(stored, rows, columns, to, tiles, 0);
        isRead = true;
      }
      System.arraycopy(tiles[columns % tiles.length], 0, repair.old, 0, AREA);
      if (repair.recomputes(true, rows, columns, down.get(rows), up.get(columns))) {
        var _ = repair.stored.compare(columns, repair.old, repair.fresh, changes);
      }
    }
  }
}
