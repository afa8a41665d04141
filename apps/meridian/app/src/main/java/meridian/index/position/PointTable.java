package meridian.index.position;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.Networks;
import meridian.index.Route;
import meridian.index.Zones;
import meridian.index.search.ManyToMany;
import meridian.index.search.Terminal;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/** The routes from each of some points to each of others, a row at a time. */
public final class PointTable {
  private final Trips trips;
  private final Zones zones;
  private final List<Trips.Stop> starts;
  private final List<Trips.Stop> finishes;
  private final ManyToMany search;
  private final DirectedTrips directed;
  private final boolean hasDirections;

  /** For each end, the number of its first terminal among those of its side; last their count. */
  private final int[] firstRows;

  private final int[] firstColumns;
  private final Map<Long, IntArrayList> columnsByPlace = new HashMap<>();
  private final @Nullable Networks[] startNetworks;
  private final @Nullable Networks[] finishNetworks;

  /** The same for cars that swing round. It is made only once a trip has no other route. */
  private @Nullable PointTable lastResort;

  public static PointTable between(Trips trips, List<Snap> from, List<Snap> to) {
    return new PointTable(
        trips, from.stream().map(Pose::at).toList(), to.stream().map(Pose::at).toList());
  }

  private PointTable(Trips trips, List<Pose> from, List<Pose> to) {
    this.trips = trips;
    zones = new Zones(trips.nodes());
    starts = EachPlace.map(trips.nodes(), from, point -> trips.stop(point, Snap.End.START));
    finishes = EachPlace.map(trips.nodes(), to, point -> trips.stop(point, Snap.End.FINISH));
    search =
        new ManyToMany(
            trips.nodes(), terminals(starts), terminals(finishes), ManyToMany.MATRIX_BYTES);
    directed = new DirectedTrips(trips.nodes());
    hasDirections =
        Stream.concat(starts.stream(), finishes.stream()).anyMatch(Trips.Stop::isDirected);
    firstRows = firstTerminals(starts);
    firstColumns = firstTerminals(finishes);
    for (int column = 0; column < to.size(); column++) {
      for (long place : placesBeside(finishes.get(column))) {
        columnsByPlace.computeIfAbsent(place, _ -> new IntArrayList(1)).add(column);
      }
    }
    startNetworks = new Networks[from.size()];
    finishNetworks = new Networks[to.size()];
  }

  private static List<Terminal> terminals(List<Trips.Stop> stops) {
    return stops.stream().flatMap(stop -> stop.terminals().stream()).toList();
  }

  private static int[] firstTerminals(List<Trips.Stop> stops) {
    int[] first = new int[stops.size() + 1];
    for (int i = 0; i < stops.size(); i++) {
      first[i + 1] = first[i] + stops.get(i).terminals().size();
    }
    return first;
  }

  /** Two ends that a direct route joins have one of these in common. */
  private long[] placesBeside(Trips.Stop end) {
    long segment = ~Math.min(end.snap().from(), end.snap().to());
    return hasDirections
        ? LongStream.concat(LongStream.of(segment), directed.vicinity(end).neighbourhoods())
            .toArray()
        : new long[] {segment};
  }

  public TripTable.Row row(int number, boolean lengths) {
    TripTable.Row row = ownRow(number, lengths);
    boolean isDirected = starts.get(number).isDirected();
    TripTable.Row swung = null;
    for (int column = 0; hasDirections && column < finishes.size(); column++) {
      if (row.times()[column] == Route.UNREACHABLE
          && (isDirected || finishes.get(column).isDirected())) {
        swung = swung == null ? lastResort().ownRow(number, lengths) : swung;
        row.times()[column] = swung.times()[column];
        if (lengths) {
          row.metres()[column] = swung.metres()[column];
        }
      }
    }
    return row;
  }

  private PointTable lastResort() {
    if (lastResort == null) {
      lastResort = new PointTable(trips, swingingRound(starts), swingingRound(finishes));
    }
    return lastResort;
  }

  private static List<Pose> swingingRound(List<Trips.Stop> ends) {
    return ends.stream().map(end -> end.pose().swingingRound()).toList();
  }

  private int[] columnsBeside(Trips.Stop start) {
    var columns = new BitSet();
    for (long place : placesBeside(start)) {
      IntArrayList some = columnsByPlace.get(place);
      for (int i = 0; some != null && i < some.size(); i++) {
        columns.set(some.get(i));
      }
    }
    return columns.stream().toArray();
  }

  private TripTable.Row ownRow(int number, boolean lengths) {
    Trips.Stop start = starts.get(number);
    ManyToMany.Row found =
        hasDirections ? byBestGates(number, lengths) : search.row(number, lengths);
    long[] costs = found.costs();
    for (int column : columnsBeside(start)) {
      Trips.Stop finish = finishes.get(column);
      Route direct =
          start.isDirected() || finish.isDirected()
              ? trips.standing(start, finish).orFaster(directed.direct(start, finish, false))
              : trips.direct(start, finish);
      if (direct.reachable() && direct.time() <= costs[column]) {
        costs[column] = direct.time();
        if (lengths) {
          found.metres()[column] = direct.metres();
        }
      }
    }
    for (int column = 0; column < costs.length; column++) {
      if (costs[column] >= Times.CROSSING) {
        costs[column] = time(costs[column], number, column);
      }
    }
    return new TripTable.Row(costs, found.metres());
  }

  private ManyToMany.Row byBestGates(int number, boolean lengths) {
    var best = ManyToMany.Row.unreached(finishes.size(), lengths);
    for (int row = firstRows[number]; row < firstRows[number + 1]; row++) {
      ManyToMany.Row found = search.row(row, lengths);
      for (int finish = 0; finish < finishes.size(); finish++) {
        for (int column = firstColumns[finish]; column < firstColumns[finish + 1]; column++) {
          if (found.costs()[column] < best.costs()[finish]) {
            best.costs()[finish] = found.costs()[column];
            if (lengths) {
              best.metres()[finish] = found.metres()[column];
            }
          }
        }
      }
    }
    return best;
  }

  private long time(long cost, int row, int column) {
    return cost == Times.NEVER
            || zones.bans(
                cost,
                () -> networks(starts, startNetworks, row),
                () -> networks(finishes, finishNetworks, column))
        ? Route.UNREACHABLE
        : zones.time(cost);
  }

  private Networks networks(List<Trips.Stop> side, @Nullable Networks[] known, int number) {
    Networks networks = known[number];
    if (networks == null) {
      networks = zones.networks(side.get(number).snap());
      known[number] = networks;
    }
    return networks;
  }
}
