package meridian.index.search;

import java.util.OptionalLong;
import meridian.graph.Copy;
import meridian.index.Nodes;
import meridian.index.ReachPage;
import meridian.index.Tables;
import meridian.index.Zones;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Times;

/**
 * One page of the vertices that an origin reaches. It goes down the tree, settling each cell in one
 * pass from its boundary, and leaves out the subtrees that are beyond the limit or on earlier
 * pages. The start of a best route is a best route too, so no time within a subtree is less than
 * all of those on its boundary, even where zones make the best route a slower one.
 */
public final class Reach {
  private static final long FROM_THE_START = -1;

  private final Tables tables;
  private final Zones zones;
  private final Standing origin;
  private final long bound;
  private final Spread spread;

  /**
   * The cell of a single origin, which is within reach even if its ancestors' boundaries are not.
   */
  private final long originCell;

  private final ReachList reached;
  private long resumeAt;

  /**
   * Lists up to {@code most} vertices whose times are below a bound.
   *
   * @param firstVertex empty for the first page
   */
  public static ReachPage page(
      Nodes nodes, Standing origin, long bound, OptionalLong firstVertex, int most) {
    ReachList all = list(nodes, origin, bound, firstVertex, most);
    for (long id : new Zones(nodes).separateMembers(origin)) {
      var single =
          new Standing(0, origin.name(), new long[] {id}, new long[] {nodes.start(id)}, -1);
      all = all.merged(list(nodes, single, bound, firstVertex, most));
    }
    return all.toPage();
  }

  private static ReachList list(
      Nodes nodes, Standing origin, long bound, OptionalLong firstVertex, int most) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
      var reach = new Reach(nodes, origin, bound, most, room);
      reach.resumeAt = firstVertex.orElse(FROM_THE_START);
      reach.visit(nodes.tables().shape(nodes.catalog().root()), new long[0]);
      return reach.reached;
    }
  }

  private Reach(Nodes nodes, Standing origin, long bound, int most, SearchRoom.Loan room) {
    long root = nodes.catalog().root();
    this.tables = nodes.tables();
    this.zones = new Zones(nodes);
    this.origin = origin;
    this.bound = bound;
    this.reached = new ReachList(most);
    this.originCell = origin.isSet() ? root : Names.home(origin.members()[0]);
    this.spread =
        origin.isSet()
            ? Spread.fromSet(tables, origin.source(), root, zones.costBound(bound), room)
            : Spread.from(tables, origin.members()[0], zones.costBound(bound), room);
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
    for (int child = 0; child < children.cells().length && !reached.isFull(); child++) {
      long cell = children.cells()[child];
      if (resumeAt != FROM_THE_START && cell < Names.home(resumeAt)) {
        continue;
      }
      long[] around = new long[children.size(child)];
      long least = Times.NEVER;
      for (int i = 0; i < around.length; i++) {
        around[i] = labels[children.vertices()[children.start()[child] + i]];
        least = Math.min(least, zones.time(around[i]));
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
    // Cells are listed before their children, and all of one subtree before the next.
    long cellPlace =
        Names.cell(
            Names.number(shape.site().firstCell()), Names.MAX_LEVEL - Names.level(shape.cell()));
    for (int i = firstNative; i < nativeIds.length && !reached.isFull(); i++) {
      long cost = Copy.isCopy(nativeIds[i]) ? Times.NEVER : labels[shape.natives()[i]];
      long time = zones.time(cost);
      if (time < bound && (time == cost || !isBanned(cost, Names.vertex(shape.cell(), i)))) {
        reached.add(Names.vertex(cellPlace, i), nativeIds[i], time);
      }
    }
  }

  private boolean isBanned(long cost, long vertex) {
    return zones.bans(cost, () -> zones.networks(origin), () -> zones.networks(vertex));
  }
}
