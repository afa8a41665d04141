package meridian.index.search;

import java.util.stream.IntStream;
import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Times;

/**
 * The upward half of every route from the nearest of any vertices, which need no source in the
 * index. A closed cell's labels are worked out anew when asked for, so few are held at a time.
 */
final class JointClimb implements Upward {
  private final Tables tables;
  private final Members members;
  private final Frontier frontier;
  private final Scratch scratch = new Scratch();

  JointClimb(Tables tables, long root, Members members, SearchRoom.Loan room) {
    this.tables = tables;
    this.members = members;
    frontier = new Frontier(tables, true, new Frontier.Meeting(Times.NEVER), room);
    seedOpenCells(tables.cell(root));
    frontier.exhaust();
  }

  private void seedOpenCells(CellRows rows) {
    if (rows.open) {
      frontier.seed(step(rows, IntStream.range(0, rows.size).toArray()));
      children(rows).forEach(child -> seedOpenCells(tables.cell(rows.childCells[child])));
    }
  }

  @Override
  public long[] labels(CellRows rows) {
    if (rows.open) {
      return frontier.times(rows.cell);
    }
    Climb.Step step = step(rows, new int[] {0});
    Sweep.run(step, true, Times.NEVER, scratch);
    tables.phantoms().unreach(step.rows(), step.labels());
    return step.labels();
  }

  /** A cell with the labels of its own members, and those that its closed children bring. */
  private Climb.Step step(CellRows rows, int[] seeds) {
    long[] labels = Climb.unreached(rows.shape);
    members.in(rows).forEach(member -> labels[rows.natives[Names.index(member)]] = 0);
    for (int child : children(rows).toArray()) {
      CellRows below = tables.cell(rows.childCells[child]);
      long[] brought = below.open ? new long[0] : labels(below);
      for (int vertex = below.own; vertex < brought.length; vertex++) {
        int same = rows.childVertices[rows.childStart[child] + vertex - below.own];
        labels[same] = Math.min(labels[same], brought[vertex]);
      }
    }
    return new Climb.Step(rows, labels, null, null, seeds, labels);
  }

  private IntStream children(CellRows rows) {
    return IntStream.range(0, rows.childCells.length)
        .filter(child -> members.anyUnder(rows, child));
  }
}
