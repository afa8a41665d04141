package meridian.index.street;

import java.util.Arrays;
import meridian.graph.Copy;
import meridian.graph.Street;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.position.Atlas;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.traffic.Segment;
import meridian.rules.EdgeState;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Streets;
import meridian.rules.Weights;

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

  private final Nodes nodes;
  private final Tables tables;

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
    return new Junction(
        tables.require(Streets.class, Names.key(cell)),
        tables.places(cell).ids(),
        Names.index(vertex));
  }

  public Located spot(long node) {
    return new Atlas(tables, nodes.catalog().root()).spot(nodes.end(node));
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
    Shape shape = tables.shape(Names.entry(tail, head));
    int slot = shape.slot(tail, head);
    Weights weights = tables.weights(shape.cell());
    int millis = slot < 0 ? -1 : weights.edges()[slot];
    return millis < 0
        ? Weight.NONE
        : new Weight(millis, EdgeState.ofOpen(shape, weights, tail, head).hasLiveWeight());
  }

  /**
   * Whether restrictions and barriers let a car go on from one loaded segment to the next.
   *
   * @param vertex the copy that the car has come to; any other stands for all that it could be at
   */
  public boolean mayTurn(long vertex, long from, long via, long to) {
    Segment in = nodes.segment(from, via);
    Segment out = nodes.segment(via, to);
    if (in == null || out == null) {
      return false;
    }
    boolean isKnown = Arrays.stream(in.heads()).anyMatch(copy -> copy == vertex);
    return Arrays.stream(isKnown ? new long[] {vertex} : in.heads())
        .anyMatch(copy -> Arrays.stream(out.tails()).anyMatch(tail -> leadsTo(copy, tail)));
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
