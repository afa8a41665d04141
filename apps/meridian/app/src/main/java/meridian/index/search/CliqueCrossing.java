package meridian.index.search;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.rules.Shape;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Frontier}'s way across one closed child's clique. Its times are lined up as the clique's
 * rows are, so that a row is added in, and the least time found, as vectors. It notes no
 * predecessors; a path finds them again.
 */
final class CliqueCrossing implements Frontier.Via {
  /** Less than any time, so no row lowers it, and {@link Times#NEVER} when masked with that. */
  private static final long SETTLED = -1;

  /** A column's entries lie in as many cache lines, and cost this many times a row's. */
  private static final int COLUMN_WORK = 8;

  private final Frontier.Frame frame;
  private final Times clique;
  private final boolean forward;
  private final int[] vertices;
  private final int first;
  private final int columns;
  private final long[] times;
  private final IntArrayList settled = new IntArrayList();
  private final List<Frontier.Label> settledLabels = new ArrayList<>();
  private int leastPosition = -1;
  private long leastTime = Times.NEVER;

  CliqueCrossing(Frontier.Frame frame, int child, Times clique, boolean forward) {
    Shape.Children children = frame.shape.children();
    this.frame = frame;
    this.clique = clique;
    this.forward = forward;
    this.vertices = children.vertices();
    this.first = children.start()[child];
    this.columns = children.real()[child];
    this.times = new long[children.size(child)];
    Arrays.fill(times, Times.NEVER);
  }

  /** What {@link #settle} costs, in entries of a row. */
  int work() {
    return forward ? times.length : COLUMN_WORK * times.length;
  }

  /** The least time across this clique to a vertex that is not settled. */
  long time(int position) {
    return times[position] & Times.NEVER;
  }

  Frontier.Label label(int position) {
    return new Frontier.Label(times[position], frame, vertices[first + position], this);
  }

  /** Goes on from a vertex, and returns the least label that is left unless it has done before. */
  Frontier.@Nullable Label settle(int position, Frontier.Label label) {
    times[position] = SETTLED;
    settled.add(position);
    settledLabels.add(label);
    if (forward) {
      int row = position * columns;
      clique.fold(row, label.time(), row, label.time(), times, 0, columns);
    } else if (position < columns) {
      for (int from = 0; from < times.length; from++) {
        times[from] = Math.min(times[from], label.time() + clique.get(from * columns + position));
      }
    }
    long least = least(times);
    if (least == Times.NEVER || (least == leastTime && times[leastPosition] == least)) {
      return null;
    }
    leastTime = least;
    leastPosition = 0;
    while (times[leastPosition] != least) {
      leastPosition++;
    }
    return label(leastPosition);
  }

  private static long least(long[] times) {
    long least = Times.NEVER;
    for (long time : times) {
      least = Math.min(least, time & Times.NEVER);
    }
    return least;
  }

  /** The first settled vertex that gives one of its labels, which settled before that one did. */
  Frontier.Edge edgeTo(Frontier.Label label) {
    int position = 0;
    while (vertices[first + position] != label.local()) {
      position++;
    }
    for (int i = 0; i < settled.size(); i++) {
      int other = settled.get(i);
      int entry = forward ? other * columns + position : position * columns + other;
      Frontier.Label before = settledLabels.get(i);
      if ((forward || other < columns) && before.time() + clique.get(entry) == label.time()) {
        return new Frontier.Edge(before, vertices[first + other]);
      }
    }
    throw new IllegalStateException("no vertex of a clique gives the time " + label.time());
  }
}
