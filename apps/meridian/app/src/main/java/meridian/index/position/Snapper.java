package meridian.index.position;

import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.index.EdgeVisitor;
import meridian.index.Tables;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/** Finds the nearest point of a map's open roads, among the cells that it is shown. */
final class Snapper {
  /** Positions are kept to about a tenth of a metre, so a point this near a node is that node. */
  private static final double AT_NODE_METRES = 0.2;

  private final Tables tables;
  private final Atlas atlas;
  private final int longitude;
  private final int latitude;
  private final double eastScale;
  private final Snap.End end;
  private final boolean onlyConnected;
  private @Nullable Snap best;
  private double least;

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
    return best;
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
    if (weight < 0
        || loaded < 0
        || tables.id(tail) == tables.id(head)
        || Copy.has(headLabel, Copy.BY_FERRY)) {
      return;
    }
    boolean connected =
        end == Snap.End.START
            ? (Copy.isStart(tailLabel) || Copy.has(tailLabel, Copy.PARTWAY))
                && !Copy.has(headLabel, Copy.NO_WAY_OUT)
            : !Copy.has(tailLabel, Copy.NO_WAY_IN);
    if (connected || !onlyConnected) {
      Snap snap = project(atlas.spot(tail), atlas.spot(head), connected);
      if (snap.metres() < least || (snap.metres() == least && connected)) {
        least = snap.metres();
        best = snap;
      }
    }
  }

  /** Gives the same point for both directions of a segment. */
  private Snap project(Located one, Located other, boolean connected) {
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
    if (Math.min(share, 1 - share) * Math.sqrt(square) / 1e6 * Earth.METRES_PER_DEGREE
        <= AT_NODE_METRES) {
      return new Snap(
          nearer, nearer.metresTo(longitude, latitude), nearer.id(), nearer.id(), 0, connected);
    }
    var at =
        new Located(
            nearer.id(),
            (int) Math.round(shortWay(from.longitude() + share * east)),
            (int) Math.round(from.latitude() + share * north));
    return new Snap(at, at.metresTo(longitude, latitude), from.id(), to.id(), share, connected);
  }

  /** Millionths of a degree eastward, the short way round the Earth. */
  private static double shortWay(double east) {
    return Math.abs(east) <= 180e6 ? east : east - Math.copySign(360e6, east);
  }
}
