package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
    PASSING
  }

  private final States before;
  private final OpenNetworks networks;
  private final States states;

  /** For each phase, the new state of each earlier one, or -1. */
  private final int[][] numbers;

  private final IntArrayList earlierStates = new IntArrayList();

  /** The new states that are still off every network. */
  private final BitSet behind = new BitSet();

  private LocalTraffic(States before, OpenNetworks networks, int nodeCount) {
    this.before = before;
    this.networks = networks;
    this.states = new States(nodeCount);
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
      var traffic = new LocalTraffic(states, networks, network.graph().vertexCount());
      states = traffic.build();
      networks = OpenNetworks.among(traffic.behind, states, network.local());
      if (depth == MOST_NETWORKS_IN_A_ROW || networks.isEmpty()) {
        return states;
      }
    }
  }

  private States build() {
    for (int node = 0; node < states.count(); node++) {
      // A trip that starts partway along a segment takes this state's move, and may need a zone.
      boolean leaving = !networks.leadsToOne(node);
      for (int move = before.firstMove.get(node); move < before.firstMove.get(node + 1); move++) {
        leaving |= !networks.joinsOne(move);
      }
      row(leaving ? Phase.LEAVING : Phase.THROUGH)[node] = node;
      earlierStates.add(node);
    }
    for (int state = 0; state < states.count(); state++) {
      int earlier = earlierStates.get(state);
      Phase phase = phaseOf(state, earlier);
      boolean intrudes =
          phase == Phase.PASSING || (phase == Phase.ARRIVING && networks.reachNodeOf(earlier));
      states.flags.set(state, before.flags.get(earlier) | flags(state, earlier, phase, intrudes));
      behind.set(state, phase != Phase.THROUGH && networks.isAround(earlier));
      // The last segment back to the network is still there, for trips that end partway along it.
      if (!intrudes || !networks.reach(earlier)) {
        addMoves(earlier, phase, intrudes);
      }
      states.finishState();
    }
    return states;
  }

  private int flags(int state, int earlier, Phase phase, boolean intrudes) {
    boolean besideStart = earlier != state && before.nodes.get(earlier) == earlier;
    return (intrudes ? Copy.UNFINISHED : 0)
        | (phase == Phase.PASSING ? Copy.BY_DETOUR : 0)
        | (phase == Phase.THROUGH && besideStart ? Copy.THROUGH : 0);
  }

  private void addMoves(int earlier, Phase phase, boolean intrudes) {
    for (int move = before.firstMove.get(earlier);
        move < before.firstMove.get(earlier + 1);
        move++) {
      int head = before.heads.get(move);
      Phase next;
      if (phase == Phase.LEAVING || !networks.isAround(head)) {
        next = networks.joinsOne(move) ? Phase.THROUGH : Phase.LEAVING;
      } else if (phase == Phase.THROUGH) {
        next = networks.isLocal(move) ? Phase.ARRIVING : Phase.THROUGH;
      } else if (!intrudes || !networks.serveSegment(move)) {
        next = Phase.ARRIVING;
      } else if (networks.serve(head)) {
        continue;
      } else {
        next = Phase.PASSING;
      }
      if (row(next)[head] < 0) {
        row(next)[head] = states.add(before.nodes.get(head));
        earlierStates.add(head);
      }
      states.move(before.segments.get(move), row(next)[head]);
    }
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
