package meridian.directions;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * Finds the drive between two points where the car may have to face a certain way. The index lets
 * it swing round at any node, even one that only marks a bend. So where a route does that, the car
 * is made to keep to its road from the start to the next junction, and likewise up to the finish.
 */
final class Driver {
  private static final long NO_NODE = -1;

  private final RoadIndex index;
  private final StreetView streets;

  Driver(RoadIndex index) {
    this.index = index;
    this.streets = index.streets();
  }

  Drive between(Snap from, Snap to) {
    Route plain = index.route(from, to, true);
    if ((!isDirected(from) && !isDirected(to)) || !swingsRound(plain.path())) {
      return new Drive(from, to, plain, false);
    }
    Route proper = keepingOn(from, to);
    // A road may lead only off the map, and then there is no junction to turn at.
    return proper.reachable() && !swingsRound(proper.path())
        ? new Drive(from, to, proper, false)
        : new Drive(from, to, plain, true);
  }

  /** A node as one of the ends of a segment, for a car that drives that segment. */
  Snap onSegment(long from, long to, long node) {
    return new Snap(index.spot(node).orElseThrow(), 0, from, to, node == to ? 1 : 0, true)
        .toward(to);
  }

  private static boolean isDirected(Snap point) {
    return point.direction() != Snap.Direction.EITHER;
  }

  private boolean swingsRound(long[] path) {
    return IntStream.range(2, path.length)
        .anyMatch(i -> path[i] == path[i - 2] && beyond(path[i], path[i - 1], true) != NO_NODE);
  }

  private Route keepingOn(Snap from, Snap to) {
    long[] first = isDirected(from) ? stretch(from, to, true) : new long[0];
    if (first.length > 2 && holds(first[first.length - 2], first[first.length - 1], to)) {
      return along(first, from, to);
    }
    long[] last = isDirected(to) ? stretch(to, from, false) : new long[0];
    if (last.length > 2 && holds(last[0], last[1], from)) {
      return along(last, from, to);
    }
    int end = first.length - 1;
    Snap exit = end < 0 ? from : onSegment(first[end - 1], first[end], first[end]);
    Snap entry = last.length == 0 ? to : onSegment(last[0], last[1], last[0]);
    Route route = index.route(exit, entry, true);
    if (route.reachable() && first.length > 0) {
      route = joined(along(first, from, exit), route);
    }
    return route.reachable() && last.length > 0 ? joined(route, along(last, entry, to)) : route;
  }

  /**
   * The nodes from a directed point's segment to the next junction ahead or behind, or else to the
   * segment of the drive's other end. They are in the order of driving.
   */
  private long[] stretch(Snap point, Snap otherEnd, boolean ahead) {
    boolean towardTo = (point.direction() == Snap.Direction.FORWARD) == ahead;
    long near = towardTo ? point.from() : point.to();
    long far = towardTo ? point.to() : point.from();
    LongArrayList nodes = LongArrayList.from(near, far);
    for (long next = beyond(near, far, ahead); next != NO_NODE; next = beyond(near, far, ahead)) {
      nodes.add(next);
      near = far;
      far = next;
      boolean closesRing = far == nodes.get(1);
      if (closesRing || (ahead ? holds(near, far, otherEnd) : holds(far, near, otherEnd))) {
        break;
      }
    }
    return (ahead ? nodes : nodes.reverse()).toArray();
  }

  /** The next node of a road, unless it ends, is closed or meets another at this node. */
  private long beyond(long previous, long node, boolean ahead) {
    Junction junction = streets.junction(node);
    long[] others = junction.neighbours().filter(other -> other != previous).toArray();
    if (others.length != 1) {
      return NO_NODE;
    }
    long next = others[0];
    boolean passable =
        ahead
            ? streets.isOpen(node, next) && streets.mayTurn(previous, node, next)
            : streets.isOpen(next, node) && streets.mayTurn(next, node, previous);
    return passable ? next : NO_NODE;
  }

  /** Whether a car that drives a segment passes a point, facing as it should there. */
  private static boolean holds(long from, long to, Snap point) {
    if (point.isNode()) {
      return point.from() == from || point.from() == to;
    }
    return (point.from() == from
            && point.to() == to
            && point.direction() != Snap.Direction.BACKWARD)
        || (point.from() == to
            && point.to() == from
            && point.direction() != Snap.Direction.FORWARD);
  }

  /** The route along some nodes, from a point on their first segment to one on their last. */
  private Route along(long[] path, Snap from, Snap to) {
    long millis = 0;
    for (int i = 0; i < path.length - 1; i++) {
      millis +=
          Piece.millis(
              streets.weight(path[i], path[i + 1]).millis(),
              i == 0 ? Piece.shareFrom(path[i], from) : 0,
              i == path.length - 2 ? Piece.shareFrom(path[i], to) : 1);
    }
    return new Route(millis, path, Arrays.stream(path).map(streets::vertexOf).toArray());
  }

  /** The first route's last segment is the second's first. */
  private static Route joined(Route first, Route second) {
    return new Route(
        first.time() + second.time(),
        joined(first.path(), second.path()),
        joined(first.vertices(), second.vertices()),
        first.zoneCrossings() + second.zoneCrossings(),
        0);
  }

  private static long[] joined(long[] first, long[] second) {
    return LongStream.concat(Arrays.stream(first), Arrays.stream(second).skip(2)).toArray();
  }
}
