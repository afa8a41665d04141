package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.util.stream.IntStream;

/**
 * Ten kilometres square of streets: part of a city, or a town with its countryside. It is a bent
 * lattice with main roads every few lines, many side streets left out, and barriers (streams,
 * tracks, parks) that only some main roads cross. Two-way streets alone connect all of it.
 */
final class Tile {
  static final double METRES = 10_000;

  /** Measured, and used to plan a graph of a given size. */
  static final double EDGES_PER_VERTEX = 2.88;

  static final double STREET_KMH = 33;
  static final double MAIN_STREET_KMH = 45;
  static final double COUNTRY_ROAD_KMH = 62;
  private static final int MIN_BARRIER_SPAN = 11;

  final int index;
  final int side;
  final boolean city;
  private final int column;
  private final int row;

  /** Of its streets, and with a point added, of that point's place. */
  private final long seed;

  /** The main roads' lattice lines: index 0 for those that run east, 1 for north. */
  private final int[][] mainLines = new int[2][];

  /** The share of the tile's width that it would take at the density of its centre. */
  private final double core;

  /** Decides its main roads, which is all that its neighbours need. {@code width} is in tiles. */
  Tile(int index, int width, int side, boolean city, long countrySeed) {
    this.index = index;
    this.side = side;
    this.city = city;
    column = index % width;
    row = index / width;
    seed = Dice.seed(countrySeed, index);
    var dice = new Dice(seed - 2);
    core = city ? 1 : Math.clamp(side / 110.0, 0.25, 0.8);
    for (int axis = 0; axis < 2; axis++) {
      mainLines[axis] =
          IntStream.iterate(
                  dice.below(Math.min(side, 6)), i -> i < side, i -> i + 6 + dice.below(9))
              .toArray();
    }
  }

  int points() {
    return side * side;
  }

  /** Its lattice's points in order, and its streets. */
  Sketch draw() {
    var sketch = new Sketch(points());
    for (int point = 0; point < points(); point++) {
      place(sketch, point);
    }
    drawStreets(sketch, new Dice(seed - 1));
    return sketch;
  }

  /** Bends the plane gently, so that no road is straight for long. Arguments are in tiles. */
  static int place(Sketch sketch, double east, double north) {
    double bentEast = east + 0.22 * Math.sin(north * 1.3 + east * 0.4) + 0.03 * Math.sin(north * 9);
    double bentNorth =
        north + 0.22 * Math.sin(east * 1.1 - north * 0.5) + 0.03 * Math.sin(east * 8);
    return sketch.vertex(bentEast * METRES, bentNorth * METRES);
  }

  void place(Sketch sketch, int point) {
    var dice = new Dice(seed + point);
    double east = offset(coordinate(point, 0) + dice.between(-0.12, 0.12));
    double north = offset(coordinate(point, 1) + dice.between(-0.12, 0.12));
    double pull = pull(east, north);
    place(sketch, column + 0.5 + east * pull / 2, row + 0.5 + north * pull / 2);
  }

  /** A lattice line's place, from -1 to 1. */
  private double offset(double line) {
    return (line + 0.5) / side * 2 - 1;
  }

  /** Draws a town's streets together towards its centre. */
  private double pull(double east, double north) {
    double out = Math.max(Math.abs(east), Math.abs(north));
    return core + (1 - core) * out * out * out;
  }

  private void drawStreets(Sketch sketch, Dice dice) {
    int count = side * side;
    // A segment is a lattice point and an axis: it leads one step east (0) or north (1).
    boolean[] barred = new boolean[count * 2];
    addBarriers(barred, new int[] {0, 0}, new int[] {side, side}, dice);
    boolean[][] main = new boolean[2][side];
    for (int axis = 0; axis < 2; axis++) {
      for (int line : mainLines[axis]) {
        main[axis][line] = true;
      }
    }
    int[] roots = IntStream.range(0, count).toArray();
    var streets = new IntArrayList();
    var lastResorts = new IntArrayList();
    for (int segment = 0; segment < count * 2; segment++) {
      int point = segment / 2;
      int axis = segment % 2;
      if (coordinate(point, axis) == side - 1) {
        continue;
      }
      if (main[axis][coordinate(point, 1 - axis)] && (!barred[segment] || dice.chance(0.85))) {
        join(roots, segment);
        double out =
            Math.max(
                Math.abs(offset(coordinate(point, 0))), Math.abs(offset(coordinate(point, 1))));
        double speed = city || out < 0.75 ? MAIN_STREET_KMH : COUNTRY_ROAD_KMH;
        sketch.twoWay(tail(segment), head(segment), speed * dice.between(0.98, 1.02));
      } else {
        (barred[segment] ? lastResorts : streets).add(segment);
      }
    }
    dice.shuffle(streets.buffer, streets.size());
    double loops = city ? dice.between(0.7, 1) : dice.between(0.55, 0.9);
    double oneWays = city ? 0.3 : 0.1;
    boolean[] deadEnd = new boolean[count];
    for (int point = 0; point < count; point++) {
      deadEnd[point] =
          !main[0][coordinate(point, 1)] && !main[1][coordinate(point, 0)] && dice.chance(0.13);
    }
    for (int segment : streets.toArray()) {
      if (deadEnd[tail(segment)] || deadEnd[head(segment)]) {
        lastResorts.add(segment);
        continue;
      }
      double speed = STREET_KMH * dice.between(0.97, 1.03);
      boolean needed = join(roots, segment);
      if (!needed && !dice.chance(loops)) {
        continue;
      }
      if (needed || !dice.chance(oneWays)) {
        sketch.twoWay(tail(segment), head(segment), speed);
      } else if (coordinate(segment / 2, 1 - segment % 2) % 2 == 0) {
        sketch.oneWay(tail(segment), head(segment), speed);
      } else {
        sketch.oneWay(head(segment), tail(segment), speed);
      }
    }
    for (int segment : lastResorts.toArray()) {
      if (join(roots, segment)) {
        sketch.twoWay(tail(segment), head(segment), STREET_KMH);
      }
    }
  }

  /** Splits a rectangle across its longer side, and then each half, most times with a barrier. */
  private void addBarriers(boolean[] barred, int[] low, int[] high, Dice dice) {
    int axis = high[0] - low[0] >= high[1] - low[1] ? 0 : 1;
    int span = high[axis] - low[axis];
    if (span < MIN_BARRIER_SPAN) {
      return;
    }
    int split = low[axis] + (int) (span * dice.between(0.3, 0.7));
    double solidity = dice.chance(0.55) ? (span > 2 * MIN_BARRIER_SPAN ? 0.85 : 0.6) : 0;
    for (int along = low[1 - axis]; along < high[1 - axis]; along++) {
      int point = axis == 0 ? along * side + split - 1 : (split - 1) * side + along;
      barred[point * 2 + axis] = dice.chance(solidity);
    }
    int[] middleHigh = high.clone();
    int[] middleLow = low.clone();
    middleHigh[axis] = split;
    middleLow[axis] = split;
    addBarriers(barred, low, middleHigh, dice);
    addBarriers(barred, middleLow, high, dice);
  }

  /** Builds roads to the tile to the east (axis 0) or to the north (axis 1). */
  void connect(Tile next, int axis, Overlay overlay, Dice dice) {
    boolean urban = city && next.city;
    boolean river = dice.chance(0.3);
    int[] lines = mainLines[axis].clone();
    dice.shuffle(lines, lines.length);
    int roads = river ? 1 : urban ? lines.length : 2 + dice.below(3);
    for (int i = 0; i < Math.min(roads, lines.length); i++) {
      int facing = nearest(next.mainLines[axis], (lines[i] + 0.5) / side * next.side);
      overlay.sketch.twoWay(
          overlay.at(this, vertex(axis, side - 1, lines[i])),
          overlay.at(next, next.vertex(axis, 0, facing)),
          urban ? MAIN_STREET_KMH : COUNTRY_ROAD_KMH);
    }
    for (int i = 0; urban && !river && i < side / 10; i++) {
      int line = dice.below(side);
      overlay.sketch.twoWay(
          overlay.at(this, vertex(axis, side - 1, line)),
          overlay.at(next, next.vertex(axis, 0, line * next.side / side)),
          STREET_KMH);
    }
  }

  /** The crossing of two main roads that is nearest to a place, given from 0 to 1 in the tile. */
  int crossingNear(double east, double north) {
    int best = 0;
    double least = Double.MAX_VALUE;
    for (int y : mainLines[0]) {
      for (int x : mainLines[1]) {
        double pull = pull(offset(x), offset(y));
        double dx = 0.5 + offset(x) * pull / 2 - east;
        double dy = 0.5 + offset(y) * pull / 2 - north;
        if (dx * dx + dy * dy < least) {
          least = dx * dx + dy * dy;
          best = vertex(0, x, y);
        }
      }
    }
    return best;
  }

  private static int nearest(int[] lines, double place) {
    int best = lines[0];
    for (int line : lines) {
      best = Math.abs(line - place) < Math.abs(best - place) ? line : best;
    }
    return best;
  }

  private int vertex(int axis, int along, int line) {
    return axis == 0 ? line * side + along : along * side + line;
  }

  private int coordinate(int point, int axis) {
    return axis == 0 ? point % side : point / side;
  }

  private int tail(int segment) {
    return segment / 2;
  }

  private int head(int segment) {
    return tail(segment) + (segment % 2 == 0 ? 1 : side);
  }

  /** Records a segment's ends as connected, and says whether that is news. */
  private boolean join(int[] roots, int segment) {
    int one = root(roots, tail(segment));
    int other = root(roots, head(segment));
    roots[one] = other;
    return one != other;
  }

  private static int root(int[] roots, int point) {
    while (roots[point] != point) {
      roots[point] = roots[roots[point]];
      point = roots[point];
    }
    return point;
  }
}
