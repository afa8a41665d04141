package meridian.index.search;

import java.util.List;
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
 * One page of the vertices that an origin reaches. It leaves out the subtrees that are beyond the
 * limit or on earlier pages.
 */
public final class Reach implements Descent.Visitor {
  private static final long FROM_THE_START = -1;

  private final Tables tables;
  private final Zones zones;
  private final Standing origin;
  private final long bound;
  private final ReachList reached;
  private long resumeAt;

  /**
   * Lists up to {@code most} vertices whose times are below a bound.
   *
   * @param firstVertex empty for the first page
   */
  public static ReachPage page(
      Nodes nodes, Standing origin, long bound, OptionalLong firstVertex, int most) {
    var zones = new Zones(nodes);
    ReachList all = new ReachList(most);
    for (long[] group : groups(zones, origin)) {
      all = all.merged(list(nodes, origin, group, bound, firstVertex, most));
    }
    for (long id : zones.separateMembers(origin)) {
      var single =
          new Standing(0, origin.name(), new long[] {id}, new long[] {nodes.start(id)}, -1);
      all = all.merged(list(nodes, single, single.members(), bound, firstVertex, most));
    }
    return all.toPage();
  }

  private static List<long[]> groups(Zones zones, Standing origin) {
    return zones.exist() && origin.isSet()
        ? new MemberSearch(zones.nodes()).groups(origin.members())
        : List.of(origin.members());
  }

  private static ReachList list(
      Nodes nodes, Standing origin, long[] group, long bound, OptionalLong firstVertex, int most) {
    var reach = new Reach(nodes, origin, bound, most);
    reach.resumeAt = firstVertex.orElse(FROM_THE_START);
    var descent = new Descent(nodes, bound);
    if (group.length == 1) {
      descent.around(Terminal.of(group[0]), true, reach);
    } else if (group.length == origin.members().length) {
      descent.fromSet(origin.source(), reach);
    } else {
      descent.fromAny(new Members(group), reach);
    }
    return reach.reached;
  }

  private Reach(Nodes nodes, Standing origin, long bound, int most) {
    this.tables = nodes.tables();
    this.zones = new Zones(nodes);
    this.origin = origin;
    this.bound = bound;
    this.reached = new ReachList(most);
  }

  @Override
  public void visit(SettledCell cell) {
    Shape shape = cell.rows.shape;
    // At a later run, the cell in which the last page ended may be out of reach and left out.
    if (resumeAt == FROM_THE_START || Names.home(resumeAt) < shape.site().firstCell()) {
      list(shape, cell.costs, 0);
    } else if (Names.home(resumeAt) == shape.cell()) {
      list(shape, cell.costs, Names.index(resumeAt));
      resumeAt = FROM_THE_START;
    }
  }

  @Override
  public boolean enters(SettledCell parent, int child, boolean isNear) {
    return isNear
        && !reached.isFull()
        && (resumeAt == FROM_THE_START || parent.rows.childCells[child] >= Names.home(resumeAt));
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
