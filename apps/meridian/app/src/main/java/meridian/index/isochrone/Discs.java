package meridian.index.isochrone;

import java.util.BitSet;
import java.util.List;
import meridian.index.position.Located;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.util.AffineTransformation;

/** Draws the areas that some discs cover, on one grid of a fixed size. */
public final class Discs {
  /** Its centre's id does not matter. */
  public record Disc(Located centre, double metres) {}

  private final Plane plane;
  private final Envelope area = new Envelope(0, 0, 0, 0);
  private final double squareMetres;
  private final int columns;

  /** The grid covers these discs, and any that lie within them. */
  public Discs(Located middle, List<Disc> largest) {
    plane = new Plane(middle);
    for (Disc disc : largest) {
      double x = plane.x(disc.centre());
      double y = plane.y(disc.centre());
      area.expandToInclude(x - disc.metres(), y - disc.metres());
      area.expandToInclude(x + disc.metres(), y + disc.metres());
    }
    squareMetres = CostGrid.squareMetresFor(Math.max(area.getWidth(), area.getHeight()));
    area.expandBy(2 * squareMetres);
    columns = (int) (area.getWidth() / squareMetres) + 1;
  }

  public double resolutionMetres() {
    return squareMetres;
  }

  /** In degrees. Even the smallest disc covers the square of its centre. */
  public MultiPolygon coveredBy(List<Disc> discs) {
    var squares = new BitSet();
    for (Disc disc : discs) {
      double x = (plane.x(disc.centre()) - area.getMinX()) / squareMetres;
      double y = (plane.y(disc.centre()) - area.getMinY()) / squareMetres;
      double radius = disc.metres() / squareMetres;
      squares.set(((int) y) * columns + (int) x);
      for (int row = (int) Math.round(y - radius); row < Math.round(y + radius); row++) {
        double north = row + 0.5 - y;
        double half = Math.sqrt(Math.max(0, radius * radius - north * north));
        squares.set(
            row * columns + (int) Math.round(x - half), row * columns + (int) Math.round(x + half));
      }
    }
    AffineTransformation toDegrees = CostGrid.toDegrees(plane, area, squareMetres);
    return (MultiPolygon) toDegrees.transform(Outline.around(squares, columns));
  }
}
