package meridian.index;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Networks;
import meridian.index.position.Pose;
import meridian.index.position.Snap;
import meridian.index.traffic.Segment;
import meridian.rules.Names;
import meridian.rules.Standing;
import meridian.rules.Times;

/**
 * Turns what searches find into answers. On a map with destination-only zones they find costs: the
 * time, plus {@link Times#CROSSING} for each zone that the route crosses. On other graphs a cost is
 * the time, however large, and nothing here changes it.
 */
public record Zones(Nodes nodes) {
  /** Whether costs count crossings. Then the best route may be slower than one that costs more. */
  public boolean exist() {
    return nodes.countsCrossings();
  }

  /** A search may ignore the costs from this on, if only times below a bound are wanted. */
  public long costBound(long timeBound) {
    return exist() ? Times.NEVER : timeBound;
  }

  public long time(long cost) {
    return exist() && cost != Times.NEVER ? cost % Times.CROSSING : cost;
  }

  /**
   * Whether a route crosses a zone between two places of one network. Open roads joined them when
   * the map was loaded, and closing those does not send their traffic through the zone.
   */
  public boolean bans(long cost, Supplier<Networks> from, Supplier<Networks> to) {
    return exist() && cost >= Times.CROSSING && from.get().meet(to.get());
  }

  /** A car that has stopped in a zone does not cross it by leaving, though its copy counts that. */
  Route leavingFreely(Pose start, Route cheapest) {
    return start.copy() != Pose.ANY_COPY
            && cheapest.time() >= Times.CROSSING
            && Copy.has(nodes.tables().label(start.copy()), Copy.FROM_ZONE)
        ? cheapest.plus(-Times.CROSSING)
        : cheapest;
  }

  /** The answer, given the cheapest route with its cost in place of its time. */
  Route answer(Route cheapest, Supplier<Networks> from, Snap to) {
    long cost = cheapest.time();
    if (!exist() || cost < Times.CROSSING) {
      return cheapest;
    }
    return bans(cost, from, () -> networks(to))
        ? Route.NONE
        : new Route(
            time(cost),
            cheapest.path(),
            cheapest.vertices(),
            (int) (cost / Times.CROSSING),
            cheapest.metres());
  }

  public Networks networks(long vertex) {
    return Networks.at(labels(vertex), Names.index(vertex));
  }

  /** Those of an origin's {@link Standing#members}. */
  public Networks networks(Standing origin) {
    return origin.isSet() ? Networks.MAIN : networks(origin.members()[0]);
  }

  public Networks networks(Snap place) {
    return place.isNode() ? networks(nodes.end(place.from())) : networks(place.from(), place.to());
  }

  /** Those of the points along the segment between two ids. */
  public Networks networks(long from, long to) {
    return Networks.of(IntStream.concat(along(from, to), along(to, from)));
  }

  /** A segment lies on a network if it leads from one of that network's copies to another. */
  private IntStream along(long from, long to) {
    Segment segment = nodes.segment(from, to);
    if (segment == null || !segment.loaded()) {
      return IntStream.empty();
    }
    return IntStream.range(0, segment.tails().length)
        .filter(edge -> network(segment.tails()[edge]) == network(segment.heads()[edge]))
        .map(edge -> network(segment.tails()[edge]));
  }

  private int network(long vertex) {
    return Copy.network(nodes.tables().label(vertex));
  }

  private long[] labels(long vertex) {
    return nodes.tables().places(Names.home(vertex)).ids();
  }

  /**
   * Whether a set's source may lead to this member. A source compares its members by cost, so one
   * that has to cross a zone to come out would lose to any on the main network, however far away.
   */
  boolean sharesSource(long id) {
    if (!exist()) {
      return true;
    }
    long vertex = nodes.end(id);
    return Networks.startsOnMain(labels(vertex), Names.index(vertex));
  }

  /** The ids of an origin that its {@link Standing#members} leave out, to be searched singly. */
  public long[] separateMembers(Standing origin) {
    return !exist() || origin.ids().length == origin.members().length
        ? new long[0]
        : Arrays.stream(origin.ids()).filter(id -> !isListed(origin, id)).distinct().toArray();
  }

  /** A member is its node's own vertex or the next, so this reads few cells' labels. */
  private boolean isListed(Standing origin, long id) {
    long own = nodes.end(id);
    return Arrays.binarySearch(origin.members(), own) >= 0
        || (Arrays.binarySearch(origin.members(), own + 1) >= 0 && nodes.start(id) != own);
  }
}
