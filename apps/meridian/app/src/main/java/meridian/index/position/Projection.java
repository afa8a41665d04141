package meridian.index.position;

import meridian.graph.Earth;

/** Finds the point of a segment that is nearest to one position, in millionths of a degree. */
public final class Projection {
  /** Positions are kept to about a tenth of a metre, so a point this near a node is that node. */
  private static final double AT_NODE_METRES = 0.2;

  private final int longitude;
  private final int latitude;
  private final double eastScale;

  public Projection(int longitude, int latitude) {
    this.longitude = longitude;
    this.latitude = latitude;
    this.eastScale = Earth.eastScale(latitude);
  }

  /** Gives the same point for both directions. Its share is 0 or 1 just if it lies at a node. */
  public Snap onto(Located one, Located other) {
    Located from = one.id() < other.id() ? one : other;
    Located to = one.id() < other.id() ? other : one;
    double east = Earth.shortWay(to.longitude() - from.longitude());
    double north = to.latitude() - from.latitude();
    double along =
        Earth.shortWay(longitude - from.longitude()) * east * eastScale * eastScale
            + (latitude - from.latitude()) * north;
    double square = east * east * eastScale * eastScale + north * north;
    double share = square == 0 ? 0 : Math.clamp(along / square, 0, 1);
    Located nearer = share <= 0.5 ? from : to;
    var at =
        new Located(
            nearer.id(),
            (int) Math.round(Earth.shortWay(from.longitude() + share * east)),
            (int) Math.round(from.latitude() + share * north));
    double metres = at.metresTo(longitude, latitude);
    double nodeMetres = nearer.metresTo(longitude, latitude);
    double fromNode =
        Math.min(share, 1 - share) * Math.sqrt(square) / 1e6 * Earth.METRES_PER_DEGREE;
    // Rounding can leave a point that is just beside a node no nearer than the node.
    return fromNode <= AT_NODE_METRES || nodeMetres <= metres
        ? new Snap(nearer, nodeMetres, from.id(), to.id(), share <= 0.5 ? 0 : 1, true)
        : new Snap(at, metres, from.id(), to.id(), share, true);
  }
}
