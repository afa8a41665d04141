package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import meridian.graph.Copy;

/**
 * Keeps through traffic off destination-only roads, with no penalty to distort times. A trip has up
 * to three phases: it leaves by any roads until it is on the open network, keeps to open roads, and
 * from its next local road on may not return to the network. Open roads that lie behind local ones
 * are not part of the network, so they stay reachable. They may be a network with zones of its own,
 * for which the same is done again.
 */
final class LocalTraffic {
  /** Each may double the states behind it, and a zone may have any number of small open loops. */
  private static final int MOST_NETWORKS_IN_A_ROW = 4;

  private enum Phase {
    LEAVING,
    THROUGH,
    ARRIVING,

    /** Arriving, by a segment that other cars reach sooner, for a turn that is banned to them. */
    PASSING,

    /** About to start partway along an open segment that leads away from the network for good. */
    PARTWAY
  }

  private final States before;
  private final OpenNetworks networks;
  private final States states;
  private final boolean isMain;

  /** For each phase, the new state of each earlier one, or -1. */
  private final int[][] numbers;

  private final IntArrayList earlierStates = new IntArrayList();

  /** The new states that are still off every network. */
  private final BitSet behind = new BitSet();

  private LocalTraffic(States before, OpenNetworks networks, int nodeCount, boolean isMain) {
    this.before = before;
    this.networks = networks;
    this.states = new States(nodeCount);
    this.isMain = isMain;
    numbers = new int[Phase.values().length][before.count()];
    Arrays.stream(numbers).forEach(row -> Arrays.fill(row, -1));
  }

  static States of(States turns, Network network) {
    if (network.local().isEmpty()) {
      return turns;
    }
    States states = turns;
    OpenNetworks networks = OpenNetworks.main(states, network.local());
    for (int depth = 1; ; depth++) {
      var traffic = new LocalTraffic(states, networks, network.graph().vertexCount(), depth == 1);
      states = traffic.build(network.barriers());
      networks = OpenNetworks.among(traffic.behind, states, network.local());
      if (depth == MOST_NETWORKS_IN_A_ROW || networks.isEmpty()) {
        return states;
      }
    }
  }

  private States build(BitSet barriers) {
    int nodeCount = states.count();
    for (int node = 0; node < nodeCount; node++) {
      boolean leaving = !networks.leadsToOne(node) || moves(node).anyMatch(networks::isLocal);
      row(leaving ? Phase.LEAVING : Phase.THROUGH)[node] = node;
      earlierStates.add(node);
    }
    for (int earlier = 0; earlier < before.count(); earlier++) {
      if (earlier < nodeCount ? isFork(earlier) : before.has(earlier, Copy.PARTWAY)) {
        var _ = state(Phase.PARTWAY, earlier);
      }
      if (before.has(earlier, Copy.ENTRY)) {
        addEntry(networks.leadsToOne(earlier) ? Phase.THROUGH : Phase.LEAVING, earlier);
      } else if (isMain && earlier < nodeCount && !barriers.get(earlier)) {
        addEntries(earlier);
      }
    }
    for (int state = 0; state < states.count(); state++) {
      int earlier = earlierStates.get(state);
      Phase phase = phaseOf(state, earlier);
      boolean intrudes =
          phase == Phase.PASSING || (phase == Phase.ARRIVING && networks.reachNodeOf(earlier));
      states.mark(
          state, (before.flags.get(earlier) & ~Copy.ENTRY) | flags(earlier, phase, intrudes));
      behind.set(state, phase != Phase.THROUGH && networks.isAround(earlier));
      // The last segment back to the network is still there, for trips that end partway along it.
      if (!intrudes || !networks.reach(earlier)) {
        addMoves(earlier, phase, intrudes);
      }
      states.finishState();
    }
    return states;
  }

  /** Whether open roads lead from a node to a network, but not by each of its open segments. */
  private boolean isFork(int node) {
    return networks.leadsToOne(node) && moves(node).anyMatch(this::strays);
  }

  private boolean strays(int move) {
    return !networks.isLocal(move) && !networks.joinsOne(move);
  }

  /** A segment that traffic adds may bring a car of any phase to a node, where no road does. */
  private void addEntries(int node) {
    if (!networks.isAround(node)) {
      return;
    }
    if (!networks.leadsToOne(node)) {
      addEntry(Phase.LEAVING, node);
    }
    if (row(Phase.THROUGH)[node] != node) {
      addEntry(Phase.THROUGH, node);
    }
    if (!networks.reachNodeOf(node)) {
      addEntry(Phase.ARRIVING, node);
    }
  }

  private void addEntry(Phase phase, int earlier) {
    states.mark(state(phase, earlier), Copy.ENTRY);
  }

  /** A label has room for the phase at the main network only. */
  private int flags(int earlier, Phase phase, boolean intrudes) {
    int flags =
        switch (phase) {
          case LEAVING -> isMain && networks.isAround(earlier) ? Copy.LEAVING : 0;
          case THROUGH -> 0;
          case ARRIVING -> isMain ? Copy.ARRIVING : 0;
          case PASSING -> Copy.BY_DETOUR;
          case PARTWAY -> Copy.PARTWAY;
        };
    return flags
        | (intrudes ? Copy.UNFINISHED : 0)
        | (isMain && networks.isApart(earlier) ? Copy.APART : 0);
  }

  private IntStream moves(int earlier) {
    return IntStream.range(before.firstMove.get(earlier), before.firstMove.get(earlier + 1));
  }

  private void addMoves(int earlier, Phase phase, boolean intrudes) {
    for (int move : moves(earlier).toArray()) {
      int head = before.heads.get(move);
      Phase next;
      if (!networks.isAround(head)) {
        next = Phase.LEAVING;
      } else if (phase == Phase.PARTWAY) {
        next = networks.joinsOne(move) ? Phase.THROUGH : Phase.LEAVING;
      } else if (phase == Phase.LEAVING) {
        boolean joined = networks.leadsToOne(earlier) && !networks.isLocal(move);
        next = joined || networks.joinsOne(move) ? Phase.THROUGH : Phase.LEAVING;
      } else if (phase == Phase.THROUGH) {
        next = networks.isLocal(move) ? Phase.ARRIVING : Phase.THROUGH;
      } else if (!intrudes || !networks.serveSegment(move)) {
        next = Phase.ARRIVING;
      } else if (networks.serve(head)) {
        continue;
      } else {
        next = Phase.PASSING;
      }
      states.move(before.segments.get(move), state(next, head));
    }
  }

  private int state(Phase phase, int earlier) {
    if (row(phase)[earlier] < 0) {
      row(phase)[earlier] = states.add(before.nodes.get(earlier));
      earlierStates.add(earlier);
    }
    return row(phase)[earlier];
  }

  private Phase phaseOf(int state, int earlier) {
    return Arrays.stream(Phase.values())
        .filter(phase -> row(phase)[earlier] == state)
        .findAny()
        .orElseThrow();
  }

  @SuppressWarnings("EnumOrdinal") // The table is private, and sized by the enum.
  private int[] row(Phase phase) {
    return numbers[phase.ordinal()];
  }
}
