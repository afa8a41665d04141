package meridian.index.position;

import java.util.Comparator;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.index.EdgeVisitor;
import meridian.index.Tables;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nearest point of a map's loaded roads, among the cells that it is shown. Closed roads
 * count too, since a position that moved off one could end up with a shorter trip.
 */
final class Snapper {
  /** Positions are kept to about a tenth of a metre, so a point this near a node is that node. */
  private static final double AT_NODE_METRES = 0.2;

  /** Ties go by ids, so that a position has one nearest point for both ends and at every run. */
  private static final Comparator<Snap> BEST_FIRST =
      Comparator.comparingDouble(Snap::metres)
          .thenComparingLong(Snap::from)
          .thenComparingLong(Snap::to);

  private final Tables tables;
  private final Atlas atlas;
  private final int longitude;
  private final int latitude;
  private final double eastScale;
  private final Snap.End end;
  private final boolean onlyConnected;
  private @Nullable Snap best;
  private double least;
  private boolean bestIsConnected;
  private boolean bestHasOpenRoad;
  private boolean bestHasClosedRoad;

  Snapper(
      Tables tables,
      Atlas atlas,
      int longitude,
      int latitude,
      Snap.End end,
      boolean onlyConnected,
      double withinMetres) {
    this.tables = tables;
    this.atlas = atlas;
    this.longitude = longitude;
    this.latitude = latitude;
    this.eastScale = Math.cos(Math.toRadians(latitude / 1e6));
    this.end = end;
    this.onlyConnected = onlyConnected;
    this.least = withinMetres;
  }

  @Nullable Snap best() {
    return best == null ? null : best.with(bestIsConnected, bestHasClosedRoad && !bestHasOpenRoad);
  }

  /** Returns the distance beyond which no cell can improve on what has been found. */
  double search(Shape cell) {
    EdgeVisitor.visit(cell, tables.weights(cell.cell()), this::consider);
    return least;
  }

  private void consider(long tail, long head, int weight, int loaded) {
    long tailLabel = tables.label(tail);
    long headLabel = tables.label(head);
    // An added edge is not known to follow a straight line.
    if (loaded < 0 || tables.id(tail) == tables.id(head) || Copy.has(headLabel, Copy.BY_FERRY)) {
      return;
    }
    boolean connected =
        end == Snap.End.START
            ? (Copy.isStart(tailLabel) || Copy.has(tailLabel, Copy.PARTWAY))
                && !Copy.has(headLabel, Copy.NO_WAY_OUT)
            : !Copy.has(tailLabel, Copy.NO_WAY_IN);
    if (connected || !onlyConnected) {
      Snap snap = project(atlas.spot(tail), atlas.spot(head));
      if (snap.metres() <= least && (best == null || BEST_FIRST.compare(snap, best) < 0)) {
        best = snap;
        least = snap.metres();
        bestIsConnected = false;
        bestHasOpenRoad = false;
        bestHasClosedRoad = false;
      }
      if (best != null && snap.isAt(best)) {
        bestIsConnected |= connected;
        bestHasOpenRoad |= weight >= 0 && serves(snap, tail, head);
        bestHasClosedRoad |= weight < 0 && serves(snap, tail, head);
      }
    }
  }

  /** At a node, a start needs an edge that leaves it, and a finish one that leads there. */
  private boolean serves(Snap snap, long tail, long head) {
    return !snap.isNode() || snap.from() == tables.id(end == Snap.End.START ? tail : head);
  }

  /** Gives the same point for both directions of a segment. */
  private Snap project(Located one, Located other) {
    Located from = one.id() < other.id() ? one : other;
    Located to = one.id() < other.id() ? other : one;
    double east = shortWay(to.longitude() - from.longitude());
    double north = to.latitude() - from.latitude();
    double along =
        shortWay(longitude - from.longitude()) * east * eastScale * eastScale
            + (latitude - from.latitude()) * north;
    double square = east * east * eastScale * eastScale + north * north;
    double share = square == 0 ? 0 : Math.clamp(along / square, 0, 1);
    Located nearer = share <= 0.5 ? from : to;
    var at =
        new Located(
            nearer.id(),
            (int) Math.round(shortWay(from.longitude() + share * east)),
            (int) Math.round(from.latitude() + share * north));
    double metres = at.metresTo(longitude, latitude);
    double nodeMetres = nearer.metresTo(longitude, latitude);
    double fromNode =
        Math.min(share, 1 - share) * Math.sqrt(square) / 1e6 * Earth.METRES_PER_DEGREE;
    // Rounding can leave a point that is just beside a node no nearer than the node.
    return fromNode <= AT_NODE_METRES || nodeMetres <= metres
        ? new Snap(nearer, nodeMetres, nearer.id(), nearer.id(), 0, true)
        : new Snap(at, metres, from.id(), to.id(), share, true);
  }

  /** Millionths of a degree eastward, the short way round the Earth. */
  private static double shortWay(double east) {
    return Math.abs(east) <= 180e6 ? east : east - Math.copySign(360e6, east);
  }
}
