package meridian.index.position;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import meridian.graph.Earth;
import meridian.heap.Sizes;

/**
 * Rough positions of one cell's segments, which tell a search the few that it must look at. A
 * segment takes one long: its ends on a grid over the cell, and its number. Near segments form
 * runs, each with a box.
 */
final class SegmentIndex {
  private static final int RUN_LENGTH = 16;
  private static final int OWN_BYTES = 48;
  private static final int GRID_BITS = 10;
  private static final int LAST_LINE = (1 << GRID_BITS) - 1;
  private static final int NUMBER_BITS = Long.SIZE - 4 * GRID_BITS;

  /** A snapped point is rounded to a millionth of a degree, and so may lie beside its segment. */
  private static final double ROUNDING = 1;

  /** Gathers segments. Its longitudes go on past 180 degrees, so that none goes round the Earth. */
  static final class Builder {
    private final IntArrayList numbers = new IntArrayList(512);
    private final IntArrayList xs = new IntArrayList(1024);
    private final IntArrayList ys = new IntArrayList(1024);
    private Box box = Box.EMPTY;

    void add(int number, Located from, Located to) {
      int x = beside(xs.isEmpty() ? 0 : xs.get(0), from.longitude());
      int otherX = beside(x, to.longitude());
      numbers.add(number);
      xs.add(x, otherX);
      ys.add(from.latitude(), to.latitude());
      box = box.union(Box.of(x, from.latitude())).union(Box.of(otherX, to.latitude()));
    }

    private static int beside(int x, int longitude) {
      return x + (int) Earth.shortWay(longitude - x);
    }

    SegmentIndex build() {
      return new SegmentIndex(this);
    }
  }

  private final int west;
  private final int south;

  /** The grid's spacing, in millionths of a degree. */
  private final double eastStep;

  private final double northStep;
  private final int runCount;

  /** Each run's box as its diagonal, and then the segments. */
  private final long[] entries;

  private SegmentIndex(Builder all) {
    west = all.box.west();
    south = all.box.south();
    eastStep = Math.max(1.0, (double) all.box.east() - west) / LAST_LINE;
    northStep = Math.max(1.0, (double) all.box.north() - south) / LAST_LINE;
    long[] segments = new long[all.numbers.size()];
    long[] order = new long[segments.length];
    for (int i = 0; i < segments.length; i++) {
      int x1 = (int) Math.round((all.xs.get(2 * i) - west) / eastStep);
      int y1 = (int) Math.round((all.ys.get(2 * i) - south) / northStep);
      int x2 = (int) Math.round((all.xs.get(2 * i + 1) - west) / eastStep);
      int y2 = (int) Math.round((all.ys.get(2 * i + 1) - south) / northStep);
      segments[i] = pack(x1, y1, x2, y2) | all.numbers.get(i);
      order[i] = zOrder((x1 + x2) / 2, (y1 + y2) / 2) << Integer.SIZE | i;
    }
    Arrays.sort(order);
    runCount = Math.ceilDiv(segments.length, RUN_LENGTH);
    entries = new long[runCount + segments.length];
    for (int i = 0; i < order.length; i++) {
      entries[runCount + i] = segments[(int) order[i]];
    }
    for (int run = 0; run < runCount; run++) {
      entries[run] = boxOf(run);
    }
  }

  long sizeBytes() {
    return OWN_BYTES + Sizes.ofArray(entries.length, Long.BYTES);
  }

  private static long zOrder(int x, int y) {
    return Integer.expand(x, 0x55555) | Integer.expand(y, 0xAAAAA);
  }

  private static long pack(long x1, long y1, long x2, long y2) {
    return (x1 | y1 << GRID_BITS | x2 << (2 * GRID_BITS) | y2 << (3 * GRID_BITS)) << NUMBER_BITS;
  }

  /** One of the four that {@link #pack} was given. */
  private static int field(long entry, int which) {
    return (int) (entry >>> (NUMBER_BITS + which * GRID_BITS)) & LAST_LINE;
  }

  private long boxOf(int run) {
    int[] box = {LAST_LINE, LAST_LINE, 0, 0};
    for (int i = start(run); i < start(run + 1); i++) {
      for (int which = 0; which < 4; which++) {
        box[which % 2] = Math.min(box[which % 2], field(entries[i], which));
        box[2 + which % 2] = Math.max(box[2 + which % 2], field(entries[i], which));
      }
    }
    return pack(box[0], box[1], box[2], box[3]);
  }

  private int start(int run) {
    return Math.min(entries.length, runCount + run * RUN_LENGTH);
  }

  int runCount() {
    return runCount;
  }

  /** The number with which a segment was added. */
  int number(int run, int segment) {
    return (int) entries[start(run) + segment] & ((1 << NUMBER_BITS) - 1);
  }

  /** Distances from one position, in millionths of a degree of latitude. None is too large. */
  final class Distances {
    private final double x;
    private final double y;
    private final double xUnit;
    private final double slack;

    /** A degree of longitude is nowhere shorter than {@code eastScale} on the way to this cell. */
    Distances(int longitude, int latitude, double eastScale) {
      double half = eastStep * LAST_LINE / 2;
      double fromMiddle = Earth.shortWay(longitude - (west + half));
      // From the far side of the Earth, some segments are nearer one way round and some the other.
      double scale = Math.abs(fromMiddle) + half < 180e6 ? eastScale : 0;
      x = (fromMiddle + half) * scale;
      y = (double) latitude - south;
      xUnit = eastStep * scale;
      slack = Math.sqrt(xUnit * xUnit + northStep * northStep) / 2 + ROUNDING;
    }

    double toRun(int run) {
      long box = entries[run];
      double east = Math.max(0, Math.max(field(box, 0) * xUnit - x, x - field(box, 2) * xUnit));
      double north =
          Math.max(0, Math.max(field(box, 1) * northStep - y, y - field(box, 3) * northStep));
      return Math.sqrt(east * east + north * north) - slack;
    }

    float[] toSegments(int run) {
      float[] distances = new float[start(run + 1) - start(run)];
      for (int i = 0; i < distances.length; i++) {
        distances[i] = (float) toSegment(entries[start(run) + i]);
      }
      return distances;
    }

    private double toSegment(long ends) {
      double east = x - field(ends, 0) * xUnit;
      double north = y - field(ends, 1) * northStep;
      double alongEast = (field(ends, 2) - field(ends, 0)) * xUnit;
      double alongNorth = (field(ends, 3) - field(ends, 1)) * northStep;
      double square = alongEast * alongEast + alongNorth * alongNorth + Double.MIN_NORMAL;
      double share = Math.min(1, Math.max(0, (east * alongEast + north * alongNorth) / square));
      east -= share * alongEast;
      north -= share * alongNorth;
      return Math.sqrt(east * east + north * north) - slack;
    }
  }
}
