package meridian.index.street;

import java.util.Arrays;
import meridian.graph.Copy;
import meridian.graph.Street;
import meridian.index.CellRows;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.traffic.Segment;
import meridian.rules.EdgeState;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Streets;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/** A map's roads as a driver meets them, at one run. A node is given by its id. */
public final class StreetView {
  /**
   * A segment's time in milliseconds, or -1 if it is closed or absent.
   *
   * @param live whether it comes from traffic, and not from the map
   */
  public record Weight(int millis, boolean live) {
    static final Weight NONE = new Weight(-1, false);
  }

  /** The rows of one cell's nodes. */
  private record Home(long cell, Streets streets, Places places) {}

  private final Nodes nodes;
  private final Tables tables;

  // A route stays in one cell for many segments. Threads may race for these, which never change.
  private @Nullable Home lastHome;
  private @Nullable CellRows lastRows;

  public StreetView(Nodes nodes) {
    this.nodes = nodes;
    this.tables = nodes.tables();
  }

  public Junction junction(long node) {
    return junctionAt(nodes.end(node));
  }

  /** The vertex may be a node's own, or one of its copies. */
  public Junction junctionAt(long vertex) {
    long cell = Names.home(vertex);
    Home home = lastHome;
    if (home == null || home.cell != cell) {
      home = new Home(cell, tables.require(Streets.class, Names.key(cell)), tables.places(cell));
      lastHome = home;
    }
    return new Junction(home.streets, home.places.ids(), Names.index(vertex));
  }

  /** The vertex at the far end of an arm. Most are found without a search for their ids. */
  public long beyond(Junction junction, int arm) {
    long near = junction.neighbourInCell(arm);
    return near >= 0 ? near : nodes.end(junction.neighbour(arm));
  }

  public Located spot(long node) {
    return spotAt(nodes.end(node));
  }

  public Located spotAt(long vertex) {
    long cell = Names.home(vertex);
    Home home = lastHome;
    return Located.at(
        home != null && home.cell == cell ? home.places : tables.places(cell), Names.index(vertex));
  }

  public RoadFilter aboveGround() {
    return (tail, _, _, to) -> {
      Junction junction = junctionAt(tail);
      return !junction.is(junction.armAlong(to.id()), Street.TUNNEL);
    };
  }

  public RoadFilter offMotorways() {
    return (tail, _, _, to) -> {
      Junction junction = junctionAt(tail);
      return junction.street(junction.armAlong(to.id())).kind() != Street.Kind.MOTORWAY;
    };
  }

  public RoadFilter connectedBothWays() {
    return (tail, head, _, _) ->
        !Copy.has(tables.label(tail), Copy.NO_WAY_IN)
            && !Copy.has(tables.label(head), Copy.NO_WAY_OUT);
  }

  /** Whether a vertex is at a node that can be reached, but not passed. */
  public boolean isBarrier(long vertex) {
    return Copy.has(tables.label(vertex), Copy.BARRIER);
  }

  /** The street that a point lies on. At a junction, that is the first which has a name. */
  public Street at(Snap point) {
    Junction junction = junction(point.from());
    Street found = Street.UNKNOWN;
    for (int arm = 0; arm < junction.armCount() && found.name().isEmpty(); arm++) {
      if (point.isNode() || junction.neighbour(arm) == point.to()) {
        found = junction.street(arm);
      }
    }
    return found;
  }

  private Weight weight(long from, long to) {
    Segment segment = nodes.segment(from, to);
    return segment == null || segment.tails().length == 0
        ? Weight.NONE
        : weightOfEdge(segment.tails()[0], segment.heads()[0]);
  }

  /** The same for two vertices that follow one another in a route, which is quicker. */
  public Weight weightBetween(long tail, long head) {
    Weight direct = weightOfEdge(tail, head);
    return direct.millis() >= 0 ? direct : weight(tables.id(tail), tables.id(head));
  }

  private Weight weightOfEdge(long tail, long head) {
    long cell = Names.entry(tail, head);
    CellRows rows = lastRows;
    if (rows == null || rows.cell != cell) {
      rows = tables.cell(cell);
      lastRows = rows;
    }
    int slot = rows.shape.slot(tail, head);
    int millis = slot < 0 ? -1 : rows.weights.edges()[slot];
    return millis < 0
        ? Weight.NONE
        : new Weight(
            millis, EdgeState.ofOpen(rows.shape, rows.weights, tail, head, slot).hasLiveWeight());
  }

  /**
   * Whether restrictions and barriers let a car that comes from a node leave by an arm.
   *
   * @param vertex the copy that the car has come to; any other stands for all that it could be at
   */
  public boolean mayTurn(long vertex, long from, Junction via, int arm) {
    int back = via.armAlong(from);
    long behind = back == Junction.NO_ARM ? nodes.end(from) : beyond(via, back);
    long[] arrivals = nodes.segmentBetween(behind, via.vertex()).heads();
    for (long copy : arrivals) {
      if (copy == vertex) arrivals = new long[] {vertex};
    }
    for (long tail : nodes.segmentBetween(via.vertex(), beyond(via, arm)).tails()) {
      for (long copy : arrivals) {
        if (leadsTo(copy, tail)) return true;
      }
    }
    return false;
  }

  /** A car that leaves a zone goes from one of a node's copies to another. */
  private boolean leadsTo(long copy, long other) {
    return copy == other
        || tables.shape(Names.entry(copy, other)).loaded(copy, other) == Weights.CROSSING;
  }

  /** A regional service fetches the other regions' cells along a route together. */
  public void prefetch(long[] vertices) {
    if (tables.far(nodes.catalog()) != null) {
      long[] cells = Arrays.stream(vertices).map(Names::home).distinct().toArray();
      tables.prefetchCells(cells);
      tables.prefetch(Streets.class, Arrays.stream(cells).map(Names::key).toArray());
    }
  }
}
