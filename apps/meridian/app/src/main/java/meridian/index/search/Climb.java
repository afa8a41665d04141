package meridian.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import meridian.index.CellRows;
import meridian.index.Phantoms;
import meridian.index.Tables;
import meridian.index.region.Far;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * One end of a lookup, on its way up through the cells above its vertex. It needs no queue: arcs
 * lead to later vertices, so one pass over a cell in order settles it.
 */
public final class Climb {
  /**
   * The times between the climb's vertex and the vertices of one cell, over lower vertices only.
   *
   * @param labels may go on past the cell's vertices; an open cell is large and is not swept, so
   *     there they are only those of the vertices at which the climb came in
   * @param ascent from the child that the climb came through; if there is one but no step {@code
   *     below}, that child is in another region
   * @param seeds the vertices at which the climb began, if it did so in this cell
   * @param seedTimes the labels with which those began
   */
  public record Step(
      CellRows rows,
      long[] labels,
      @Nullable Step below,
      @Nullable Ascent ascent,
      int[] seeds,
      long[] seedTimes) {
    private static final int[] NO_SEEDS = {};

    Step(CellRows rows, long[] labels, @Nullable Step below, Ascent ascent) {
      this(rows, labels, below, ascent, NO_SEEDS, Terminal.NONE.times());
    }

    /** Begins in a cell. {@code unreached} is asked for labels unless that is open. */
    static Step first(
        CellRows rows, int[] seeds, long[] times, Function<CellRows, long[]> unreached) {
      long[] labels = rows.open ? times : unreached.apply(rows);
      for (int i = 0; i < seeds.length && !rows.open; i++) {
        labels[seeds[i]] = times[i];
      }
      return new Step(rows, labels, null, null, seeds, times);
    }

    /** Which of the cell's children the climb came through, or -1. */
    public int child() {
      return ascent == null ? -1 : ascent.child;
    }

    int lowestSeed() {
      int lowest = Integer.MAX_VALUE;
      for (int seed : seeds) {
        lowest = Math.min(lowest, seed);
      }
      return lowest;
    }

    public Shape shape() {
      return rows.shape;
    }

    int size() {
      return rows.size;
    }

    int labelCount() {
      return rows.open ? labels.length : rows.size;
    }

    /** The vertex that one of the labels is for. */
    int vertexOf(int label) {
      if (!rows.open) {
        return label;
      }
      return ascent == null ? seeds[label] : ascent.plan[label];
    }

    /** Of a vertex that has one. */
    long labelOf(int vertex) {
      return labels[
          !rows.open
              ? vertex
              : ascent == null ? seedAt(vertex) : shape().positionIn(child(), vertex)];
    }

    /** Which of the seeds a vertex is, or -1. */
    int seedAt(int vertex) {
      int seed = seeds.length - 1;
      while (seed >= 0 && seeds[seed] != vertex) {
        seed--;
      }
      return seed;
    }

    /** Whether a vertex still has the label with which the climb began there. */
    boolean beginsAt(int vertex) {
      int seed = seedAt(vertex);
      return seed >= 0 && seedTimes[seed] == labelOf(vertex);
    }

    /** A vertex's number in the step below, if it had its label there already, and else -1. */
    int sameBelow(int vertex) {
      int position = below == null ? -1 : shape().positionIn(child(), vertex);
      return below != null
              && position >= 0
              && below.labels[below.rows.own + position] == labelOf(vertex)
          ? below.rows.own + position
          : -1;
    }

    /**
     * The lower vertex whose arc gave a label, or -1. Finding this afterwards spares the nine
     * lookups in ten that want no path from noting it.
     */
    int labelledBy(int vertex, boolean forward) {
      Shape.Arcs arcs = shape().arcs();
      Times times = rows.times(forward);
      long label = labels[vertex];
      for (int i = arcs.belowStart()[vertex]; i < arcs.belowStart()[vertex + 1]; i++) {
        int group = arcs.below()[i];
        int fromEnd = arcs.fromEnd(group, vertex);
        for (int lower = group, end = arcs.groupEnd(group, vertex); lower < end; lower++) {
          if (labels[lower] <= label
              && labels[lower] + times.get(arcs.start()[lower + 1] - fromEnd) == label) {
            return lower;
          }
        }
      }
      return -1;
    }
  }

  private final Tables tables;
  private final Phantoms phantoms;
  private final boolean forward;
  private final Scratch scratch;

  /** Its number as the owner of the scratch's labels, unless its steps are kept. */
  private final int owner;

  /** The steps that an origin's earlier lookups have settled; else null. */
  private final KeptClimbs.@Nullable Kept kept;

  private final long keptBound;

  /** The last cell that it has looked ahead to. */
  private @Nullable CellRows ahead;

  private Step top;
  private long least;

  /** {@code forward} finds times from the terminal, and otherwise times to it. */
  public Climb(Tables tables, Terminal end, boolean forward, Scratch scratch) {
    this(tables, end, forward, null, scratch);
  }

  /** With {@code far}, a climb from one vertex starts in the top, from the labels of its region. */
  Climb(Tables tables, Terminal end, boolean forward, Far.@Nullable Start far, Scratch scratch) {
    this.tables = tables;
    phantoms = tables.phantoms();
    this.forward = forward;
    this.scratch = scratch;
    this.owner = scratch.take();
    this.kept = null;
    this.keptBound = 0;
    top = first(end, far);
  }

  /** Starts at a single origin, and adds to its kept steps, which are settled below a bound. */
  Climb(
      Tables tables, KeptClimbs.Kept origin, long bound, Far.@Nullable Start far, Scratch scratch) {
    this.tables = tables;
    phantoms = tables.phantoms();
    this.forward = true;
    this.scratch = scratch;
    this.owner = 0;
    this.kept = origin;
    this.keptBound = bound;
    long vertex = origin.origin().members()[0];
    long cell = far == null ? Names.home(vertex) : far.cell();
    Step known = origin.stepIn(cell);
    top = known != null ? known : keep(first(Terminal.of(vertex), far), origin);
  }

  private Step first(Terminal end, Far.@Nullable Start far) {
    if (far != null) {
      Far.Entrance entrance = far.await();
      CellRows parent = tables.cell(entrance.parent().cell());
      long child = parent.childCells[entrance.child()];
      least = Arrays.stream(entrance.labels()).min().orElse(Times.NEVER);
      return entered(
          parent, tables.ascent(child).through(parent, child), entrance.labels(), 0, null);
    }
    CellRows home = tables.cell(end.cell());
    scratch.touched += Touch.forClimb(home, forward);
    lookAhead(home);
    Step first = Step.first(home, end.locals(home), end.times(), this::labelsFor);
    scratch.touched += Touch.forSweep(home, forward, first.lowestSeed());
    return first;
  }

  private Step above(Step below) {
    CellRows child = below.rows;
    CellRows parent =
        ahead != null && ahead.cell == child.parent ? ahead : tables.cell(child.parent);
    return entered(parent, child.ascent(parent, tables), below.labels, child.own, below);
  }

  /** The waits for the next cell pass while this one's arrays come in. */
  private void lookAhead(CellRows rows) {
    scratch.touched += Touch.forPlan(rows.lastAscent());
    ahead = rows.parent == Names.NO_CELL ? null : tables.cellAtHand(rows.parent);
  }

  /** A cell with the labels of one child's boundary, which begin at an offset. */
  private Step entered(
      CellRows parent, Ascent ascent, long[] boundary, int offset, @Nullable Step below) {
    if (parent.open) {
      long[] few = Arrays.copyOfRange(boundary, offset, offset + ascent.width);
      return new Step(parent, few, below, ascent);
    }
    lookAhead(parent);
    scratch.touched += Touch.forSweep(ascent, parent.narrowTimes(forward));
    long[] labels = labelsFor(parent);
    for (int i = 0; i < ascent.width; i++) {
      labels[ascent.plan[i]] = boundary[offset + i];
    }
    return new Step(parent, labels, below, ascent);
  }

  private long[] labelsFor(CellRows rows) {
    return kept == null ? scratch.unreached(rows) : unreached(rows.shape);
  }

  private Step keep(Step step, KeptClimbs.Kept origin) {
    if (!step.rows.open) {
      settle(step, keptBound);
    }
    origin.offer(step);
    return step;
  }

  public static long[] unreached(Shape shape) {
    long[] labels = new long[shape.vertices().length];
    Arrays.fill(labels, Times.NEVER);
    return labels;
  }

  public Step top() {
    requireOwnLabels();
    return top;
  }

  private void requireOwnLabels() {
    if (kept == null) {
      scratch.requireOwner(owner);
    }
  }

  public long cell() {
    return top.rows.cell;
  }

  int level() {
    return Names.level(cell());
  }

  boolean isAtOpenCell() {
    return top.rows.open;
  }

  /** No label that it has yet to find is less than this. */
  long least() {
    return least;
  }

  /** How many arcs the top cell has. */
  int arcCount() {
    return top.rows.arcCount;
  }

  /** Settles the top cell, as far as labels below a bound go. */
  public void sweep(long bound) {
    if (kept == null) {
      settle(top(), bound);
    }
  }

  private void settle(Step step, long bound) {
    Sweep.run(step, forward, bound, scratch);
    phantoms.unreach(step.rows, step.labels);
  }

  /** Moves on from a settled cell, unless none of its boundary has a label below the bound. */
  public boolean ascend(long bound) {
    CellRows rows = top().rows;
    long lowest = Times.NEVER;
    for (int vertex = rows.own; vertex < rows.real; vertex++) {
      lowest = Math.min(lowest, top.labels[vertex]);
    }
    if (lowest >= bound) {
      return false;
    }
    least = lowest;
    if (kept == null) {
      top = above(top);
      requireOwnLabels();
    } else {
      Step known = kept.stepIn(rows.parent);
      top = known != null ? known : keep(above(top), kept);
    }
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
  public List<Hop> hops(Step from, int local) {
    requireOwnLabels();
    List<Hop> hops = new ArrayList<>();
    Step step = from;
    int vertex = local;
    while (!step.beginsAt(vertex)) {
      int same = step.sameBelow(vertex);
      if (same >= 0) {
        vertex = same;
        step = Objects.requireNonNull(step.below);
      } else {
        int lower = step.shape().open() ? -1 : step.labelledBy(vertex, forward);
        if (lower < 0) {
          hops.add(entranceTo(step, vertex));
          break;
        }
        long time = step.labels[vertex] - step.labels[lower];
        hops.add(
            forward
                ? new Hop(step.shape(), lower, vertex, time)
                : new Hop(step.shape(), vertex, lower, time));
        vertex = lower;
      }
    }
    return forward ? hops.reversed() : hops;
  }

  private static Hop entranceTo(Step step, int vertex) {
    long label = step.labelOf(vertex);
    if (step.below != null || step.child() < 0) {
      throw new IllegalStateException(
          "no arc gives vertex "
              + vertex
              + " of cell "
              + step.shape().cell()
              + " its time "
              + label);
    }
    return new Hop(step.shape(), ~step.child(), vertex, label);
  }
}
