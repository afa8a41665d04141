package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.ReadOnlyInts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Repairs a wide cell by recomputing only the tiles of its {@link TileGrid} that the changes can
 * reach (journal/wide-cells-in-tiles.md).
 *
 * <p>A tile is recomputed if an edge or a child's entry in it has changed, or if a changed arc
 * makes a triangle under it that was or is now as short. The bands of own vertices are settled in
 * order, an {@link ArcBlock} at a time, and the clique last. Each step is in parts, which idle
 * cores may share (journal/a-task-in-parts.md).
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

  private static final int CLIQUE_STRIPS_IN_A_PART = 3;

  private final Shape shape;
  private final Stored stored;
  private final Room room;
  private final TileGrid grid;
  private final TileRepair.Inputs inputs;
  private final int[] stale;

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
    this.stored = stored;
    this.room = room;
    grid = new TileGrid(shape.own(), shape.vertices().length);
    stale = new int[grid.strips() * grid.strips()];
    inputs =
        new TileRepair.Inputs(
            StoredLayout.of(shape, grid),
            DirectTimes.Sources.of(shape, grid, stored.edges(), stored.children()),
            ReadOnlyInts.of(stale));
  }

  /** Notes that an edge or a child's entry between two local vertices has changed. */
  void doubt(int from, int to) {
    stale[grid.strip(from) * grid.strips() + grid.strip(to)] = 1;
  }

  /** The same for all the entries of a child's {@link Shifts}, with one step for each tile. */
  void doubt(int child, long[] shifts) {
    Shape.Children children = shape.children();
    int[] vertices = children.vertices();
    int first = children.start()[child];
    int width = children.real()[child];
    int[] spanEnds = grid.spanEnds(vertices, first, width);
    int row = 0;
    for (long shift : shifts) {
      for (int entry = Shifts.first(shift), end = Shifts.end(shift); entry < end; ) {
        while (entry >= (row + 1) * width) {
          row++;
        }
        int column = entry - row * width;
        doubt(vertices[first + row], vertices[first + column]);
        entry += spanEnds[column] - column;
      }
    }
  }

  /** Stores the new times and returns the clique's changes, unless it gives up. */
  Optional<Edit.Retimed> run() {
    List<ArcBlock> blocks = settleArcs();
    List<CliqueRows> rows = settleClique(blocks);
    if (!blocks.stream().allMatch(block -> block.repair.isExact())
        || !rows.stream().allMatch(some -> some.repair.isExact())) {
      return Optional.empty();
    }
    storeArcs(blocks, true, stored.up());
    storeArcs(blocks, false, stored.down());
    long[] entries = Shifts.concat(rows.stream().map(some -> some.shifts).toList());
    Shifts.apply(entries, stored.clique());
    return Optional.of(
        Edit.Retimed.ofShifts(shape.cell(), Shifts.folded(entries, shape.real() - shape.own())));
  }

  private List<ArcBlock> settleArcs() {
    ReadOnlyInts up = ReadOnlyInts.of(stored.up());
    ReadOnlyInts down = ReadOnlyInts.of(stored.down());
    List<ArcBlock> blocks = new ArrayList<>();
    for (int first = 0; first < grid.strips(); first += ArcBlock.STRIPS) {
      blocks.add(new ArcBlock(first, new TileRepair(inputs), up, down));
    }
    room.inParts(blocks.stream().map(ArcBlock::start).toList());
    for (int done = 0; done * ArcBlock.STRIPS < grid.bands(); done++) {
      ArcBlock.View settled = blocks.get(done).view();
      room.inParts(blocks.stream().skip(done + 1).map(block -> block.after(settled)).toList());
    }
    return blocks;
  }

  private List<CliqueRows> settleClique(List<ArcBlock> blocks) {
    List<Legs.View> up = legs(blocks, ArcBlock.View::up);
    List<Legs.View> down = legs(blocks, ArcBlock.View::down);
    ReadOnlyInts clique = ReadOnlyInts.of(stored.clique());
    List<CliqueRows> rows = new ArrayList<>();
    for (int first = grid.bands();
        first < grid.strips() && shape.cliqueSize() > 0;
        first += CLIQUE_STRIPS_IN_A_PART) {
      int end = Math.min(first + CLIQUE_STRIPS_IN_A_PART, grid.strips());
      TileRepair repair =
          rows.size() < blocks.size() ? blocks.get(rows.size()).repair : new TileRepair(inputs);
      rows.add(new CliqueRows(repair, inputs.layout(), clique, up, down, first, end));
    }
    room.inParts(rows);
    return rows;
  }

  private static List<Legs.View> legs(
      List<ArcBlock> blocks, Function<ArcBlock.View, List<Legs.View>> side) {
    return List.of(
        blocks.stream().flatMap(it -> side.apply(it.view()).stream()).toArray(Legs.View[]::new));
  }

  private void storeArcs(List<ArcBlock> blocks, boolean isUp, InPlace.Ints times) {
    var all = new Shifts();
    List<Shifts> found = blocks.stream().map(block -> block.shifts(isUp)).toList();
    all.addByRow(found, 0, shape.own(), inputs.layout()::rowEnd);
    Shifts.apply(all.toArray(), times);
  }
}
