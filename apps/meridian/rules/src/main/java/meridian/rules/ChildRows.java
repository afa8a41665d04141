package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Vectors;
import java.util.Arrays;

/**
 * Enters a wide child's clique into its parent's {@link Dense} matrices. Both cells number the
 * vertices of a long cut alike, so most of a row moves in a few <em>spans</em>.
 */
final class ChildRows {
  /** Transposed, so many rows fill a cache line. */
  private static final int ROWS_AT_ONCE = 16;

  /** A shorter span would not fill a vector. */
  private static final int LEAST_SPAN = 16;

  private final Dense matrices;
  private final int[] times;
  private final int own;
  private final int columns;

  /** The parent's number for each position in the child's boundary. */
  private final int[] locals;

  /** The first position of each span, and then its end. */
  private final int[] spans;

  /** The positions of the columns in no span. */
  private final int[] strays;

  private final int[] start = new int[1];
  private final int[] noAddend = new int[1];

  ChildRows(Shape shape, int child, Dense matrices) {
    this.matrices = matrices;
    times = matrices.times;
    own = shape.own();
    Shape.Children children = shape.children();
    columns = children.real()[child];
    locals =
        Arrays.copyOfRange(
            children.vertices(), children.start()[child], children.start()[child + 1]);
    int[] spanEnds = new int[2 * columns / LEAST_SPAN];
    int[] others = new int[columns];
    int spanCount = 0;
    int otherCount = 0;
    for (int first = 0, end = 1; first < columns; end++) {
      if (end < columns && locals[end] == locals[end - 1] + 1) {
        continue;
      }
      if (end - first >= LEAST_SPAN) {
        spanEnds[spanCount++] = first;
        spanEnds[spanCount++] = end;
        first = end;
      }
      while (first < end) {
        others[otherCount++] = first++;
      }
    }
    spans = Arrays.copyOf(spanEnds, spanCount);
    strays = Arrays.copyOf(others, otherCount);
  }

  void enter(InPlace.Ints clique) {
    int[] rows = new int[ROWS_AT_ONCE * columns];
    for (int first = 0; first < locals.length; first += ROWS_AT_ONCE) {
      int count = Math.min(ROWS_AT_ONCE, locals.length - first);
      clique.copyTo(first * columns, rows, count * columns);
      matrices.noteInputs(rows, count * columns);
      for (int row = 0; row < count; row++) {
        enterAhead(rows, row * columns, locals[first + row]);
      }
      enterBehind(rows, first, count);
    }
  }

  /** Enters the times from one vertex that belong in its own row. */
  private void enterAhead(int[] rows, int entry, int from) {
    int least = Math.min(from, own);
    int row = matrices.rowFrom(from);
    for (int i = 0; i < spans.length; i += 2) {
      int first = spans[i] + Math.max(0, least - locals[spans[i]]);
      if (first < spans[i + 1]) {
        // This compares without sign, so the -1 of no route lowers nothing.
        start[0] = entry + first;
        Vectors.minPlus(times, row + locals[first], spans[i + 1] - first, rows, start, noAddend, 1);
      }
    }
    for (int position : strays) {
      if (locals[position] >= least) {
        lower(row + locals[position], rows[entry + position]);
      }
    }
  }

  /** Enters those from some vertices to lower own ones, which belong in the rows of those. */
  private void enterBehind(int[] rows, int first, int count) {
    int highest = 0;
    boolean consecutive = true;
    for (int i = 0; i < count; i++) {
      highest = Math.max(highest, locals[first + i]);
      consecutive &= locals[first + i] == locals[first] + i;
    }
    int limit = Math.min(highest, own);
    for (int position = 0; position < columns; position++) {
      int to = locals[position];
      if (to >= limit) {
        continue;
      }
      int row = matrices.rowTo(to);
      if (consecutive && count == ROWS_AT_ONCE && to < locals[first]) {
        transpose(rows, position, row + locals[first]);
        continue;
      }
      for (int i = 0; i < count; i++) {
        if (to < locals[first + i]) {
          lower(row + locals[first + i], rows[i * columns + position]);
        }
      }
    }
  }

  private void transpose(int[] rows, int position, int place) {
    for (int i = 0; i < ROWS_AT_ONCE; i++) {
      lower(place + i, rows[i * columns + position]);
    }
  }

  private void lower(int place, int time) {
    times[place] = Math.min(times[place], time & Integer.MAX_VALUE);
  }
}
