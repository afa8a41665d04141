package meridian.index.search;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Times;

/**
 * The routes between any one source and fixed targets. The source climbs, and its costs are carried
 * down towards the targets until they meet a {@link TargetCell} with a matrix. It is for one thread
 * at a time.
 */
final class OneToMany {
  /** Costs and lengths for the targets from {@code first} on. No lengths are wanted if empty. */
  private record Results(int first, long[] costs, double[] metres) {
    Results(TargetCell cell, boolean lengths) {
      this(cell.first, new long[cell.size()], new double[lengths ? cell.size() : 0]);
      Arrays.fill(costs, Times.NEVER);
    }
  }

  private final Tables tables;
  private final boolean forward;

  /** Those that a route can reach, in the order of their cells, and their numbers as given. */
  private final List<Terminal> targets;

  private final int[] numbers;
  private final TargetCell root;
  private final Scratch climbing = new Scratch();
  private final Scratch settling = new Scratch();
  private final Measuring measuring;

  /** The lengths for those rows of matrices that a best route has passed. */
  private final IdentityHashMap<long[], double[]> lengthsByRow = new IdentityHashMap<>();

  private final long[] least;

  /** For each of those costs, the position of the boundary that gave it. */
  private final long[] entrances;

  /**
   * Prepares for routes from the sources if {@code forward}, and otherwise to them.
   *
   * @param matrixBytes with less, each source settles more cells
   */
  OneToMany(
      Nodes nodes, boolean forward, List<Terminal> sources, List<Terminal> all, long matrixBytes) {
    this.tables = nodes.tables();
    this.forward = forward;
    measuring = new Measuring(tables);
    numbers = inOrderOfCells(all);
    targets = Arrays.stream(numbers).mapToObj(all::get).toList();
    least = new long[targets.size()];
    entrances = new long[targets.size()];
    root = new TargetCell(tables, nodes.catalog().root(), -1, targets, cells(targets), 0);
    int topLevel = Names.level(root.rows.cell);
    while (topLevel >= 0 && root.matrixBytes(topLevel) > matrixBytes) {
      topLevel--;
    }
    root.planMatrices(topLevel, sources.size(), cells(sources), false);
    root.fillMatrices(
        List.of(), target -> new Climb(tables, targets.get(target), !forward, climbing));
  }

  private static int[] inOrderOfCells(List<Terminal> all) {
    return IntStream.range(0, all.size())
        .filter(number -> !all.get(number).isEmpty())
        .mapToLong(number -> (long) Names.number(all.get(number).cell()) << Integer.SIZE | number)
        .sorted()
        .mapToInt(both -> (int) both)
        .toArray();
  }

  private static long[] cells(List<Terminal> terminals) {
    return terminals.stream().mapToLong(Terminal::cell).toArray();
  }

  ManyToMany.Row row(Terminal source, boolean lengths, int size) {
    var found = new Results(root, lengths);
    if (!source.isEmpty()) {
      try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
        Spread spread = Spread.of(tables, source, forward, Times.NEVER, room, climbing);
        visit(
            root,
            SettledCell.root(root.rows, root.passed, spread, forward, settling),
            source.cell(),
            found);
      }
    }
    var row = ManyToMany.Row.unreached(size, lengths);
    for (int target = 0; target < numbers.length; target++) {
      row.costs()[numbers[target]] = found.costs[target];
    }
    for (int target = 0; target < found.metres.length; target++) {
      row.metres()[numbers[target]] = found.metres[target];
    }
    return row;
  }

  private void visit(TargetCell cell, SettledCell settled, long sourceCell, Results out) {
    for (int target = cell.firstOwn; target < cell.end; target++) {
      arrive(target, settled, out);
    }
    for (TargetCell below : cell.children) {
      boolean isOutside = !below.rows.shape.site().spans(sourceCell);
      if (isOutside && below.hasMatrix()) {
        multiply(below, settled, out);
      } else if (!isOutside || isReached(below, settled)) {
        visit(below, settled.enter(below.child, below.rows, below.passed), sourceCell, out);
      }
    }
  }

  private static boolean isReached(TargetCell cell, SettledCell parent) {
    for (int position = 0; position < cell.boundarySize(); position++) {
      if (parent.costs[parent.onBoundary(cell.child, position)] < Times.NEVER) {
        return true;
      }
    }
    return false;
  }

  private void arrive(int target, SettledCell settled, Results out) {
    Terminal terminal = targets.get(target);
    int[] locals = terminal.locals(settled.rows);
    int at = target - out.first;
    int best = -1;
    for (int i = 0; i < locals.length; i++) {
      long cost = settled.costs[locals[i]] + terminal.times()[i];
      if (cost < out.costs[at]) {
        out.costs[at] = cost;
        best = i;
      }
    }
    if (best >= 0 && out.metres.length > 0) {
      out.metres[at] = settled.metres(locals[best], measuring) + terminal.metres()[best];
    }
  }

  private void multiply(TargetCell cell, SettledCell parent, Results out) {
    Arrays.fill(least, 0, cell.size(), Times.NEVER);
    for (int position = 0; position < cell.matrix.length; position++) {
      long cost = parent.costs[parent.onBoundary(cell.child, position)];
      if (cost < Times.NEVER && out.metres.length > 0) {
        lower(least, entrances, position, cost, cell.matrix[position]);
      } else if (cost < Times.NEVER) {
        lower(least, cost, cell.matrix[position]);
      }
    }
    System.arraycopy(least, 0, out.costs, cell.first - out.first, cell.size());
    if (out.metres.length > 0) {
      measure(cell, parent, out);
    }
  }

  /** The compiler uses vector instructions only because both arrays have the same index. */
  private static void lower(long[] least, long cost, long[] row) {
    for (int j = 0; j < row.length; j++) {
      least[j] = Math.min(least[j], cost + row[j]);
    }
  }

  /** The same, and it notes the position where that is no worse, without a branch. */
  private static void lower(long[] least, long[] entrances, long position, long cost, long[] row) {
    for (int j = 0; j < row.length; j++) {
      long sum = cost + row[j];
      long isWorse = (least[j] - sum) >> (Long.SIZE - 1);
      entrances[j] = position ^ ((position ^ entrances[j]) & isWorse);
      least[j] = Math.min(least[j], sum);
    }
  }

  /** Best routes enter a cell by few of its vertices, and only those are measured. */
  private void measure(TargetCell cell, SettledCell parent, Results out) {
    // To measure one of them works other products out.
    long[] ownEntrances = Arrays.copyOf(entrances, cell.size());
    var inside = new double[cell.matrix.length][];
    var outside = new double[cell.matrix.length];
    for (int j = 0, at = cell.first - out.first; j < cell.size(); j++, at++) {
      if (out.costs[at] < Times.NEVER) {
        int position = (int) ownEntrances[j];
        if (inside[position] == null) {
          inside[position] = lengthsFrom(cell, position);
          outside[position] = parent.metres(parent.onBoundary(cell.child, position), measuring);
        }
        out.metres[at] = outside[position] + inside[position][j];
      }
    }
  }

  private double[] lengthsFrom(TargetCell cell, int position) {
    double[] known = lengthsByRow.get(cell.matrix[position]);
    if (known == null) {
      var inside = new Results(cell, true);
      visit(
          cell,
          SettledCell.fromBoundary(cell.rows, cell.passed, position, forward, settling),
          Names.NO_CELL,
          inside);
      known = inside.metres;
      lengthsByRow.put(cell.matrix[position], known);
    }
    return known;
  }
}
