package meridian.index.position;

import java.util.Comparator;

/**
 * The point of the graph that stands for a position: a node, or a point along a map's segment.
 *
 * @param at where it is, with the id of the nearer node
 * @param metres how far it is from the position
 * @param from the node, or else one end of the segment
 * @param to the same node, or else the other end
 * @param share how far along the segment it is, from 0 to 1
 * @param connected false on a scrap of road that is cut off from the network
 * @param closed whether traffic has closed every road by which a trip could start or finish here
 * @param direction in which a trip may start or finish along the segment
 */
public record Snap(
    Located at,
    double metres,
    long from,
    long to,
    double share,
    boolean connected,
    boolean closed,
    Direction direction) {
  /** Ties go by ids, so that a position has one nearest point for both ends and at every run. */
  public static final Comparator<Snap> NEAREST_FIRST =
      Comparator.comparingDouble(Snap::metres)
          .thenComparingLong(Snap::from)
          .thenComparingLong(Snap::to);

  public Snap(Located at, double metres, long from, long to, double share, boolean connected) {
    this(at, metres, from, to, share, connected, false, Direction.EITHER);
  }

  /** Which end of a trip it is for. A one-way road off the map's edge is good for only one. */
  public enum End {
    START,
    FINISH
  }

  /** Forward is from {@link #from} to {@link #to}. */
  public enum Direction {
    EITHER,
    FORWARD,
    BACKWARD
  }

  /** A node that is named by its id, and whose position nobody has looked up. */
  public static Snap node(long id) {
    return new Snap(new Located(id, 0, 0), 0, id, id, 0, true);
  }

  public boolean isNode() {
    return from == to;
  }

  /** The same point, for a car that faces one of its segment's two nodes. */
  public Snap toward(long node) {
    Direction facing = node == to ? Direction.FORWARD : Direction.BACKWARD;
    return isNode() ? this : new Snap(at, metres, from, to, share, connected, closed, facing);
  }

  public boolean isDirected() {
    return direction != Direction.EITHER;
  }

  /** The node that a car faces at a point with a direction. */
  public long ahead() {
    return direction == Direction.BACKWARD ? from : to;
  }

  public long behind() {
    return direction == Direction.BACKWARD ? to : from;
  }

  /** Whether a car here may face one of the segment's two nodes. */
  boolean mayFace(long node) {
    return !isDirected() || node == ahead();
  }

  /** The node, if it lies at an end of its segment. */
  public Snap orItsNode() {
    return share == 0 || share == 1 ? new Snap(at, metres, at.id(), at.id(), 0, connected) : this;
  }

  /** Whether both lie on one segment, or are one node. */
  boolean sharesSegment(Snap other) {
    return (from == other.from && to == other.to) || (from == other.to && to == other.from);
  }

  public boolean isAt(Snap other) {
    return from == other.from && to == other.to && share == other.share;
  }

  /** Whether a car that has stopped at one has stopped at the other too. */
  public boolean isSameStop(Snap other) {
    return isAt(other) && direction == other.direction;
  }

  Snap with(boolean isConnected, boolean isClosed) {
    return new Snap(at, metres, from, to, share, isConnected, isClosed, direction);
  }
}
