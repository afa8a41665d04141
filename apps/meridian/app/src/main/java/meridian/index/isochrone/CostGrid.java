package meridian.index.isochrone;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import meridian.index.position.Box;
import meridian.index.position.Located;
import meridian.rules.Times;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.util.AffineTransformation;

/** Squares over a part of a {@link Plane}, each with the least cost of the roads that cross it. */
final class CostGrid implements RoadWalk.Canvas {
  private static final int MOST_SQUARES_ACROSS = 500;
  private static final double LEAST_SQUARE_METRES = 10;

  /**
   * Land counts as its nearest road does up to so far from it, or this share of the whole width.
   */
  private static final double LEAST_MARGIN_METRES = 200;

  private static final double MARGIN_SHARE = 0.02;
  private static final long NO_ROAD = Long.MAX_VALUE;

  final double squareMetres;
  final int columns;

  private final Plane plane;
  private final Envelope area;
  private final int marginSquares;
  private final long[] costs;

  /** It covers what is reached, the margin, and a rim that stays out of reach. */
  CostGrid(Plane plane, Envelope reached) {
    this.plane = plane;
    double across = Math.max(reached.getWidth(), reached.getHeight());
    squareMetres = squareMetresFor(across);
    marginSquares = (int) (Math.max(LEAST_MARGIN_METRES, MARGIN_SHARE * across) / squareMetres);
    area = new Envelope(reached);
    area.expandBy((2 * marginSquares + 2) * squareMetres);
    columns = (int) (area.getWidth() / squareMetres) + 1;
    costs = new long[columns * ((int) (area.getHeight() / squareMetres) + 1)];
    Arrays.fill(costs, NO_ROAD);
  }

  static double squareMetresFor(double metresAcross) {
    return Math.ceil(Math.max(LEAST_SQUARE_METRES, metresAcross / MOST_SQUARES_ACROSS));
  }

  @Override
  public boolean wantsAllIn(Box box) {
    return area.intersects(plane.of(box));
  }

  @Override
  public void draw(Located from, long fromCost, Located to, long toCost) {
    double firstX = plane.x(from);
    double firstY = plane.y(from);
    double east = plane.x(to) - firstX;
    double north = plane.y(to) - firstY;
    int steps = 1 + (int) (Math.max(Math.abs(east), Math.abs(north)) / squareMetres);
    for (int step = 0; step <= steps; step++) {
      double share = (double) step / steps;
      double x = firstX + share * east;
      double y = firstY + share * north;
      if (area.contains(x, y)) {
        int row = (int) ((y - area.getMinY()) / squareMetres);
        int square = row * columns + (int) ((x - area.getMinX()) / squareMetres);
        costs[square] =
            Math.min(costs[square], fromCost + (long) (share * (double) (toCost - fromCost)));
      }
    }
  }

  /** Gives each square within the margin of a road the cost of about the nearest one. */
  void fillMargins() {
    int[] sides = {-1, 1, -columns, columns};
    int[] corners = {-columns - 1, -columns + 1, columns - 1, columns + 1};
    int[] edge = IntStream.range(0, costs.length).filter(at -> costs[at] != NO_ROAD).toArray();
    for (int round = 0; round < marginSquares; round++) {
      var filled = new IntArrayList();
      spread(edge, sides, filled);
      // Corners in every other round make an octagon, which is near enough to a circle.
      if (round % 2 == 1) {
        spread(edge, corners, filled);
      }
      edge = filled.toArray();
    }
  }

  /** A step off one side comes in at the other, where the rim takes it without harm. */
  private void spread(int[] edge, int[] steps, IntArrayList filled) {
    for (int square : edge) {
      for (int step : steps) {
        int next = square + step;
        if (next >= 0 && next < costs.length && costs[next] == NO_ROAD) {
          costs[next] = costs[square];
          filled.add(next);
        }
      }
    }
  }

  /** The squares whose costs pass a test, row by row from the south. */
  BitSet squaresWith(LongPredicate test) {
    var squares = new BitSet(costs.length);
    for (int square = 0; square < costs.length; square++) {
      if (test.test(Math.min(costs[square], Times.NEVER))) {
        squares.set(square);
      }
    }
    return squares;
  }

  /** From a column and a row to the middle of their square. */
  AffineTransformation toDegrees() {
    return toDegrees(plane, area, squareMetres);
  }

  static AffineTransformation toDegrees(Plane plane, Envelope area, double squareMetres) {
    return AffineTransformation.translationInstance(0.5, 0.5)
        .scale(squareMetres, squareMetres)
        .translate(area.getMinX(), area.getMinY())
        .compose(plane.toDegrees());
  }
}
