package blackboard.core.host;

import blackboard.core.host.PeerMessage.Detoured;
import blackboard.core.host.PeerMessage.Knock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Ways round a link that is cut, through a node that reaches both of its ends. Posts and calls take
 * them, so a partial cut stops nothing that has its majority. Consensus never does.
 *
 * <p>A way counts only while messages come back along it, so a dead node has none.
 */
final class Detours {
  /** How long a way is trusted, and sought, after it was last heard or wanted. */
  private static final int TRUSTED_TICKS = 5;

  private static final int SOUGHT_TICKS = 50;
  private static final int TRIES_PER_TICK = 3;

  /** The direct links. */
  interface Direct {
    /** True until an attempt to reach the node has failed. */
    boolean reachable(int node);

    void send(int node, PeerMessage message);
  }

  private static final class Way {
    int through;
    long heardTick = -TRUSTED_TICKS - 1;
    long wantedTick;
    int tries;
  }

  private final int self;
  private final Direct direct;
  private final Supplier<List<Integer>> helpers;
  private final IntPredicate mayPassTo;
  private final Map<Integer, Way> ways = new LinkedHashMap<>();
  private long tick;

  /**
   * @param helpers the nodes that may be asked to pass messages on
   * @param mayPassTo whether this node should try to reach one for another's sake
   */
  Detours(int self, Direct direct, Supplier<List<Integer>> helpers, IntPredicate mayPassTo) {
    this.self = self;
    this.direct = direct;
    this.helpers = helpers;
    this.mayPassTo = mayPassTo;
  }

  /** Whether a node that cannot be reached directly answers by a detour. If not, one is sought. */
  boolean leadTo(int node) {
    if (direct.reachable(node)) {
      return false;
    }
    Way way = way(node);
    way.wantedTick = tick;
    return isOpen(way);
  }

  /** Sends by a detour if that is the way to the node, and otherwise directly. */
  void send(int node, PeerMessage message) {
    if (leadTo(node)) {
      direct.send(way(node).through, new Detoured(self, node, message));
    } else {
      direct.send(node, message);
    }
  }

  /**
   * Passes a message on, or returns true if it is for this node and its receivers should see it.
   */
  boolean receive(int neighbour, Detoured detoured) {
    if (detoured.to() != self) {
      if (detoured.from() == neighbour && mayPassTo.test(detoured.to())) {
        direct.send(detoured.to(), detoured);
      }
      return false;
    }
    Way way = way(detoured.from());
    // Keeping to one way keeps a channel's chunks in order.
    if (!isOpen(way) || way.through == neighbour) {
      way.through = neighbour;
      way.heardTick = tick;
    }
    if (!(detoured.message() instanceof Knock(boolean answer))) {
      return true;
    }
    if (!answer) {
      knock(detoured.from(), neighbour, true);
    }
    return false;
  }

  void tick() {
    tick++;
    ways.entrySet()
        .removeIf(entry ->
            direct.reachable(entry.getKey()) || tick - entry.getValue().wantedTick > SOUGHT_TICKS);
    List.copyOf(ways.keySet()).forEach(node -> seek(node, way(node)));
  }

  private void seek(int node, Way way) {
    if (isOpen(way)) {
      knock(node, way.through, false);
      return;
    }
    List<Integer> others =
        helpers.get().stream().filter(other -> other != self && direct.reachable(other)).toList();
    for (int i = 0; i < Math.min(TRIES_PER_TICK, others.size()); i++) {
      knock(node, others.get(Math.floorMod(self + way.tries++, others.size())), false);
    }
  }

  private void knock(int node, int through, boolean answer) {
    direct.send(through, new Detoured(self, node, new Knock(answer)));
  }

  private boolean isOpen(Way way) {
    return tick - way.heardTick <= TRUSTED_TICKS && direct.reachable(way.through);
  }

  private Way way(int node) {
    return ways.computeIfAbsent(node, _ -> new Way());
  }
}
