package meridian.index.search;

import java.util.List;
import meridian.index.CellRows;
import meridian.index.Homes;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Weights;

/** Finds how many metres hops are long. Routes share their upper arcs, so it keeps those. */
final class Measuring extends Expansion {
  private final KeptLengths kept;
  private final Homes homes;

  /** Of the edges that have been found so far, in the innermost arc that is being measured. */
  private double metres;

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
    expand(cell.shape, cell.weights, from, to, time);
    return metres;
  }

  @Override
  void expand(Shape shape, Weights weights, int from, int to, long time) {
    if (Names.level(shape.cell()) == 0 || shape.open()) {
      super.expand(shape, weights, from, to, time);
      return;
    }
    double before = metres;
    long key = KeptLengths.key(shape.cell(), from, to);
    metres = kept.get(key);
    if (Double.isNaN(metres)) {
      metres = 0;
      super.expand(shape, weights, from, to, time);
      kept.put(key, metres);
    }
    metres += before;
  }

  @Override
  void edge(Shape shape, int from, int to, long time) {
    if (from < shape.real()) {
      long tail = shape.vertices()[from];
      long head = shape.vertices()[to];
      metres += homes.metres(tail, homes.longitude(head), homes.latitude(head));
    }
  }
}
