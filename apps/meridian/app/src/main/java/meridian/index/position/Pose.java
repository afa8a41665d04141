package meridian.index.position;

/**
 * How a car stands at one end of a trip.
 *
 * @param facing the same point, on the segment and in the direction that the car drives there; it
 *     is the place itself if the car may face any way
 * @param copy the car's vertex at the node ahead, which holds what matters of its way so far, or
 *     {@link #ANY_COPY}
 * @param keepsOn whether the car turns round only at {@link TurningPlaces}, or at any node
 */
public record Pose(Snap place, Snap facing, long copy, boolean keepsOn) {
  /** A car that starts has no past, and one that finishes may have any. */
  public static final long ANY_COPY = -1;

  public static Pose at(Snap place) {
    return new Pose(place, place, ANY_COPY, true);
  }

  /** On a segment that holds the place, or that begins or ends at it. */
  public static Pose driving(Snap place, long from, long to) {
    Snap along =
        place.isNode() ? new Snap(place.at(), 0, from, to, place.to() == to ? 1 : 0, true) : place;
    return new Pose(place, along.toward(to), ANY_COPY, true);
  }

  public Pose withCopy(long vertex) {
    return new Pose(place, facing, vertex, keepsOn);
  }

  /** For a car that has no turning place, or that may as well turn round where it stands. */
  public Pose swingingRound() {
    return new Pose(place, facing, copy, false);
  }
}
