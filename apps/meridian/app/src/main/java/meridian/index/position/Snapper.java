package meridian.index.position;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.graph.Copy;
import meridian.index.Nodes;
import meridian.rules.Shape;

/**
 * Finds the nearest points of a map's loaded roads. Closed roads count too, since a position that
 * moved off one could end up with a shorter trip.
 */
final class Snapper extends OutwardSearch {
  /** A point, and what the edges through it have said of it. */
  private static final class Found {
    final Snap snap;
    boolean connected;
    boolean hasOpenRoad;
    boolean hasClosedRoad;
    boolean forward;
    boolean backward;

    Found(Snap snap) {
      this.snap = snap;
    }
  }

  /** One end of an edge. */
  private record Vertex(long name, long label, Located spot) {}

  private final Nodes nodes;
  private final SnapQuery query;
  private final Projection projection;

  /** The best first. */
  private final List<Found> found = new ArrayList<>();

  Snapper(Nodes nodes, SnapQuery query) {
    super(nodes.tables(), query.longitude(), query.latitude(), query.radius());
    this.nodes = nodes;
    this.query = query;
    this.projection = new Projection(query.longitude(), query.latitude());
  }

  List<Snap> best() {
    List<Snap> best = new ArrayList<>(found.size());
    for (Found one : found) {
      Snap snap = one.snap;
      if (query.filter().fixesDirection() && one.forward != one.backward) {
        snap = snap.toward(one.forward ? snap.to() : snap.from());
      }
      best.add(snap.with(one.connected, one.hasClosedRoad && !one.hasOpenRoad && !isServed(snap)));
    }
    return best;
  }

  /** Trips also use the roads that no position snaps to: tunnels, ferries and added segments. */
  private boolean isServed(Snap point) {
    var moves = new Moves(nodes);
    if (!point.isNode()) {
      return moves.isOpen(point.behind(), point.ahead())
          || (!point.isDirected() && moves.isOpen(point.ahead(), point.behind()));
    }
    long node = point.to();
    return Arrays.stream(moves.neighbours(node))
        .anyMatch(other ->
            query.end() == Snap.End.START ? moves.isOpen(node, other) : moves.isOpen(other, node));
  }

  @Override
  SegmentIndex indexOf(CellGeometry cell) {
    return cell.roads(tables);
  }

  @Override
  void visit(CellGeometry cell, int pair) {
    Vertex low = vertex(cell, cell.lowerEnd(pair));
    Vertex high = vertex(cell, cell.shape.edges().heads()[pair]);
    Snap along = projection.onto(low.spot, high.spot);
    if (along.metres() <= farthest) {
      Snap snap = query.staysOnSegments() ? along : along.orItsNode();
      consider(snap, low, high, cell.shape, 2 * pair);
      consider(snap, high, low, cell.shape, 2 * pair + 1);
    }
  }

  private Vertex vertex(CellGeometry cell, int local) {
    return new Vertex(
        cell.shape.vertices()[local], cell.label(local, tables), cell.spot(local, tables));
  }

  private void consider(Snap snap, Vertex tail, Vertex head, Shape cell, int slot) {
    // An added edge is not known to follow a straight line.
    if (cell.edges().loaded()[slot] < 0 || Copy.has(head.label, Copy.BY_FERRY)) {
      return;
    }
    boolean isStart = query.end() == Snap.End.START;
    boolean connected =
        isStart
            ? (Copy.isStart(tail.label) || Copy.has(tail.label, Copy.PARTWAY))
                && !Copy.has(head.label, Copy.NO_WAY_OUT)
            : !Copy.has(tail.label, Copy.NO_WAY_IN);
    if (!connected && query.onlyConnected()) {
      return;
    }
    if (admits(tail, head)) {
      note(snap, tail, head, connected, tables.cell(cell.cell()).weights.edges()[slot] >= 0);
    }
    if (query.filter().fixesDirection() && admits(/* tail= */ head, /* head= */ tail)) {
      considerContraflow(snap, /* tail= */ head, /* head= */ tail, connected);
    }
  }

  private boolean admits(Vertex tail, Vertex head) {
    return query.filter().admits(tail.name, head.name, tail.spot, head.spot);
  }

  /** A car may face the direction that traffic has added to a one-way road, while that is open. */
  private void considerContraflow(Snap snap, Vertex tail, Vertex head, boolean connected) {
    if (new Moves(nodes).isAdded(tail.spot.id(), head.spot.id())) {
      note(snap, tail, head, connected, true);
    }
  }

  private void note(Snap snap, Vertex tail, Vertex head, boolean connected, boolean isOpen) {
    // At a node, a start needs an edge that leaves it, and a finish one that leads there.
    boolean serves =
        !snap.isNode() || snap.from() == (query.end() == Snap.End.START ? tail : head).spot.id();
    Found one = rank(snap);
    one.connected |= connected;
    one.hasOpenRoad |= serves && isOpen;
    one.hasClosedRoad |= serves && !isOpen;
    one.forward |= tail.spot.id() == snap.from();
    one.backward |= tail.spot.id() == snap.to();
  }

  /** The entry for a point. It is not kept if enough others are better. */
  private Found rank(Snap snap) {
    int rank = found.size();
    while (rank > 0 && Snap.NEAREST_FIRST.compare(snap, found.get(rank - 1).snap) <= 0) {
      rank--;
    }
    if (rank < found.size() && found.get(rank).snap.isAt(snap)) {
      return found.get(rank);
    }
    var one = new Found(snap);
    found.add(rank, one);
    if (found.size() > query.most()) {
      found.removeLast();
    }
    if (found.size() == query.most()) {
      farthest = found.getLast().snap.metres();
    }
    return one;
  }
}
