package meridian.index;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import meridian.rules.Closure;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Weights;

/** The graph's own edges by vertex, for one search in one direction. Closed edges count too. */
public final class Adjacency {
  private static final int ABSENT = -1;

  private final Tables tables;
  private final boolean forward;

  /**
   * Where a cell's edges lead the search.
   *
   * @param first for each of the cell's vertices, where its steps begin; last, their count
   * @param closed by vertex, since a closed edge may have left the cell's shape
   */
  private record Steps(int[] first, long[] next, LongObjectHashMap<LongArrayList> closed) {}

  private final LongObjectHashMap<Steps> stepsByCell = new LongObjectHashMap<>();

  public Adjacency(Tables tables, boolean forward) {
    this.tables = tables;
    this.forward = forward;
  }

  /** Shows the other end of each edge that leads the search on from a vertex. */
  public void forEachStep(long vertex, LongConsumer next) {
    Phantoms phantoms = tables.phantoms();
    stepsBelow(
        owner(vertex),
        vertex,
        other -> {
          if (!phantoms.has(other)) next.accept(other);
        });
  }

  /** Whether a cell has an edge that was loaded or added, be it open or closed. */
  public static boolean hasEdge(Shape shape, Weights weights, long from, long to) {
    int slot = shape.slot(from, to);
    return (slot >= 0 && isUsed(shape, weights, slot))
        || weights.allClosures().stream()
            .anyMatch(one -> one.from() == from && one.to() == to && one.beneath() != ABSENT);
  }

  private static boolean isUsed(Shape shape, Weights weights, int slot) {
    return shape.edges().loaded()[slot] != ABSENT || weights.edges()[slot] != ABSENT;
  }

  /** All of a vertex's edges lie under this cell: its home, unless an added edge has lifted it. */
  private Shape owner(long vertex) {
    Shape cell = tables.shape(Names.home(vertex));
    while (cell.local(vertex) >= cell.own()) {
      cell = tables.shape(cell.site().parent());
    }
    return cell;
  }

  private void stepsBelow(Shape cell, long vertex, LongConsumer next) {
    Steps steps = stepsIn(cell);
    int local = localIn(cell, vertex);
    for (int step = steps.first[local]; step < steps.first[local + 1]; step++) {
      next.accept(steps.next[step]);
    }
    LongArrayList closed = steps.closed.get(vertex);
    if (closed != null) {
      Arrays.stream(closed.buffer, 0, closed.size()).forEach(next);
    }
    long[] children = cell.children().cells();
    for (int child = 0; child < children.length; child++) {
      if (cell.positionIn(child, local) >= 0) {
        stepsBelow(tables.shape(children[child]), vertex, next);
      }
    }
  }

  /** A shape has no index of the vertices that were lifted into it. */
  private static int localIn(Shape cell, long vertex) {
    int local = cell.local(vertex);
    return local >= 0
        ? local
        : IntStream.range(0, cell.own())
            .filter(own -> cell.vertices()[own] == vertex)
            .findAny()
            .orElseThrow();
  }

  private Steps stepsIn(Shape cell) {
    Steps steps = stepsByCell.get(cell.cell());
    if (steps == null) {
      steps = read(cell, tables.weights(cell.cell()));
      stepsByCell.put(cell.cell(), steps);
    }
    return steps;
  }

  /** Each vertex's steps are filled in from the last place to the first. */
  private Steps read(Shape cell, Weights weights) {
    int[] first = new int[cell.vertices().length + 1];
    forEachEdge(cell, weights, (from, _) -> first[from]++);
    for (int vertex = 1; vertex < first.length; vertex++) {
      first[vertex] += first[vertex - 1];
    }
    long[] next = new long[first[first.length - 1]];
    forEachEdge(cell, weights, (from, to) -> next[--first[from]] = cell.vertices()[to]);
    var closed = new LongObjectHashMap<LongArrayList>();
    for (Closure closure : weights.allClosures()) {
      if (closure.beneath() != ABSENT) {
        add(closed, closure.from(), closure.to());
      }
    }
    return new Steps(first, next, closed);
  }

  /** Shows each edge in the direction of the search, by its ends' numbers in the cell. */
  private void forEachEdge(Shape cell, Weights weights, IntIntProcedure out) {
    Shape.Edges edges = cell.edges();
    int real = cell.real();
    for (int low = 0; low < real; low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        int high = edges.heads()[slot / 2];
        if (high < real && isUsed(cell, weights, slot)) {
          boolean up = (slot % 2 == 0) == forward;
          out.apply(up ? low : high, up ? high : low);
        }
      }
    }
  }

  private void add(LongObjectHashMap<LongArrayList> steps, long tail, long head) {
    long from = forward ? tail : head;
    if (!steps.containsKey(from)) {
      steps.put(from, new LongArrayList());
    }
    steps.get(from).add(forward ? head : tail);
  }
}
