package meridian.index.position;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  /** Where a trip from any of these vertices to here finishes. */
  public Snap finishFor(long[] starts) {
    return scrapHoldsAny(starts) ? nearest : onNetwork;
  }

  private boolean isJoinedTo(TripEnd finish) {
    return (scrap.length == 0 && finish.scrap.length == 0)
        || trips.direct(roads(), finish.roads()).reachable()
        || scrapHoldsAny(finish.roads().vertices())
        || finish.scrapHoldsAny(roads().vertices());
  }

  private boolean scrapHoldsAny(long[] vertices) {
    return scrap.length > 0
        && Arrays.stream(vertices).anyMatch(vertex -> Arrays.binarySearch(scrap, vertex) >= 0);
  }

  /** The time of each pair's own trip, from one table of all the points that any of them uses. */
  public static long[][] table(
      List<TripEnd> from, List<TripEnd> to, BiFunction<List<Snap>, List<Snap>, long[][]> times) {
    var starts = Points.of(from);
    var finishes = Points.of(to);
    long[][] all = times.apply(starts.snaps(), finishes.snaps());
    long[][] table = new long[from.size()][to.size()];
    for (int i = 0; i < from.size(); i++) {
      for (int j = 0; j < to.size(); j++) {
        table[i][j] =
            from.get(i).isJoinedTo(to.get(j))
                ? all[i][j]
                : all[starts.onNetwork[i]][finishes.onNetwork[j]];
      }
    }
    return table;
  }

  /**
   * One side of a table: each end's nearest point, and then the other points of those that move.
   *
   * @param onNetwork for each end, the index of its point on the network
   */
  private record Points(List<Snap> snaps, int[] onNetwork) {
    static Points of(List<TripEnd> ends) {
      List<Snap> snaps = new ArrayList<>(ends.stream().map(TripEnd::nearest).toList());
      int[] onNetwork = IntStream.range(0, ends.size()).toArray();
      for (int i = 0; i < onNetwork.length; i++) {
        if (!ends.get(i).onNetwork.equals(ends.get(i).nearest)) {
          onNetwork[i] = snaps.size();
          snaps.add(ends.get(i).onNetwork);
        }
      }
      return new Points(snaps, onNetwork);
    }
  }
}
