package meridian.index.isochrone;

import java.util.BitSet;
import java.util.Collection;
import java.util.function.IntPredicate;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.polygonize.Polygonizer;
import org.locationtech.jts.simplify.DouglasPeuckerSimplifier;

/**
 * Draws polygons around some squares of a grid, by marching squares: each line parts the middles of
 * squares that are in from those that are out. Lines never meet, and more squares give a polygon
 * that covers that of fewer.
 */
final class Outline {
  private static final GeometryFactory SHAPES = new GeometryFactory();

  /** Four squares that meet at a corner, anticlockwise. */
  private static final int[] EAST = {0, 1, 1, 0};

  private static final int[] NORTH = {0, 0, 1, 1};

  private final BitSet squares;
  private final int columns;
  private final Polygonizer lines = new Polygonizer();

  private Outline(BitSet squares, int columns) {
    this.squares = squares;
    this.columns = columns;
    lines.setCheckRingsValid(false);
  }

  /** Its coordinates are columns and rows. No square may be on the grid's rim. */
  static MultiPolygon around(BitSet squares, int columns) {
    var outline = new Outline(squares, columns);
    for (int first = Math.max(0, squares.nextSetBit(0) - columns - 1);
        first < squares.length();
        first++) {
      boolean isIn = squares.get(first);
      if (squares.get(first + 1) != isIn
          || squares.get(first + columns) != isIn
          || squares.get(first + columns + 1) != isIn) {
        outline.addLines(first % columns, first / columns);
      }
    }
    Collection<?> faces = outline.lines.getPolygons();
    return SHAPES.createMultiPolygon(
        faces.stream()
            .map(Polygon.class::cast)
            .filter(outline::isFilled)
            .map(Outline::withOnlyCorners)
            .sorted()
            .toArray(Polygon[]::new));
  }

  /** Cuts off each run of squares that are out, among the four from this one east and north. */
  private void addLines(int column, int row) {
    IntPredicate isIn = i -> has(column + EAST[i % 4], row + NORTH[i % 4]);
    for (int last = 0; last < 4; last++) {
      if (isIn.test(last) && !isIn.test(last + 1)) {
        int next = last + 2;
        while (!isIn.test(next)) {
          next++;
        }
        Coordinate[] ends = {after(last, column, row), after(next - 1, column, row)};
        lines.add(SHAPES.createLineString(ends));
      }
    }
  }

  /** The point between one of those four squares and the next. */
  private static Coordinate after(int i, int column, int row) {
    return new Coordinate(
        column + (EAST[i % 4] + EAST[(i + 1) % 4]) / 2.0,
        row + (NORTH[i % 4] + NORTH[(i + 1) % 4]) / 2.0);
  }

  private boolean has(int column, int row) {
    return squares.get(row * columns + column);
  }

  /**
   * A hole is a face too. Each point of a ring lies between a square that is in and one that is
   * out.
   */
  private boolean isFilled(Polygon face) {
    Coordinate[] ring = face.getExteriorRing().getCoordinates();
    var beside = new Coordinate(Math.floor(ring[0].x), Math.floor(ring[0].y));
    return PointLocation.isInRing(beside, ring) == has((int) beside.x, (int) beside.y);
  }

  /** The polygonizer begins its rings anywhere, but equal areas should give equal replies. */
  private static Polygon withOnlyCorners(Polygon polygon) {
    var simplifier = new DouglasPeuckerSimplifier(polygon.norm());
    simplifier.setDistanceTolerance(0);
    simplifier.setEnsureValid(false);
    return (Polygon) simplifier.getResultGeometry();
  }
}
