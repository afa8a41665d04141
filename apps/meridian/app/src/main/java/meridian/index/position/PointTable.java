package meridian.index.position;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.graph.Networks;
import meridian.index.Route;
import meridian.index.Zones;
import meridian.index.search.ManyToMany;
import meridian.index.search.Terminal;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/** The routes from each of some points to each of others, a row at a time. */
public final class PointTable {
  /** A segment, whichever way round it is named, or a node. */
  private record Ends(long lesser, long greater) {
    static Ends of(Snap point) {
      return new Ends(Math.min(point.from(), point.to()), Math.max(point.from(), point.to()));
    }
  }

  private final Trips trips;
  private final Zones zones;
  private final List<Trips.Stop> starts;
  private final List<Trips.Stop> finishes;
  private final ManyToMany search;
  private final Map<Ends, List<Integer>> columnsByEnds;
  private final @Nullable Networks[] startNetworks;
  private final @Nullable Networks[] finishNetworks;

  public PointTable(Trips trips, List<Snap> from, List<Snap> to) {
    this.trips = trips;
    zones = new Zones(trips.nodes());
    starts = EachPlace.map(trips.nodes(), from, point -> trips.stop(point, Snap.End.START));
    finishes = EachPlace.map(trips.nodes(), to, point -> trips.stop(point, Snap.End.FINISH));
    search =
        new ManyToMany(
            trips.nodes(), terminals(starts), terminals(finishes), ManyToMany.MATRIX_BYTES);
    columnsByEnds =
        IntStream.range(0, to.size())
            .boxed()
            .collect(Collectors.groupingBy(column -> Ends.of(to.get(column))));
    startNetworks = new Networks[from.size()];
    finishNetworks = new Networks[to.size()];
  }

  private static List<Terminal> terminals(List<Trips.Stop> stops) {
    return stops.stream().map(Trips.Stop::terminal).toList();
  }

  public TripTable.Row row(int number, boolean lengths) {
    Trips.Stop start = starts.get(number);
    ManyToMany.Row found = search.row(number, lengths);
    long[] costs = found.costs();
    for (int column : columnsByEnds.getOrDefault(Ends.of(start.snap()), List.of())) {
      Route direct = trips.direct(start, finishes.get(column));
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
