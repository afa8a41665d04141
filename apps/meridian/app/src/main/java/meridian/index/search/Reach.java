package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import java.util.OptionalLong;
import meridian.graph.Copy;
import meridian.index.ReachPage;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Times;

/**
 * One page of the vertices that an origin reaches. It goes down the tree, settling each cell in one
 * pass from its boundary, and leaves out the subtrees that are beyond the limit or on earlier
 * pages.
 */
public final class Reach {
  private static final long FROM_THE_START = -1;

  private final Tables tables;
  private final long bound;
  private final int most;
  private final Spread spread;

  /**
   * The cell of a single origin, which is within reach even if its ancestors' boundaries are not.
   */
  private final long originCell;

  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList times = new LongArrayList();
  private long resumeAt = FROM_THE_START;
  private OptionalLong next = OptionalLong.empty();

  public Reach(
      Tables tables, Standing origin, long root, long bound, int most, SearchRoom.Loan room) {
    this.tables = tables;
    this.bound = bound;
    this.most = most;
    this.originCell = origin.isSet() ? root : Names.home(origin.members()[0]);
    this.spread =
        origin.isSet()
            ? Spread.fromSet(tables, origin.source(), root, bound, room)
            : Spread.from(tables, origin.members()[0], bound, room);
  }

  public ReachPage page(long root, OptionalLong firstVertex) {
    resumeAt = firstVertex.orElse(FROM_THE_START);
    visit(tables.shape(root), new long[0]);
    return new ReachPage(ids.toArray(), times.toArray(), next);
  }

  private void visit(Shape shape, long[] boundary) {
    long[] labels = settle(shape, boundary);
    if (resumeAt == FROM_THE_START) {
      list(shape, labels, 0);
    } else if (Names.home(resumeAt) == shape.cell()) {
      list(shape, labels, Names.index(resumeAt));
      resumeAt = FROM_THE_START;
    }
    Shape.Children children = shape.children();
    for (int child = 0; child < children.cells().length && next.isEmpty(); child++) {
      long cell = children.cells()[child];
      if (resumeAt != FROM_THE_START && cell < Names.home(resumeAt)) {
        continue;
      }
      long[] around = new long[children.size(child)];
      long least = Times.NEVER;
      for (int i = 0; i < around.length; i++) {
        around[i] = labels[children.vertices()[children.start()[child] + i]];
        least = Math.min(least, around[i]);
      }
      long firstCell = child == 0 ? shape.site().firstCell() : children.cells()[child - 1] + 1;
      if (least < bound || (originCell >= firstCell && originCell <= cell)) {
        visit(tables.shape(cell), around);
      }
      resumeAt = FROM_THE_START;
    }
  }

  private long[] settle(Shape shape, long[] boundary) {
    long[] climbed = spread.labels(shape.cell(), shape.open());
    long[] labels = climbed == null ? Climb.unreached(shape) : climbed;
    if (shape.open()) {
      return labels;
    }
    for (int i = 0; i < boundary.length; i++) {
      labels[shape.own() + i] = Math.min(labels[shape.own() + i], boundary[i]);
    }
    Shape.Arcs arcs = shape.arcs();
    Times down = tables.weights(shape.cell()).down();
    for (int vertex = shape.own() - 1; vertex >= 0; vertex--) {
      long least = labels[vertex];
      for (int j = 0; j < arcs.count(vertex); j++) {
        long head = labels[arcs.heads()[arcs.headAt()[vertex] + j]];
        least = Math.min(least, head + down.get(arcs.start()[vertex] + j));
      }
      labels[vertex] = least;
    }
    return labels;
  }

  private void list(Shape shape, long[] labels, int firstNative) {
    long[] nativeIds = tables.places(shape.cell()).ids();
    for (int i = firstNative; i < nativeIds.length && next.isEmpty(); i++) {
      long time = Copy.isCopy(nativeIds[i]) ? Times.NEVER : labels[shape.natives()[i]];
      if (time < bound && ids.size() == most) {
        next = OptionalLong.of(nativeIds[i]);
      } else if (time < bound) {
        ids.add(nativeIds[i]);
        times.add(time);
      }
    }
  }
}
