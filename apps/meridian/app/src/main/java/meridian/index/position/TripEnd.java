package meridian.index.position;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A place as the start or the finish of trips. It is worked out once, from the place alone, and no
 * closure or weight changes it. A trip runs between the points nearest to its two places, unless
 * one lies on a {@link Scrap} of road that does not join it to the other. That one then moves to
 * the nearest connected network.
 */
public final class TripEnd {
  private static final long[] NO_SCRAP = {};

  private final Trips trips;
  private final Snap nearest;
  private final Snap onNetwork;
  private final Snap.End end;

  /** The scrap's vertices, ascending. */
  private final long[] scrap;

  /** Worked out only once a scrap is in play. */
  private Trips.@Nullable Stop roads;

  /** {@code toNetwork} is asked only for a point on a scrap, and may find no network near. */
  public TripEnd(Trips trips, Snap nearest, Snap.End end, Supplier<Optional<Snap>> toNetwork) {
    this.trips = trips;
    this.nearest = nearest;
    this.end = end;
    Optional<long[]> around =
        nearest.connected()
            ? Optional.empty()
            : Scrap.around(trips.tables(), roads().vertices(), end);
    this.scrap = around.orElse(NO_SCRAP);
    this.onNetwork = around.flatMap(_ -> toNetwork.get()).orElse(nearest);
  }

  private Trips.Stop roads() {
    if (roads == null) {
      roads = trips.ignoringClosures(nearest, end);
    }
    return roads;
  }

  /** The nearest point of any road. */
  public Snap nearest() {
    return nearest;
  }

  /** Where its trips to or from the rest of the map end. */
  public Snap onNetwork() {
    return onNetwork;
  }

  /** Where a trip from here to that finish starts. */
  public Snap startFor(TripEnd finish) {
    return isJoinedTo(finish) ? nearest : onNetwork;
  }

  /** Where a trip from that start to here finishes. */
  public Snap finishFor(TripEnd start) {
    return start.isJoinedTo(this) ? nearest : onNetwork;
  }

  /** Whether a vertex is on its scrap, so that a trip between the two stays there. */
  public boolean scrapHolds(long vertex) {
    return Arrays.binarySearch(scrap, vertex) >= 0;
  }

  boolean isJoinedTo(TripEnd finish) {
    return (scrap.length == 0 && finish.scrap.length == 0)
        || (nearest.sharesSegment(finish.nearest)
            && trips.direct(roads(), finish.roads()).reachable())
        || scrapHoldsAny(finish.roads().vertices())
        || finish.scrapHoldsAny(roads().vertices());
  }

  private boolean scrapHoldsAny(long[] vertices) {
    for (int i = 0; scrap.length > 0 && i < vertices.length; i++) {
      if (scrapHolds(vertices[i])) {
        return true;
      }
    }
    return false;
  }
}
