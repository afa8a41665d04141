package meridian.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * One end of a lookup, on its way up through the cells above its vertex. It needs no queue: arcs
 * lead to later vertices, so one pass over a cell in order settles it.
 */
final class Climb {
  /**
   * The times between the climb's vertex and the vertices of one cell, over lower vertices only.
   *
   * @param labels may go on past the cell's vertices
   * @param child which of the cell's children {@code below} is
   */
  record Step(Shape shape, long[] labels, @Nullable Step below, int child) {
    int size() {
      return shape.vertices().length;
    }
  }

  private final Tables tables;
  private final boolean forward;
  private final Scratch scratch;
  private final int start;
  private Step top;

  /** Read together with the top cell's shape, so that the processor waits for both at once. */
  private Weights topWeights;

  private long least;

  /** Starts at a vertex; {@code forward} finds times from it, and otherwise times to it. */
  Climb(Tables tables, long vertex, boolean forward, Scratch scratch) {
    this.tables = tables;
    this.forward = forward;
    this.scratch = scratch;
    Shape home = tables.shape(Names.home(vertex));
    topWeights = tables.weights(Names.home(vertex));
    top = new Step(home, scratch.unreached(home), null, -1);
    start = home.local(vertex);
    top.labels[start] = 0;
  }

  static long[] unreached(Shape shape) {
    long[] labels = new long[shape.vertices().length];
    Arrays.fill(labels, Times.NEVER);
    return labels;
  }

  Step top() {
    return top;
  }

  long cell() {
    return top.shape.cell();
  }

  int level() {
    return Names.level(cell());
  }

  boolean isAtOpenCell() {
    return top.shape.open();
  }

  /** No label that it has yet to find is less than this. */
  long least() {
    return least;
  }

  private Times times(Weights weights) {
    return forward ? weights.up() : weights.down();
  }

  /** Settles the top cell, as far as labels below a bound go. */
  void sweep(long bound) {
    long[] labels = top.labels;
    int own = top.shape.own();
    int vertex = 0;
    while (vertex < own && labels[vertex] >= bound) {
      vertex++;
    }
    if (vertex == own) {
      return;
    }
    Times times = times(topWeights);
    Shape.Arcs arcs = top.shape.arcs();
    while (vertex < own) {
      int end = vertex + 1;
      if (labels[vertex] < bound) {
        int count = arcs.count(vertex);
        if (count > Times.LONG_ROW && arcs.joined()[end]) {
          int limit = Math.min(own, vertex + count - Times.LONG_ROW + 1);
          end = vertex + (arcs.groupEnd(vertex, limit) - vertex) / 2 * 2;
          sweepBlock(vertex, end, times, bound);
        } else {
          times.relax(
              arcs.start()[vertex],
              count,
              labels[vertex],
              arcs.heads(),
              arcs.headAt()[vertex],
              labels);
        }
      }
      vertex = end;
    }
  }

  /**
   * Follows the arcs of an even number of vertices in one group. Their heads' labels are first
   * lined up as the rows are, which lets the rows be added in as vectors.
   */
  private void sweepBlock(int first, int end, Times times, long bound) {
    Shape.Arcs arcs = top.shape.arcs();
    long[] labels = top.labels;
    int[] heads = arcs.heads();
    int firstHead = arcs.headAt()[first];
    int count = arcs.count(first);
    long[] lined = scratch.row(count);
    for (int j = 0; j < count; j++) {
      lined[j] = labels[heads[firstHead + j]];
    }
    for (int j = 0; j < end - first; j += 2) {
      int offset = arcs.start()[first + j + 1] - count;
      long label = j == 0 ? labels[first] : lined[j - 1];
      lined[j] = Math.min(lined[j], label + times.get(offset + j));
      if (Math.min(label, lined[j]) < bound) {
        times.fold(
            offset, label, arcs.start()[first + j + 2] - count, lined[j], lined, j + 1, count);
      }
    }
    for (int j = 0; j < count; j++) {
      labels[heads[firstHead + j]] = lined[j];
    }
  }

  /** Moves on from a settled cell, unless none of its boundary has a label below the bound. */
  boolean ascend(long bound) {
    Shape shape = top.shape;
    long lowest = Times.NEVER;
    for (int vertex = shape.own(); vertex < shape.real(); vertex++) {
      lowest = Math.min(lowest, top.labels[vertex]);
    }
    if (lowest >= bound) {
      return false;
    }
    least = lowest;
    Shape parent = tables.shape(shape.site().parent());
    topWeights = tables.weights(shape.site().parent());
    Shape.Children children = parent.children();
    int child = children.indexOf(shape.cell());
    long[] labels = scratch.unreached(parent);
    for (int i = 0, first = children.start()[child], size = children.size(child); i < size; i++) {
      labels[children.vertices()[first + i]] = top.labels[shape.own() + i];
    }
    top = new Step(parent, labels, top, child);
    return true;
  }

  /** Climbs as far as labels below a bound go, or to the first open cell. */
  Climb finish(long bound) {
    while (!isAtOpenCell()) {
      sweep(bound);
      if (!ascend(bound)) {
        break;
      }
    }
    return this;
  }

  /** The arcs between the climb's vertex and one of a step's, in the order of travel. */
  List<Hop> hops(Step from, int local) {
    List<Hop> hops = new ArrayList<>();
    Step step = from;
    int vertex = local;
    while (step.below != null || vertex != start) {
      Step below = step.below;
      int position = below == null ? -1 : step.shape.positionIn(step.child, vertex);
      if (below != null
          && position >= 0
          && below.labels[below.shape.own() + position] == step.labels[vertex]) {
        vertex = below.shape.own() + position;
        step = below;
      } else {
        int lower = labelledBy(step, vertex);
        long time = step.labels[vertex] - step.labels[lower];
        hops.add(
            forward
                ? new Hop(step.shape, lower, vertex, time)
                : new Hop(step.shape, vertex, lower, time));
        vertex = lower;
      }
    }
    return forward ? hops.reversed() : hops;
  }

  /** Finding this afterwards spares the nine lookups in ten that want no path from noting it. */
  private int labelledBy(Step step, int vertex) {
    Shape.Arcs arcs = step.shape.arcs();
    Times times = times(tables.weights(step.shape.cell()));
    long label = step.labels[vertex];
    for (int i = arcs.belowStart()[vertex]; i < arcs.belowStart()[vertex + 1]; i++) {
      int group = arcs.below()[i];
      int fromEnd = arcs.fromEnd(group, vertex);
      for (int lower = group, end = arcs.groupEnd(group, vertex); lower < end; lower++) {
        if (step.labels[lower] <= label
            && step.labels[lower] + times.get(arcs.start()[lower + 1] - fromEnd) == label) {
          return lower;
        }
      }
    }
    throw new IllegalStateException(
        "no arc gives vertex " + vertex + " of cell " + step.shape.cell() + " its time " + label);
  }
}
