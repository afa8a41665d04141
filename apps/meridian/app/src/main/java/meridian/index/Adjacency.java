package meridian.index;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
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

  /** For each cell that has been read, where its edges lead the search from each vertex. */
  private final LongObjectHashMap<LongObjectHashMap<LongArrayList>> stepsByCell =
      new LongObjectHashMap<>();

  public Adjacency(Tables tables, boolean forward) {
    this.tables = tables;
    this.forward = forward;
  }

  /** Shows the other end of each edge that leads the search on from a vertex. */
  public void forEachStep(long vertex, LongConsumer next) {
    stepsBelow(owner(vertex), vertex, next);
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
    LongArrayList steps = stepsIn(cell).get(vertex);
    if (steps != null) {
      Arrays.stream(steps.buffer, 0, steps.size()).forEach(next);
    }
    long[] children = cell.children().cells();
    int local = localIn(cell, vertex);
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

  private LongObjectHashMap<LongArrayList> stepsIn(Shape cell) {
    LongObjectHashMap<LongArrayList> known = stepsByCell.get(cell.cell());
    if (known != null) {
      return known;
    }
    var steps = new LongObjectHashMap<LongArrayList>();
    Weights weights = tables.weights(cell.cell());
    Shape.Edges edges = cell.edges();
    for (int low = 0; low < cell.real(); low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        int high = edges.heads()[slot / 2];
        if (high < cell.real() && isUsed(cell, weights, slot)) {
          boolean up = slot % 2 == 0;
          add(steps, cell.vertices()[up ? low : high], cell.vertices()[up ? high : low]);
        }
      }
    }
    for (Closure closure : weights.allClosures()) {
      if (closure.beneath() != ABSENT) {
        add(steps, closure.from(), closure.to());
      }
    }
    stepsByCell.put(cell.cell(), steps);
    return steps;
  }

  private void add(LongObjectHashMap<LongArrayList> steps, long tail, long head) {
    long from = forward ? tail : head;
    if (!steps.containsKey(from)) {
      steps.put(from, new LongArrayList());
    }
    steps.get(from).add(forward ? head : tail);
  }
}
