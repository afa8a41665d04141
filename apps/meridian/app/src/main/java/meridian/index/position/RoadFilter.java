package meridian.index.position;

import meridian.graph.Earth;

/** Says to which directed edges a position may snap. It is asked only about those that are near. */
public interface RoadFilter {
  RoadFilter ANY = (_, _, _, _) -> true;

  /** {@code tail} and {@code head} are the names of the vertices at {@code from} and {@code to}. */
  boolean admits(long tail, long head, Located from, Located to);

  /**
   * Whether trips keep to the admitted directions. The point then stays on its segment, even where
   * it lies at a node.
   */
  default boolean fixesDirection() {
    return false;
  }

  /** If not, the position may be that of a building. */
  default boolean isForMovingCar() {
    return false;
  }

  default RoadFilter and(RoadFilter other) {
    return new Both(this, other);
  }

  /** Admits the edges that run within {@code range} degrees of a bearing, clockwise from north. */
  static RoadFilter heading(double degrees, double range) {
    return new Heading(degrees, range);
  }

  record Heading(double degrees, double range) implements RoadFilter {
    @Override
    public boolean admits(long tail, long head, Located from, Located to) {
      double bearing =
          Earth.bearing(from.longitude(), from.latitude(), to.longitude(), to.latitude());
      return Math.abs(Math.IEEEremainder(bearing - degrees, 360)) <= range && !from.isTwinOf(to);
    }

    @Override
    public boolean fixesDirection() {
      return true;
    }

    @Override
    public boolean isForMovingCar() {
      return true;
    }
  }

  record Both(RoadFilter one, RoadFilter other) implements RoadFilter {
    @Override
    public boolean admits(long tail, long head, Located from, Located to) {
      return one.admits(tail, head, from, to) && other.admits(tail, head, from, to);
    }

    @Override
    public boolean fixesDirection() {
      return one.fixesDirection() || other.fixesDirection();
    }

    @Override
    public boolean isForMovingCar() {
      return one.isForMovingCar() || other.isForMovingCar();
    }
  }
}
