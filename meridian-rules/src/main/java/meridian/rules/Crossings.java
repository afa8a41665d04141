package meridian.rules;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Finds a cell's clique as a multi-level overlay does: one search from each boundary vertex. */
final class Crossings {
  interface Entries {
    void store(int entry, long time);
  }

  private static final int VERTEX_BITS = 16;

  private final Shape shape;
  private final int[] weights;
  private final IntFunction<Times> childCliques;
  private final long[] times;
  private final int[] cameAcross;

  /** For each vertex, pairs of a child that it borders and its position there. */
  private final int[][] borders;

  private long[] heap = new long[256];
  private int heapSize;

  Crossings(Shape shape, int[] weights, IntFunction<Times> childCliques) {
    this.shape = shape;
    this.weights = weights;
    this.childCliques = childCliques;
    times = new long[shape.vertices().length];
    cameAcross = new int[times.length];
    borders = new int[times.length][];
    Arrays.fill(borders, new int[0]);
    Shape.Children children = shape.children();
    for (int child = 0; child < children.cells().length; child++) {
      for (int i = 0; i < children.size(child); i++) {
        int vertex = children.vertices()[children.start()[child] + i];
        int[] more = Arrays.copyOf(borders[vertex], borders[vertex].length + 2);
        more[more.length - 2] = child;
        more[more.length - 1] = i;
        borders[vertex] = more;
      }
    }
  }

  void fill(Entries entries) {
    int own = shape.own();
    int columns = shape.real() - own;
    for (int from = own; from < times.length; from++) {
      search(from);
      for (int to = own; to < shape.real(); to++) {
        entries.store((from - own) * columns + to - own, times[to]);
      }
    }
  }

  private void search(int start) {
    Arrays.fill(times, Times.NEVER);
    offer(start, 0, -1);
    Shape.Edges edges = shape.edges();
    Shape.Arcs arcs = shape.arcs();
    Shape.Children children = shape.children();
    while (heapSize > 0) {
      long next = pop();
      int vertex = (int) (next & ((1 << VERTEX_BITS) - 1));
      long time = next >>> VERTEX_BITS;
      if (time > times[vertex]) {
        continue;
      }
      for (int p = edges.start()[vertex]; p < edges.start()[vertex + 1]; p++) {
        offer(edges.heads()[p], time + (weights[2 * p] & Times.NEVER), -1);
      }
      for (int i = arcs.belowStart()[vertex]; i < arcs.belowStart()[vertex + 1]; i++) {
        int lower = arcs.below()[i];
        if (times[lower] > time) {
          offer(lower, time + (weights[edges.slot(vertex, lower)] & Times.NEVER), -1);
        }
      }
      for (int i = 0; i < borders[vertex].length; i += 2) {
        int child = borders[vertex][i];
        if (child != cameAcross[vertex]) {
          Times clique = childCliques.apply(child);
          int columns = children.real()[child];
          int row = borders[vertex][i + 1] * columns;
          int first = children.start()[child];
          for (int j = 0; j < columns; j++) {
            offer(children.vertices()[first + j], time + clique.get(row + j), child);
          }
        }
      }
    }
  }

  private void offer(int vertex, long time, int child) {
    if (time >= times[vertex]) {
      return;
    }
    times[vertex] = time;
    cameAcross[vertex] = child;
    if (heapSize == heap.length) {
      heap = Arrays.copyOf(heap, 2 * heapSize);
    }
    long entry = time << VERTEX_BITS | vertex;
    int at = heapSize++;
    while (at > 0 && heap[(at - 1) / 2] > entry) {
      heap[at] = heap[(at - 1) / 2];
      at = (at - 1) / 2;
    }
    heap[at] = entry;
  }

  private long pop() {
    long least = heap[0];
    long last = heap[--heapSize];
    int at = 0;
    while (2 * at + 1 < heapSize) {
      int child = 2 * at + 1;
      if (child + 1 < heapSize && heap[child + 1] < heap[child]) {
        child++;
      }
      if (heap[child] >= last) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = last;
    return least;
  }
}
