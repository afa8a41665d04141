package blackboard.core.mesh;

import blackboard.core.mesh.PeerMessage.Bridge;
import blackboard.core.mesh.PeerMessage.Detoured;
import blackboard.core.mesh.PeerMessage.Knock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ways round a link that is cut, through one or two other nodes. Posts and calls take them, so a
 * partial cut stops nothing that has its majority. Consensus does only where it must.
 *
 * <p>A way counts only while messages come back along it, so a dead node has none. In a large
 * cluster one node may be the only bridge among hundreds, so whoever finds it tells its neighbours.
 */
public final class Detours {
  public static final int NO_WAY = 0;

  /** How long a way is trusted, and sought, after it was last heard or wanted. */
  private static final int TRUSTED_TICKS = 5;

  private static final int SOUGHT_TICKS = 50;
  private static final int TRIES_PER_TICK = 3;

  /** Longer than the control group takes to mark a dead node down. */
  private static final int INSIST_AFTER_MILLIS = 18_000;

  /** How often a node on a detour tells its neighbours, and the least time that they heed one. */
  private static final int TELL_TICKS = 10;

  /** How long a node that has bridged one cut link is tried for others. */
  private static final int BRIDGE_TICKS = 3000;

  /** The direct links. */
  interface Direct {
    /** True until an attempt to reach the node has failed. */
    boolean reachable(int node);

    void send(int node, PeerMessage message);

    /** The nodes with which there is a link already. */
    Set<Integer> linked();

    /** Whether links are failing because the cluster is overloaded. */
    boolean isSwamped();
  }

  private static final class Way {
    int through;
    long heardTick = -TRUSTED_TICKS - 1;
    long wantedTick;
    int tries;
    long fruitlessMillis;
  }

  /** A node that was lately known to bridge a cut link, or 0. */
  private record Lead(int node, long tick) {}

  private final int self;
  private final Direct direct;
  private final Peers peers;
  private final Map<Integer, Way> ways = new LinkedHashMap<>();
  private long tick;
  private Lead used = new Lead(0, -BRIDGE_TICKS);
  private Lead toldOf = new Lead(0, -BRIDGE_TICKS);
  private long toldTick = -TELL_TICKS;

  public Detours(int self, Direct direct, Peers peers) {
    this.self = self;
    this.direct = direct;
    this.peers = peers;
  }

  /** Whether a node that cannot be reached directly answers by a detour. If not, one is sought. */
  public boolean leadTo(int node) {
    return wayTo(node) != NO_WAY;
  }

  /** The same, naming the neighbour at which the detour begins. */
  public int wayTo(int node) {
    if (direct.reachable(node)) {
      return NO_WAY;
    }
    Way way = way(node);
    way.wantedTick = tick;
    return isOpen(way) ? way.through : NO_WAY;
  }

  /**
   * Seeks a way round a link that has just failed, so that no message is lost to start the search.
   */
  public void linkFailed(int node) {
    if (!direct.reachable(node) && !ways.containsKey(node) && !peers.isLargeCluster()) {
      way(node).wantedTick = tick;
      seek(node, way(node), 0);
    }
  }

  /** While a way is wanted its failed link must stay, or the node would seem reachable again. */
  public boolean needs(int node) {
    return ways.containsKey(node);
  }

  /** Sends by a detour if that is the way to the node, and otherwise directly. */
  public void send(int node, PeerMessage message) {
    if (leadTo(node)) {
      direct.send(way(node).through, new Detoured(self, node, message));
    } else {
      direct.send(node, message);
    }
  }

  /**
   * Passes a message on, or returns true if it is for this node and its receivers should see it.
   */
  public boolean receive(int neighbour, Detoured detoured) {
    if (detoured.to() != self) {
      passOn(neighbour, detoured);
      return false;
    }
    heard(detoured.from(), neighbour);
    if (!(detoured.message() instanceof Knock(boolean answer, boolean _))) {
      return true;
    }
    if (!answer) {
      knock(detoured.from(), neighbour, new Knock(true, false));
    }
    return false;
  }

  private void heard(int node, int neighbour) {
    Way way = way(node);
    // Keeping to one way keeps a channel's chunks in order.
    if (!isOpen(way) || way.through == neighbour) {
      way.through = neighbour;
      way.heardTick = tick;
      used = new Lead(neighbour, tick);
    }
  }

  /** Only the first node in between may take a detour of its own, so no message goes in circles. */
  private void passOn(int neighbour, Detoured detoured) {
    int to = detoured.to();
    boolean isFirst = detoured.from() == neighbour;
    if (!isFirst && detoured.from() != self && !direct.reachable(detoured.from())) {
      // The answer will need this way.
      heard(detoured.from(), neighbour);
    }
    if (isFirst && isWorthSeekingFor(detoured) && leadTo(to)) {
      direct.send(way(to).through, detoured);
    } else if (mayPassOn(detoured)) {
      direct.send(to, detoured);
    }
  }

  /** Two nodes would otherwise keep each other looking for a dead one, by their own knocks. */
  private boolean isWorthSeekingFor(Detoured detoured) {
    Way known = ways.get(detoured.to());
    return (known != null && isOpen(known)) || (peers.isUp(detoured.to()) && mayPassOn(detoured));
  }

  /** Takes a neighbour's word for a node that bridges a cut. */
  public void hear(Bridge bridge) {
    if (tick - toldOf.tick() >= TELL_TICKS) {
      toldOf = new Lead(bridge.node(), tick);
    }
  }

  /** Whether this node, or a neighbour, is going round a cut. */
  public boolean knowsOfACut() {
    return tick - Math.max(used.tick(), toldOf.tick()) <= SOUGHT_TICKS;
  }

  public void tick(int millis) {
    tick++;
    ways.entrySet()
        .removeIf(entry ->
            direct.reachable(entry.getKey()) || tick - entry.getValue().wantedTick > SOUGHT_TICKS);
    List<Integer> sought = List.copyOf(ways.keySet());
    for (int i = 0; i < sought.size(); i++) {
      Way way = way(sought.get(i));
      if (isOpen(way) || !direct.isSwamped() || i == tick % sought.size()) {
        seek(sought.get(i), way, millis);
      }
    }
    if (peers.isLargeCluster()
        && !direct.isSwamped()
        && tick - used.tick() <= TRUSTED_TICKS
        && tick - toldTick >= TELL_TICKS) {
      toldTick = tick;
      reachable(direct.linked()).forEach(node -> direct.send(node, new Bridge(used.node())));
    }
  }

  private boolean mayPassOn(Detoured detoured) {
    boolean insists = detoured.message() instanceof Knock knock && knock.insists();
    return (peers.isLargeCluster() && !insists)
        ? direct.linked().contains(detoured.to())
        : peers.address(detoured.to()).isPresent();
  }

  /**
   * In a large cluster no link is opened for a detour at first, or every node would dial each one
   * that dies. But one that stays up in the map is alive, and is worth the new links. So is a known
   * bridge, since only that one dials. But under overload every node would seem to be one.
   */
  private void seek(int node, Way way, int millis) {
    if (isOpen(way)) {
      way.fruitlessMillis = 0;
      knock(node, way.through, new Knock(false, false));
      return;
    }
    way.fruitlessMillis += millis;
    way.tries++;
    if (!peers.isLargeCluster()) {
      tryNext(node, way, peers.nodes(), TRIES_PER_TICK, false);
      return;
    }
    List<Integer> bridges =
        Stream.of(used, toldOf)
            .filter(lead -> tick - lead.tick() < BRIDGE_TICKS)
            .map(Lead::node)
            .distinct()
            .toList();
    if (!direct.isSwamped()) {
      reachable(bridges).forEach(through -> knock(node, through, new Knock(false, true)));
    }
    // Among many nodes, few others have a link to both ends.
    if (way.fruitlessMillis <= millis) {
      reachable(peers.relays(node)).stream()
          .filter(direct.linked()::contains)
          .forEach(through -> knock(node, through, new Knock(false, false)));
    }
    boolean insists = way.fruitlessMillis > INSIST_AFTER_MILLIS && peers.isUp(node);
    tryNext(node, way, direct.linked(), insists ? 1 : TRIES_PER_TICK, insists);
    if (insists) {
      tryNext(node, way, peers.nodes(), 1, true);
    }
  }

  private void tryNext(int node, Way way, Collection<Integer> helpers, int most, boolean insists) {
    List<Integer> others = reachable(helpers);
    for (int i = 0; i < Math.min(most, others.size()); i++) {
      int through = others.get(Math.floorMod(self + (way.tries - 1) * most + i, others.size()));
      knock(node, through, new Knock(false, insists));
    }
  }

  private List<Integer> reachable(Collection<Integer> nodes) {
    return nodes.stream().filter(other -> other != self && direct.reachable(other)).toList();
  }

  private void knock(int node, int through, Knock knock) {
    direct.send(through, new Detoured(self, node, knock));
  }

  private boolean isOpen(Way way) {
    return tick - way.heardTick <= TRUSTED_TICKS && direct.reachable(way.through);
  }

  private Way way(int node) {
    return ways.computeIfAbsent(node, _ -> new Way());
  }
}
