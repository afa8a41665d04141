package meridian.index.position;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.graph.Copy;
import meridian.index.EdgeVisitor;
import meridian.index.Tables;
import meridian.rules.Shape;

/**
 * Finds the nearest points of a map's loaded roads, among the cells that it is shown. Closed roads
 * count too, since a position that moved off one could end up with a shorter trip.
 */
final class Snapper {
  /** Ties go by ids, so that a position has one nearest point for both ends and at every run. */
  private static final Comparator<Snap> BEST_FIRST =
      Comparator.comparingDouble(Snap::metres)
          .thenComparingLong(Snap::from)
          .thenComparingLong(Snap::to);

  /** A point, and what the edges through it have said of it. */
  private static final class Found {
    final Snap snap;
    boolean connected;
    boolean hasOpenRoad;
    boolean hasClosedRoad;
    boolean forward;
    boolean backward;

    Found(Snap snap) {
      this.snap = snap;
    }
  }

  private final Tables tables;
  private final Atlas atlas;
  private final SnapQuery query;
  private final Projection projection;

  /** The best first. */
  private final List<Found> found = new ArrayList<>();

  private double farthest;

  Snapper(Tables tables, Atlas atlas, SnapQuery query) {
    this.tables = tables;
    this.atlas = atlas;
    this.query = query;
    this.projection = new Projection(query.longitude(), query.latitude());
    this.farthest = query.radius();
  }

  List<Snap> best() {
    List<Snap> best = new ArrayList<>(found.size());
    for (Found one : found) {
      Snap snap = one.snap.with(one.connected, one.hasClosedRoad && !one.hasOpenRoad);
      boolean isFixed = query.filter().fixesDirection() && one.forward != one.backward;
      best.add(isFixed ? snap.toward(one.forward ? snap.to() : snap.from()) : snap);
    }
    return best;
  }

  /** Returns the distance beyond which no cell can improve on what has been found. */
  double search(Shape cell) {
    EdgeVisitor.visit(cell, tables.weights(cell.cell()), this::consider);
    return farthest;
  }

  private void consider(long tail, long head, int weight, int loaded) {
    long tailLabel = tables.label(tail);
    long headLabel = tables.label(head);
    // An added edge is not known to follow a straight line.
    if (loaded < 0 || tables.id(tail) == tables.id(head) || Copy.has(headLabel, Copy.BY_FERRY)) {
      return;
    }
    boolean isStart = query.end() == Snap.End.START;
    boolean connected =
        isStart
            ? (Copy.isStart(tailLabel) || Copy.has(tailLabel, Copy.PARTWAY))
                && !Copy.has(headLabel, Copy.NO_WAY_OUT)
            : !Copy.has(tailLabel, Copy.NO_WAY_IN);
    if (!connected && query.onlyConnected()) {
      return;
    }
    Located from = atlas.spot(tail);
    Located to = atlas.spot(head);
    Snap along = projection.onto(from, to);
    if (along.metres() <= farthest && query.filter().admits(tail, head, from, to)) {
      Snap snap = query.staysOnSegments() ? along : along.orItsNode();
      // At a node, a start needs an edge that leaves it, and a finish one that leads there.
      boolean serves = !snap.isNode() || snap.from() == (isStart ? from : to).id();
      Found one = rank(snap);
      one.connected |= connected;
      one.hasOpenRoad |= serves && weight >= 0;
      one.hasClosedRoad |= serves && weight < 0;
      one.forward |= from.id() == snap.from();
      one.backward |= from.id() == snap.to();
    }
  }

  /** The entry for a point. It is not kept if enough others are better. */
  private Found rank(Snap snap) {
    int rank = found.size();
    while (rank > 0 && BEST_FIRST.compare(snap, found.get(rank - 1).snap) <= 0) {
      rank--;
    }
    if (rank < found.size() && found.get(rank).snap.isAt(snap)) {
      return found.get(rank);
    }
    var one = new Found(snap);
    found.add(rank, one);
    if (found.size() > query.most()) {
      found.removeLast();
    }
    if (found.size() == query.most()) {
      farthest = found.getLast().snap.metres();
    }
    return one;
  }
}
