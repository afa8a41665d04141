package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Repairs a wide cell by recomputing only the times that its changes can reach. A run alters a few
 * in a hundred of them, but some in almost every row, so it works entry by entry.
 *
 * <p>A time is in <em>doubt</em> if an edge or a child's entry for it has changed, or if a changed
 * arc makes a triangle under it that was or is now as short. That test takes one sweep for each
 * changed arc, with the lesser of each arc's old and new times. A time in doubt is built afresh
 * from all its triangles. Own vertices are settled in order, and the clique last.
 *
 * <p>It is exact while all times stay below 2^30. Otherwise, or if too much is in doubt, it gives
 * up, having changed nothing.
 */
final class Ripple {
  /** One less than what a sweep starts from, so that no route is not as short as no route. */
  private static final int NEVER = Integer.MAX_VALUE - 1;

  /** A cell with fewer vertices fits a core's cache, where {@link Dense} is as fast or faster. */
  private static final int LEAST_WIDE = 600;

  /** It gives up once one of so many times is in doubt. {@link Dense} is as fast at half that. */
  private static final int DOUBTED_SHARE = 5;

  /** It does not start unless it could afford this many doubts for each changed entry. */
  private static final int DOUBTS_PER_ENTRY = 3;

  /** So many own vertices are settled before the later columns are tested for all of them. */
  private static final int BAND = 96;

  /** So many elements of rows that are read again and again fit a core's own cache. */
  private static final int BLOCK_INTS = 130_000;

  /** A cell's arrays, where they are stored. */
  record Stored(
      InPlace.Ints edges,
      InPlace.Ints up,
      InPlace.Ints down,
      InPlace.Ints clique,
      List<InPlace.Ints> children) {}

  /** A list of indexes, each with a time. */
  private static final class Entries {
    int[] indexes = new int[8];
    int[] times = new int[8];
    int count;

    void add(int index, int time) {
      if (count == indexes.length) {
        indexes = Arrays.copyOf(indexes, 2 * count);
        times = Arrays.copyOf(times, 2 * count);
      }
      indexes[count] = index;
      times[count++] = time;
    }

    void storeIn(InPlace.Ints stored) {
      for (int i = 0; i < count; i++) {
        stored.set(indexes[i], times[i]);
      }
    }
  }

  /** One direction: the routes from each vertex, or those to it. */
  private final class Side {
    final boolean outward;

    /**
     * A row for each vertex, with a column for every other. Once an own vertex is settled, its
     * columns after itself hold the lesser of the old and the new time.
     */
    final int[] times;

    /** By the same places. A pair is listed under its lower vertex, if that is own. */
    final Marks doubts = new Marks(size * stride);

    /** For each vertex, the rows of the lower ones whose arc with it has changed, and its time. */
    final Entries[] legs = new Entries[size];

    final Entries changedArcs = new Entries();

    Side(boolean outward, Room room) {
      this.outward = outward;
      times = room.filled(size * stride, NEVER);
      Arrays.setAll(legs, _ -> new Entries());
    }

    Side other() {
      return outward ? in : out;
    }
  }

  private final Shape shape;
  private final Shape.Arcs arcs;
  private final Stored stored;
  private final int size;
  private final int own;
  private final int real;
  private final int stride;
  private final Side out;
  private final Side in;

  /** For each child and local vertex, one more than its position in that child's boundary. */
  private final int[] positions;

  /** For each vertex, the lowest that has an arc to it. */
  private final int[] lowest;

  private final int[] sums;
  private final int[] found;
  private final int[] starts;
  private final int[] addends;
  private int doubtsLeft;

  /** Each time that is read or made, plus one, is joined into this. */
  private int bitsSeen;

  /** The limit follows the boundary's, so that tests of small graphs reach it. */
  static boolean suits(Shape shape, long changedEntries) {
    long size = shape.vertices().length;
    return size >= Math.min(LEAST_WIDE, shape.site().widestBoundary() * 3 / 4)
        && Dense.fits(shape)
        && DOUBTS_PER_ENTRY * changedEntries <= mostDoubts(shape);
  }

  private static int mostDoubts(Shape shape) {
    return (2 * shape.arcCount() + shape.cliqueSize()) / DOUBTED_SHARE + 64;
  }

  Ripple(Shape shape, Stored stored, Room room) {
    this.shape = shape;
    this.stored = stored;
    arcs = shape.arcs();
    size = shape.vertices().length;
    own = shape.own();
    real = shape.real();
    // An odd count of cache lines, so that a column is spread over all of the cache.
    stride = 16 * (Math.ceilDiv(size, 16) | 1);
    out = new Side(true, room);
    in = new Side(false, room);
    doubtsLeft = mostDoubts(shape);
    sums = new int[size];
    found = new int[size];
    starts = new int[own];
    addends = new int[own];
    lowest = new int[size];
    Arrays.setAll(
        lowest,
        v ->
            arcs.belowStart()[v] < arcs.belowStart()[v + 1]
                ? arcs.below()[arcs.belowStart()[v]]
                : own);
    Shape.Children children = shape.children();
    positions = new int[children.cells().length * size];
    for (int child = 0; child < children.cells().length; child++) {
      for (int i = 0; i < children.size(child); i++) {
        positions[child * size + children.vertices()[children.start()[child] + i]] = i + 1;
      }
    }
  }

  /** Notes that an edge or a child's entry between two local vertices has changed. */
  void doubt(int from, int to) {
    if (to < Math.min(from, own)) {
      in.doubts.set(to * stride + from);
    } else if (from != to) {
      out.doubts.set(from * stride + to);
    }
  }

  /** Stores the new times and returns the clique's, unless it gives up. */
  Optional<Edit.Retimed> run() {
    load();
    for (int first = 0; first < own && mayGoOn(); first += BAND) {
      int end = Math.min(first + BAND, own);
      for (int v = first; v < end; v++) {
        testLegs(out, v, end, size);
        testLegs(in, v, end, size);
        Entries fromHere = settle(out, v);
        Entries toHere = settle(in, v);
        testWithinBand(in, v, fromHere, end);
        testWithinBand(out, v, toHere, end);
      }
      testAfterBand(out, end);
      testAfterBand(in, end);
    }
    Entries entries = settleClique();
    if (!mayGoOn()) {
      return Optional.empty();
    }
    out.changedArcs.storeIn(stored.up());
    in.changedArcs.storeIn(stored.down());
    entries.storeIn(stored.clique());
    var marks = new Marks(shape.cliqueSize());
    for (int i = 0; i < entries.count; i++) {
      marks.set(entries.indexes[i]);
    }
    Times times = Times.of(Arrays.copyOf(entries.times, entries.count));
    return Optional.of(new Edit.Retimed(shape.cell(), marks.bits(), times));
  }

  private boolean mayGoOn() {
    return doubtsLeft >= 0 && bitsSeen >>> 30 == 0;
  }

  private void load() {
    for (int v = 0; v < own; v++) {
      loadArcs(stored.up(), v, out.times);
      loadArcs(stored.down(), v, in.times);
    }
    for (int v = own; v < size; v++) {
      read(stored.clique(), (v - own) * (real - own), real - own);
      System.arraycopy(sums, 0, out.times, v * stride + own, real - own);
    }
    Squares.mirror(out.times, in.times, stride, own, size);
  }

  private void loadArcs(InPlace.Ints from, int v, int[] times) {
    int count = arcs.count(v);
    read(from, arcs.start()[v], count);
    if (count == size - v - 1) {
      System.arraycopy(sums, 0, times, v * stride + v + 1, count);
      return;
    }
    int[] heads = arcs.heads();
    for (int j = 0, firstHead = arcs.headAt()[v]; j < count; j++) {
      times[v * stride + heads[firstHead + j]] = sums[j];
    }
  }

  /** Puts some stored times in {@link #sums}. */
  private void read(InPlace.Ints from, int first, int count) {
    int[] row = sums;
    from.copyTo(first, row, count);
    int seen = 0;
    for (int j = 0; j < count; j++) {
      seen |= row[j] + 1;
      row[j] = Math.min(row[j] & Integer.MAX_VALUE, NEVER);
    }
    bitsSeen |= seen;
  }

  /** Recomputes an own vertex's arcs that are in doubt. Lists the changed, with the lesser time. */
  private Entries settle(Side side, int v) {
    var changed = new Entries();
    int row = v * stride;
    int[] across = side.other().times;
    int end = row + size;
    for (int at = side.doubts.next(row, end); at < end; at = side.doubts.next(at + 1, end)) {
      int head = at - row;
      doubtsLeft--;
      int time = side.outward ? recompute(v, head) : recompute(head, v);
      if (time != side.times[at]) {
        side.changedArcs.add(arcs.start()[v + 1] - arcs.fromEnd(v, head), toStore(time));
        across[head * stride + v] = time;
        side.times[at] = Math.min(time, side.times[at]);
        changed.add(head, side.times[at]);
      }
    }
    return changed;
  }

  private Entries settleClique() {
    out.doubts.clearBefore(own * stride);
    int[] places = out.doubts.indexes();
    int[] times = new int[places.length];
    doubtsLeft -= places.length;
    int block = Math.max(BLOCK_INTS / (own + 1), 1);
    for (int first = own; first < real && mayGoOn(); first += block) {
      for (int i = 0, from = own; i < places.length; i++) {
        while (places[i] >= (from + 1) * stride) {
          from++;
        }
        int to = places[i] - from * stride;
        if (to >= first && to - first < block) {
          times[i] = recompute(from, to);
        }
      }
    }
    var changed = new Entries();
    for (int i = 0; i < places.length; i++) {
      if (times[i] != out.times[places[i]]) {
        int row = places[i] / stride - own;
        changed.add(row * (real - own) + places[i] % stride - own, toStore(times[i]));
      }
    }
    return changed;
  }

  private static int toStore(int time) {
    return time == NEVER ? -1 : time;
  }

  /** Follows the changed arcs between a middle and some vertices, to the rest of its band. */
  private void testWithinBand(Side side, int middle, Entries changed, int end) {
    for (int i = 0; i < changed.count; i++) {
      int v = changed.indexes[i];
      side.legs[v].add(middle * stride, changed.times[i]);
      starts[0] = middle * stride + middle + 1;
      addends[0] = changed.times[i];
      test(side, v, middle + 1, end, 1);
    }
  }

  /** Follows them to all later vertices, and forgets them. */
  private void testAfterBand(Side side, int end) {
    int block = BLOCK_INTS / BAND;
    for (int first = end; first < size; first += block) {
      for (int v = end; v < size; v++) {
        testLegs(side, v, first, Math.min(first + block, size));
      }
    }
    for (int v = end; v < size; v++) {
      side.legs[v].count = 0;
    }
  }

  private void testLegs(Side side, int v, int first, int end) {
    Entries legs = side.legs[v];
    for (int i = 0; i < legs.count; i++) {
      starts[i] = legs.indexes[i] + first;
      addends[i] = legs.times[i];
    }
    test(side, v, first, end, legs.count);
  }

  /** Doubts each time of a row, in some columns, that a route over the listed middles matches. */
  private void test(Side side, int v, int first, int end, int terms) {
    if (terms == 0 || first == end) {
      return;
    }
    Arrays.fill(sums, 0, end - first, NEVER + 1);
    Vectors.minPlus(sums, 0, end - first, side.times, starts, addends, terms);
    int count = Vectors.atMost(sums, 0, side.times, v * stride + first, end - first, found);
    for (int i = 0; i < count; i++) {
      int other = first + found[i];
      if (sums[found[i]] < NEVER) {
        doubt(side.outward ? v : other, side.outward ? other : v);
      }
    }
  }

  private int recompute(int from, int to) {
    int first = Math.max(lowest[from], lowest[to]);
    int count = Math.max(0, Math.min(Math.min(from, to), own) - first);
    int viaLower =
        Vectors.leastSum(out.times, from * stride + first, in.times, to * stride + first, count);
    int time = Math.min(Math.min(viaLower, NEVER), direct(from, to));
    bitsSeen |= toStore(time) + 1;
    return time;
  }

  /** The least time by an edge or through one child. */
  private int direct(int from, int to) {
    int slot = shape.edges().slot(from, to);
    int least = slot < 0 ? NEVER : seen(stored.edges().get(slot));
    int[] columns = shape.children().real();
    for (int child = 0; child < columns.length; child++) {
      int row = positions[child * size + from] - 1;
      int column = positions[child * size + to] - 1;
      if (row >= 0 && column >= 0 && column < columns[child]) {
        least =
            Math.min(least, seen(stored.children().get(child).get(row * columns[child] + column)));
      }
    }
    return least;
  }

  private int seen(int time) {
    bitsSeen |= time + 1;
    return time < 0 ? NEVER : time;
  }
}
