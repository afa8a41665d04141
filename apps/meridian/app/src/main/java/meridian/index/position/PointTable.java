package meridian.index.position;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<Long, IntArrayList> columnsByNode = new HashMap<>();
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
    for (int column = 0; column < to.size(); column++) {
      for (long node : nodesBeside(finishes.get(column))) {
        columnsByNode.computeIfAbsent(node, _ -> new IntArrayList(1)).add(column);
      }
    }
    startNetworks = new Networks[from.size()];
    finishNetworks = new Networks[to.size()];
  }

  private static List<Terminal> terminals(List<Trips.Stop> stops) {
    return stops.stream().map(Trips.Stop::terminal).toList();
  }

  /** Two ends that a direct route joins have one of these in common. */
  private static long[] nodesBeside(Trips.Stop end) {
    Stretch stretch = end.stretch();
    return stretch == null
        ? new long[] {Math.min(end.snap().from(), end.snap().to())}
        : stretch.nodes();
  }

  public TripTable.Row row(int number, boolean lengths) {
    TripTable.Row row = ownRow(number, lengths);
    boolean isDirected = starts.get(number).stretch() != null;
    TripTable.Row swung = null;
    for (int column = 0; column < finishes.size(); column++) {
      if (row.times()[column] == Route.UNREACHABLE
          && (isDirected || finishes.get(column).stretch() != null)) {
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
    for (long node : nodesBeside(start)) {
      IntArrayList some = columnsByNode.get(node);
      for (int i = 0; some != null && i < some.size(); i++) {
        columns.set(some.get(i));
      }
    }
    return columns.stream().toArray();
  }

  private TripTable.Row ownRow(int number, boolean lengths) {
    Trips.Stop start = starts.get(number);
    ManyToMany.Row found = search.row(number, lengths);
    long[] costs = found.costs();
    var directed = new DirectRoutes(trips.nodes(), start, false);
    for (int column : columnsBeside(start)) {
      Route direct = trips.direct(start, finishes.get(column), directed::to);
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
