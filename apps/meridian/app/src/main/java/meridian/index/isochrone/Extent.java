package meridian.index.isochrone;

import meridian.index.Zones;
import meridian.index.position.Box;
import meridian.index.position.Located;
import org.locationtech.jts.geom.Envelope;

/** Finds the rectangle around all that is within a bound, in the metres of a {@link Plane}. */
final class Extent implements RoadWalk.Canvas {
  final Envelope reached = new Envelope(0, 0, 0, 0);

  private final Plane plane;
  private final Zones zones;
  private final long bound;

  Extent(Plane plane, Zones zones, long bound) {
    this.plane = plane;
    this.zones = zones;
    this.bound = bound;
  }

  @Override
  public void draw(Located from, long fromCost, Located to, long toCost) {
    long left = bound - zones.time(fromCost);
    if (left > 0) {
      double share = Math.min(1, (double) left / (double) (toCost - fromCost));
      double x = plane.x(from);
      double y = plane.y(from);
      reached.expandToInclude(x, y);
      reached.expandToInclude(x + share * (plane.x(to) - x), y + share * (plane.y(to) - y));
    }
  }

  @Override
  public boolean wantsAllIn(Box box) {
    return false;
  }
}
