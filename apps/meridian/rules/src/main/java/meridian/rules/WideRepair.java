package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Repairs a wide cell with {@link Dense}. Its rows outgrow the cache, and moving them costs more
 * than the arithmetic. So each stored time is read once, a row at a time, where it lies.
 */
final class WideRepair {
  /** A cell with fewer vertices has rows that are too short to gain by this. */
  private static final int LEAST_VERTICES = 600;

  /** A cell's arrays, where they are stored. */
  record Stored(
      InPlace.Ints edges,
      InPlace.Ints up,
      InPlace.Ints down,
      InPlace.Ints clique,
      List<InPlace.Ints> children) {}

  private final Shape shape;
  private final Stored stored;
  private final Room room;
  private final Dense matrices;
  private final int[] oldRow;
  private final int[] newRow;
  private final Marks marks; private int[] sent=new int[1024]; private int n;

  /** The limit follows the boundary's, so that tests of small graphs reach it. */
  static boolean suits(Shape shape) {
    return shape.vertices().length >= Math.min(LEAST_VERTICES, shape.site().widestBoundary() * 3 / 4)
        && Dense.fits(shape);
  }

  WideRepair(Shape shape, Stored stored, Room room) {
    this.shape = shape;
    this.stored = stored;
    this.room = room;
    matrices = new Dense(shape, room);
    oldRow = new int[shape.vertices().length];
    newRow = new int[oldRow.length];
    marks = new Marks(shape.cliqueSize());
  }

  /** Stores the new times and returns the clique's. If one is too long, it changes nothing. */
  Optional<Edit.Retimed> run() {
    matrices.enterEdges(room.copy(stored.edges()));
    for (int child = 0; child < stored.children().size(); child++) {
      new ChildRows(shape, child, matrices).enter(stored.children().get(child));
    }
    if (!matrices.eliminate() || !matrices.hasShortArcs()) {
      return Optional.empty();
    }
    Shape.Arcs arcs = shape.arcs();
    for (int v = 0; v < shape.own(); v++) {
      matrices.copyArcs(v, true, newRow, 0);
      storeRow(stored.up(), arcs.start()[v], arcs.count(v), false);
      matrices.copyArcs(v, false, newRow, 0);
      storeRow(stored.down(), arcs.start()[v], arcs.count(v), false);
    }
    int columns = shape.real() - shape.own();
    for (int v = shape.own(); v < newRow.length; v++) {
      matrices.copyEntries(v, newRow, 0);
      storeRow(stored.clique(), (v - shape.own()) * columns, columns, true);
    }
    return Optional.of(new Edit.Retimed(shape.cell(), marks.bits(), Times.of(Arrays.copyOf(sent,n))));
  }

  private void storeRow(InPlace.Ints array, int first, int count, boolean isNews) {
    int[] times = newRow;
    for (int j = 0; j < count; j++) {
      times[j] |= (times[j] + 1) >> 31;
    }
    array.copyTo(first, oldRow, count);
    long[] changed = Vectors.differences(oldRow, times, count);
    for (int i = 0; i < changed.length; i++) {
      for (long rest = changed[i]; rest != 0; rest &= rest - 1) {
        int j = i << 6 | Long.numberOfTrailingZeros(rest);
        array.set(first + j, times[j]);
        if (isNews) {
          marks.set(first+j); if(n==sent.length) sent=Arrays.copyOf(sent,2*n); sent[n++]=times[j];
        }
      }
    }
  }
}
