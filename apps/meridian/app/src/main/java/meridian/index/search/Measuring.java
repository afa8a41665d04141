package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.index.CellRows;
import meridian.index.Homes;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Weights;

/** Finds how many metres hops are long. Routes share their upper arcs, so it keeps those. */
final class Measuring extends Expansion {
  /** An arc through more cells counts only in its own run, since traffic soon changes one. */
  private static final int MOST_CELLS = 32;

  private static final long[] TOO_MANY = {Names.NO_CELL};

  private final KeptLengths kept;
  private final Homes homes;

  /** Of the edges that have been found so far, in the innermost arc that is being measured. */
  private double metres;

  /** The cells of all the edges that have been found in one hop, in order. */
  private final LongArrayList cells = new LongArrayList(64);

  /** A cell that the innermost arc has listed already. */
  private long lastCell = Names.NO_CELL;

  Measuring(Tables tables) {
    super(tables);
    kept = tables.lengths();
    homes = new Homes(tables);
  }

  double metres(List<Hop> hops) {
    double sum = 0;
    for (Hop hop : hops) {
      sum += metres(tables.cell(hop.shape().cell()), hop.from(), hop.to(), hop.time());
    }
    return sum;
  }

  /** Of the hop with this time between two of a cell's vertices. */
  double metres(CellRows cell, int from, int to, long time) {
    metres = 0;
    cells.elementsCount = 0;
    expand(cell.shape, cell.weights, from, to, time);
    return metres;
  }

  @Override
  void expand(Shape shape, Weights weights, int from, int to, long time) {
    if (Names.level(shape.cell()) == 0) {
      super.expand(shape, weights, from, to, time);
      return;
    }
    long tail = shape.vertices()[from];
    long head = shape.vertices()[to];
    KeptLengths.Entry known = kept.find(tail, head, time);
    if (known != null && holdsNow(known)) {
      metres += known.metres;
      cells.add(known.cells);
      return;
    }
    double before = metres;
    int first = cells.size();
    metres = 0;
    lastCell = Names.NO_CELL;
    super.expand(shape, weights, from, to, time);
    long[] passed =
        cells.size() - first > MOST_CELLS
            ? TOO_MANY
            : Arrays.copyOfRange(cells.buffer, first, cells.size());
    kept.keep(new KeptLengths.Entry(tail, head, time, metres, passed, tables.run()));
    metres += before;
  }

  /** An equal time is not enough: its route may have closed, and left another that is as fast. */
  private boolean holdsNow(KeptLengths.Entry entry) {
    long run = entry.run;
    if (run == tables.run()) {
      return true;
    }
    for (long cell : entry.cells) {
      if (cell == Names.NO_CELL || !tables.isUnchangedSince(run, cell)) {
        return false;
      }
    }
    entry.run = tables.run();
    return true;
  }

  @Override
  void edge(Shape shape, int from, int to, long time) {
    if (shape.cell() != lastCell) {
      lastCell = shape.cell();
      cells.add(lastCell);
    }
    if (from < shape.real()) {
      long tail = shape.vertices()[from];
      long head = shape.vertices()[to];
      metres += homes.metres(tail, homes.longitude(head), homes.latitude(head));
    }
  }
}
