package meridian.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.graph.Networks;
import meridian.index.Nodes;
import meridian.index.Zones;
import meridian.rules.Names;
import meridian.rules.Times;

/**
 * Compares an origin's members where its source cannot. The source finds the least cost, which puts
 * crossings of zones first, and it leads to all members. An origin wants the least time of any
 * member's own best route. Members are given by their names, ascending.
 */
public record MemberSearch(Nodes nodes) {
  private record Cost(long member, long cost) {}

  /** The member whose own route to an end takes least time, if that is below a bound. */
  public Optional<Long> nearest(long[] members, Terminal end, Networks atEnd, long bound) {
    var zones = new Zones(nodes);
    return costs(members, end, false, bound).stream()
        .filter(one -> zones.time(one.cost) < bound)
        .filter(one -> !zones.bans(one.cost, () -> zones.networks(one.member), () -> atEnd))
        .min(Comparator.comparingLong(one -> zones.time(one.cost)))
        .map(Cost::member);
  }

  /**
   * Groups the members that reach each other without a crossing. Those cross equally many zones to
   * any end, so their least cost is also their least time. Only closures part a network's members.
   */
  List<long[]> groups(long[] members) {
    List<long[]> groups = new ArrayList<>();
    long[] left = members;
    while (left.length > 0) {
      long[] group = joined(joined(left, left[0], false), left[0], true);
      groups.add(group);
      left = Arrays.stream(left).filter(one -> Arrays.binarySearch(group, one) < 0).toArray();
    }
    return groups;
  }

  private long[] joined(long[] members, long pivot, boolean forward) {
    return costs(members, Terminal.of(pivot), forward, Times.NEVER).stream()
        .filter(one -> one.cost < Times.CROSSING)
        .mapToLong(Cost::member)
        .sorted()
        .toArray();
  }

  /** It may leave out the members whose times are not below the bound. */
  private List<Cost> costs(long[] names, Terminal place, boolean forward, long bound) {
    var members = new Members(names);
    List<Cost> costs = new ArrayList<>();
    var visitor =
        new Descent.Visitor() {
          @Override
          public void visit(SettledCell cell) {
            members
                .in(cell.rows)
                .forEach(one ->
                    costs.add(new Cost(one, cell.costs[cell.rows.natives[Names.index(one)]])));
          }

          @Override
          public boolean enters(SettledCell parent, int child, boolean isNear) {
            return isNear && members.anyUnder(parent.rows, child);
          }
        };
    if (!place.isEmpty()) {
      new Descent(nodes, bound).around(place, forward, visitor);
    }
    return costs;
  }
}
