package meridian.rules;

import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * Eliminates a whole cell in dense matrices of ints. It takes two or three times the steps of an
 * {@link Elimination}, but none goes through an index, so they run as vectors.
 *
 * <p>One array holds three parts. Each own vertex has a row of times to all later vertices, and
 * another of times back from them. Each boundary vertex has its row of the clique.
 *
 * <p>It is exact while the edges, the children's entries and the arcs stay below 2^30, since the
 * sum of two is then finite. Otherwise it gives up, having changed nothing.
 */
final class Dense {
  private static final int NEVER = Integer.MAX_VALUE;

  /** Rows are padded, so that a sweep can always take whole vectors. */
  private static final int LANES = 16;

  /** A cell that eliminates has at most 4,096 vertices. */
  private static final int POSITION_BITS = 15;

  /** It pays if one row in so many is stale at the start, since each makes others stale. */
  private static final int STALE_SHARE = 128;

  /** The matrices may have this many elements for each time that the cell stores, and some more. */
  private static final int MAX_SPREAD = 12;

  private static final int SMALL_ELEMENTS = 1 << 14;
  private static final int SOURCE_ELEMENTS = 1 << 19;

  /** With fewer arcs, all of a cell's own rows fit a core's cache. */
  private static final int LEAST_ARCS_FOR_BANDS = 300_000;

  /** With more, own rows are built in bands, and each band in parts. */
  private static final int BAND = 128;

  private static final int PART = 32;
  private static final int BOUNDARY_BAND = 512;

  private final Worksheet sheet;
  private final Room room;
  private final Shape shape;
  private final Shape.Arcs arcs;
  private final int size;
  private final int own;
  private final int real;

  /** So many own rows start at the same column. */
  private final int band;

  /** The time from v to w is at {@code rowAt[v] + w}, unless w is own and before v. */
  private final int[] rowAt;

  /** Then it is at {@code back + rowAt[w] + v}. */
  private final int back;

  private final int[] times;

  /** The rows beneath the one that is being built, and what goes to {@link Vectors#minPlus}. */
  private final int[] lower;

  private final int[] starts;
  private final int[] addends;

  /** Each edge and each entry of a child, plus one, is joined into this. */
  private int bitsSeen;

  /** Whether a cell has children, and enough arcs to be held as matrices. */
  static boolean fits(Shape shape) {
    long size = shape.vertices().length;
    return shape.children().cells().length > 0
        && size * size <= mostElements(shape.real(), 2L * shape.arcCount() + shape.cliqueSize());
  }

  /**
   * For a cell with so many vertices that are not sources, and so many times. No route ends at a
   * source, so many of those would fill the matrices, and the heap, with columns of nothing.
   */
  static long mostElements(long real, long times) {
    return Math.min(MAX_SPREAD * times + SMALL_ELEMENTS, 2 * real * real + SOURCE_ELEMENTS);
  }

  /** The limit follows the boundary's, so that tests of small graphs reach it. */
  static boolean outgrowsCache(Shape shape) {
    long widest = shape.site().widestBoundary();
    return shape.arcCount() >= Math.min(LEAST_ARCS_FOR_BANDS, widest * widest / 2);
  }

  static boolean suits(Shape shape, boolean[] stale) {
    if (!fits(shape)) {
      return false;
    }
    int count = 0;
    for (boolean row : stale) {
      count += row ? 1 : 0;
    }
    return count * STALE_SHARE >= stale.length;
  }

  Dense(Worksheet sheet, Room room) {
    this.sheet = sheet;
    this.room = room;
    shape = sheet.shape;
    arcs = shape.arcs();
    size = shape.vertices().length;
    own = shape.own();
    real = shape.real();
    band = outgrowsCache(shape) ? BAND : 1;
    rowAt = new int[size];
    int end = 0;
    for (int v = 0; v < own; v++) {
      int first = v & -band;
      rowAt[v] = end - first;
      end += size - first + LANES;
    }
    back = end;
    end += back;
    for (int v = own; v < size; v++) {
      rowAt[v] = end - own;
      end += size - own + LANES;
    }
    times = room.filled(end, NEVER);
    lower = new int[own];
    starts = new int[own];
    addends = new int[own];
  }

  /** Returns whether it could. */
  boolean run() {
    enterEdges();
    for (int child = 0; child < shape.children().cells().length; child++) {
      Times clique = sheet.child(child);
      if (!clique.isNarrow()) {
        return false;
      }
      enterChild(child, clique.narrow());
    }
    if (band > 1) {
      eliminateInBands();
    } else {
      eliminateRows(0, size, 0);
    }
    return bitsSeen >>> 30 == 0 && sheet.adopt(arcTimes(0), arcTimes(back), clique(), NEVER);
  }

  /** Builds some rows one by one. They lack only the middles from {@code least} on. */
  private void eliminateRows(int first, int end, int least) {
    for (int row = first; row < end; row++) {
      int count = findLower(row, least);
      if (row < own) {
        sweep(row, count, rowAt[row], row + 1, size, back, 0);
        sweep(row, count, back + rowAt[row], row + 1, size, 0, back);
      } else {
        sweep(row, count, rowAt[row], own, real, back, 0);
      }
    }
  }

  /** A wide cell's rows outgrow the cache, so each is read once for a whole band of later ones. */
  private void eliminateInBands() {
    for (int first = 0; first < own; first += BAND) {
      int end = Math.min(first + BAND, own);
      multiply(first, end, 0, first);
      for (int part = first; part < end; part += PART) {
        multiply(part, Math.min(part + PART, end), first, part);
        eliminateRows(part, Math.min(part + PART, end), part);
      }
    }
    for (int first = own; first < size; first += BOUNDARY_BAND) {
      multiply(first, Math.min(first + BOUNDARY_BAND, size), 0, own);
    }
  }

  /** Tries the middles from {@code least} to before {@code limit} for all of some rows. */
  private void multiply(int first, int end, int least, int limit) {
    int count = 0;
    for (int middle = least; middle < limit; middle++) {
      int after = arcs.headAt()[middle] + arcs.count(middle);
      int found = Arrays.binarySearch(arcs.heads(), arcs.headAt()[middle], after, first);
      if (found >= 0 || (~found < after && arcs.heads()[~found] < end)) {
        lower[count++] = rowAt[middle];
      }
    }
    if (first < own) {
      multiply(first, end, count, first, size, back, 0);
      multiply(first, end, count, first, size, 0, back);
    } else {
      multiply(first, end, count, own, real, back, 0);
    }
  }

  /** As {@link #sweep}, for the rows from {@code first} to before {@code end}. */
  private void multiply(int first, int end, int count, int from, int to, int near, int far) {
    int[] ats = new int[end - first];
    Arrays.setAll(ats, i -> far + rowAt[first + i] + from);
    for (int i = 0; i < count; i++) {
      addends[i] = near + lower[i] + first;
      starts[i] = far + lower[i] + from;
    }
    Vectors.minPlusMatrices(times, ats, ats.length, to - from, times, addends, starts, count);
  }

  private int place(int from, int to) {
    return to < Math.min(from, own) ? back + rowAt[to] + from : rowAt[from] + to;
  }

  private void enterEdges() {
    Shape.Edges pairs = shape.edges();
    int[] edges = sheet.edges;
    for (int v = 0; v < real; v++) {
      for (int p = pairs.start()[v]; p < pairs.start()[v + 1]; p++) {
        times[place(v, pairs.heads()[p])] = edges[2 * p] & NEVER;
        times[place(pairs.heads()[p], v)] = edges[2 * p + 1] & NEVER;
        bitsSeen |= (edges[2 * p] + 1) | (edges[2 * p + 1] + 1);
      }
    }
  }

  private void enterChild(int child, int[] clique) {
    Shape.Children children = shape.children();
    int first = children.start()[child];
    int columns = children.real()[child];
    int seen = 0;
    for (int i = 0, end = children.size(child) * columns; i < end; i++) {
      seen |= clique[i] + 1;
    }
    bitsSeen |= seen;
    // Sorted by local number, the columns before a row's vertex and after it need no test each.
    int[] sorted = new int[columns];
    for (int j = 0; j < columns; j++) {
      sorted[j] = children.vertices()[first + j] << POSITION_BITS | j;
    }
    Arrays.sort(sorted);
    int[] positions = new int[columns];
    int[] ahead = new int[columns];
    int[] behind = new int[columns];
    int ownColumns = 0;
    for (int j = 0; j < columns; j++) {
      positions[j] = sorted[j] & ((1 << POSITION_BITS) - 1);
      ahead[j] = sorted[j] >> POSITION_BITS;
      behind[j] = back + rowAt[ahead[j]];
      ownColumns += ahead[j] < own ? 1 : 0;
    }
    for (int i = 0, rows = children.size(child); i < rows; i++) {
      int row = i < columns ? positions[i] : i;
      int from = children.vertices()[first + row];
      int split = Math.min(i, ownColumns);
      scatter(clique, row * columns, positions, from, behind, 0, split);
      scatter(clique, row * columns, positions, rowAt[from], ahead, split, columns);
    }
  }

  /**
   * Two at a time, since some processors hold up every load until earlier stores have addresses.
   */
  private void scatter(
      int[] clique, int entry, int[] positions, int base, int[] places, int from, int to) {
    int[] all = times;
    for (int j = from; j < to; j += 2) {
      int k = Math.min(j + 1, to - 1);
      int one = base + places[j];
      int other = base + places[k];
      int oneTime = Math.min(all[one], clique[entry + positions[j]] & NEVER);
      int otherTime = Math.min(all[other], clique[entry + positions[k]] & NEVER);
      all[one] = oneTime;
      all[other] = otherTime;
    }
  }

  /** Lists the rows of the own vertices that have an arc to a vertex, and counts them. */
  private int findLower(int row, int least) {
    int count = 0;
    int limit = Math.min(row, own);
    boolean[] joined = arcs.joined();
    for (int i = arcs.belowStart()[row]; i < arcs.belowStart()[row + 1]; i++) {
      int vertex = arcs.below()[i];
      do {
        lower[count] = rowAt[vertex];
        count += vertex++ >= least ? 1 : 0;
      } while (vertex < limit && joined[vertex]);
    }
    return count;
  }

  /**
   * Tries each lower vertex as the middle of a route between a row's vertex and some columns. The
   * legs at the row's end are in the part that starts at {@code near}, and the others at {@code
   * far}.
   */
  private void sweep(int row, int count, int rowStart, int from, int to, int near, int far) {
    if (count == 0 || from == to) {
      return;
    }
    for (int i = 0; i < count; i++) {
      addends[i] = times[near + lower[i] + row];
      starts[i] = far + lower[i] + from;
    }
    int columns = Math.max(to - from, LANES);
    Vectors.minPlus(times, rowStart + from, columns, times, starts, addends, count);
  }

  private int[] arcTimes(int part) {
    int[] gathered = room.filled(shape.arcCount(), 0);
    int[] heads = arcs.heads();
    for (int row = 0; row < own; row++) {
      int rowStart = part + rowAt[row];
      int toHead = arcs.headAt()[row] - arcs.start()[row];
      for (int arc = arcs.start()[row], end = arcs.start()[row + 1]; arc < end; arc++) {
        gathered[arc] = times[rowStart + heads[toHead + arc]];
      }
    }
    return gathered;
  }

  private int[] clique() {
    int[] clique = room.filled(shape.cliqueSize(), 0);
    int columns = real - own;
    for (int row = own; row < size; row++) {
      times[rowAt[row] + row] = NEVER;
      System.arraycopy(times, rowAt[row] + own, clique, (row - own) * columns, columns);
    }
    return clique;
  }
}
