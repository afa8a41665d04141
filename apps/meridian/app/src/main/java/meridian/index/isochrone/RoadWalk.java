package meridian.index.isochrone;

import blackboard.client.BlackboardException;
import java.util.Arrays;
import meridian.graph.Copy;
import meridian.graph.Networks;
import meridian.index.CellRows;
import meridian.index.Homes;
import meridian.index.Nodes;
import meridian.index.Phantoms;
import meridian.index.Zones;
import meridian.index.position.Box;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.search.Descent;
import meridian.index.search.SettledCell;
import meridian.index.search.Terminal;
import meridian.index.traffic.Segment;
import meridian.rules.Shape;
import meridian.rules.Times;

/**
 * Shows the roads around a place, with the cost of the trip to or from each point of them. They are
 * those that a position can snap to, and so only vertices in a graph that is no map.
 */
final class RoadWalk implements Descent.Visitor {
  /** So many hold about 60 million edges, and take some seconds. */
  private static final int MAX_CELLS = 100_000;

  /** Takes straight roads, along which the cost changes evenly. */
  interface Canvas {
    /** Both costs are {@link Times#NEVER} if the road has no trip. */
    void draw(Located from, long fromCost, Located to, long toCost);

    /** Whether it wants the roads in a box, although none is within the bound. */
    boolean wantsAllIn(Box box);
  }

  /**
   * The place whose surroundings are shown.
   *
   * @param isPartway whether it lies along a segment; a node covers ground only by its roads
   * @param forward whether trips start there, and do not end there
   */
  record Centre(
      Located at, boolean isPartway, Terminal terminal, Networks networks, boolean forward) {}

  private final Nodes nodes;
  private final Zones zones;
  private final Homes homes;
  private final Centre centre;
  private final RoadFilter filter;
  private final Canvas canvas;
  private int cellCount;

  RoadWalk(Nodes nodes, Centre centre, RoadFilter filter, Canvas canvas) {
    this.nodes = nodes;
    this.zones = new Zones(nodes);
    this.homes = new Homes(nodes.tables());
    this.centre = centre;
    this.filter = filter;
    this.canvas = canvas;
  }

  /** Costs whose times are not below the bound may come out too high. */
  void run(long bound) {
    Terminal terminal = centre.terminal;
    for (int i = 0; centre.isPartway && i < terminal.vertices().length; i++) {
      canvas.draw(centre.at, 0, spot(terminal.vertices()[i]), terminal.times()[i]);
    }
    if (!terminal.isEmpty()) {
      new Descent(nodes, bound).around(terminal, centre.forward, this);
    }
  }

  @Override
  public boolean enters(SettledCell parent, int child, boolean isNear) {
    return isNear
        || canvas.wantsAllIn(Box.at(nodes.tables().places(parent.rows.cell).boxes(), child));
  }

  @Override
  public void visit(SettledCell cell) {
    if (++cellCount > MAX_CELLS) {
      throw new BlackboardException.Refused(
          BlackboardException.Reason.TOO_LARGE,
          "the isochrone covers too many roads; ask for fewer seconds");
    }
    CellRows rows = cell.rows;
    var spots = new Located[rows.real];
    Phantoms phantoms = nodes.tables().phantoms();
    Arrays.setAll(
        spots, vertex -> phantoms.has(rows.vertices[vertex]) ? null : spot(rows.vertices[vertex]));
    Shape.Edges edges = rows.shape.edges();
    for (int low = 0; low < rows.real; low++) {
      if (spots[low] == null) {
        continue;
      }
      if (!nodes.isMap()) {
        canvas.draw(spots[low], cell.costs[low], spots[low], cell.costs[low]);
        continue;
      }
      for (int pair = edges.start()[low]; pair < edges.start()[low + 1]; pair++) {
        int high = edges.heads()[pair];
        if (high < rows.real && spots[high] != null && spots[low].id() != spots[high].id()) {
          drawEdge(cell, spots, low, high, 2 * pair);
          drawEdge(cell, spots, high, low, 2 * pair + 1);
        }
      }
    }
  }

  private Located spot(long vertex) {
    return new Located(homes.id(vertex), homes.longitude(vertex), homes.latitude(vertex));
  }

  private void drawEdge(SettledCell cell, Located[] spots, int tail, int head, int slot) {
    long[] names = cell.rows.vertices;
    long tailLabel = homes.label(names[tail]);
    long headLabel = homes.label(names[head]);
    boolean endsTrips =
        centre.forward ? !Copy.has(headLabel, Copy.BY_DETOUR) : Copy.isStart(tailLabel);
    int weight = cell.rows.weights.edges()[slot];
    boolean isOnGround =
        cell.rows.shape.edges().loaded()[slot] >= 0
            ? !Copy.has(headLabel, Copy.BY_FERRY)
            : weight >= 0 && isContraflow(spots[tail], spots[head]);
    if (!isOnGround
        || !endsTrips
        || !filter.admits(names[tail], names[head], spots[tail], spots[head])) {
      return;
    }
    int near = centre.forward ? tail : head;
    int far = centre.forward ? head : tail;
    long cost = cell.costs[near];
    if (weight >= 0
        && cost < Times.NEVER
        && !isBanned(cost, names[tail], spots[tail], spots[head])) {
      canvas.draw(spots[near], cost, spots[far], cost + weight);
    } else if (!isScrap(tailLabel, headLabel)) {
      canvas.draw(spots[near], Times.NEVER, spots[far], Times.NEVER);
    }
  }

  /** Whether an added segment is the other direction of a loaded road, and so follows its line. */
  private boolean isContraflow(Located from, Located to) {
    Segment back = nodes.segment(to.id(), from.id());
    return back != null && back.loaded() && !Copy.has(homes.label(back.heads()[0]), Copy.BY_FERRY);
  }

  /** A position beside a scrap that has no trip moves to another road, so the scrap hides none. */
  private boolean isScrap(long tailLabel, long headLabel) {
    return centre.forward
        ? Copy.has(tailLabel, Copy.NO_WAY_IN)
        : Copy.has(headLabel, Copy.NO_WAY_OUT);
  }

  /** A segment's networks are among those of its node, which are quicker to find. */
  private boolean isBanned(long cost, long tail, Located from, Located to) {
    return zones.bans(cost, centre::networks, () -> zones.networks(tail))
        && zones.bans(cost, centre::networks, () -> zones.networks(from.id(), to.id()));
  }
}
