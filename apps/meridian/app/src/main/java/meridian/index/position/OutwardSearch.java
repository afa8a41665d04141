package meridian.index.position;

import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import meridian.graph.Earth;
import meridian.index.Tables;

/**
 * Visits segments or vertices in about the order of their distances from a position. The tree of
 * cells, with a box around each subtree and a {@link SegmentIndex} in each cell, is its R-tree.
 */
abstract class OutwardSearch {
  /** A little less than it is, so that no rounding to a float makes a distance too large. */
  private static final double METRES_PER_UNIT = Earth.METRES_PER_DEGREE / 1.000_001e6;

  /** Some subtrees, runs or segments that wait. It takes one place in the queue for all. */
  private static final class Group implements Comparable<Group> {
    final float[] distances;
    final IntConsumer open;
    int nearest;
    float least;

    Group(float[] distances, IntConsumer open) {
      this.distances = distances;
      this.open = open;
    }

    /** False if all have been opened. */
    boolean findNearest() {
      least = Float.POSITIVE_INFINITY;
      for (int i = 0; i < distances.length; i++) {
        if (distances[i] < least) {
          least = distances[i];
          nearest = i;
        }
      }
      return least < Float.POSITIVE_INFINITY;
    }

    @Override
    public int compareTo(Group other) {
      return Float.compare(least, other.least);
    }
  }

  final Tables tables;

  /** In metres. Nothing that lies farther away is of interest any more. */
  double farthest;

  private final int longitude;
  private final int latitude;
  private final PriorityQueue<Group> queue = new PriorityQueue<>(32);

  OutwardSearch(Tables tables, int longitude, int latitude, double radius) {
    this.tables = tables;
    this.longitude = longitude;
    this.latitude = latitude;
    this.farthest = radius;
  }

  abstract SegmentIndex indexOf(CellGeometry cell);

  /** Looks at an entry of a cell's index, by its number, and may lower {@link #farthest}. */
  abstract void visit(CellGeometry cell, int number);

  final void run(long root) {
    openCell(root);
    while (!queue.isEmpty() && queue.element().least * METRES_PER_UNIT <= farthest) {
      Group group = queue.remove();
      int nearest = group.nearest;
      group.distances[nearest] = Float.POSITIVE_INFINITY;
      group.open.accept(nearest);
      enqueue(group);
    }
  }

  private void enqueue(Group group) {
    if (group.findNearest() && group.least * METRES_PER_UNIT <= farthest) {
      queue.add(group);
    }
  }

  private void openCell(long name) {
    CellGeometry cell = tables.geometry(name);
    SegmentIndex index = indexOf(cell);
    int children = cell.children.length;
    double eastScale = Box.at(cell.boxes, children).leastEastScale(latitude);
    var within = index.new Distances(longitude, latitude, eastScale);
    float[] distances = new float[children + index.runCount()];
    for (int child = 0; child < children; child++) {
      distances[child] = (float) Box.at(cell.boxes, child).gapTo(longitude, latitude, eastScale);
    }
    for (int run = 0; run < index.runCount(); run++) {
      distances[children + run] = (float) within.toRun(run);
    }
    IntConsumer open =
        part -> {
          if (part < children) {
            openCell(cell.children[part]);
          } else {
            int run = part - children;
            enqueue(new Group(within.toSegments(run), i -> visit(cell, index.number(run, i))));
          }
        };
    enqueue(new Group(distances, open));
  }
}
