package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps through traffic off destination-only roads, with no penalty to distort times. A trip has up
 * to three phases: it leaves by any roads until it is on the open network, keeps to open roads, and
 * from its next local road on may not return to the network. Open roads that lie behind local ones
 * are not part of the network, so they stay reachable.
 */
final class LocalTraffic {
  private enum Phase {
    LEAVING,
    THROUGH,
    ARRIVING
  }

  private final States before;
  private final BitSet local;
  private final States states;

  /** The earlier states from which open roads lead to the network, and those that it leads to. */
  private final BitSet toNetwork;

  private final BitSet fromNetwork;

  /** The separate part of the map that each earlier state is in. A barrier may stand in two. */
  private final int[] regions;

  /** The nodes that a network leads to, each with that network's region. */
  private final LongHashSet nodesFromNetwork = new LongHashSet();

  /** For each phase, the new state of each earlier one, or -1. */
  private final int[][] numbers;

  private final IntArrayList earlierStates = new IntArrayList();

  private LocalTraffic(States before, Network network) {
    this.before = before;
    this.local = network.local();
    this.states = new States(network.graph().vertexCount());
    Links all = before.links();
    Links open = all.keeping(move -> !isLocal(move));
    regions = all.weakParts();
    BitSet core = core(regions, open);
    toNetwork = open.reversed().reach(core::get);
    fromNetwork = open.reach(core::get);
    fromNetwork.stream().forEach(state -> nodesFromNetwork.add(nodeInRegion(state)));
    numbers = new int[Phase.values().length][before.count()];
    Arrays.stream(numbers).forEach(row -> Arrays.fill(row, -1));
  }

  static States of(States before, Network network) {
    return network.local().isEmpty() ? before : new LocalTraffic(before, network).build();
  }

  /**
   * In each separate part of the map, the most states that open roads join both ways. A part of
   * nothing but one-way streets has no such states, and there the direction is ignored.
   */
  private static BitSet core(int[] regions, Links open) {
    var core = new BitSet();
    var served = new BitSet();
    for (int[] parts : new int[][] {open.strongParts(), open.weakParts()}) {
      int[] sizes = Links.sizes(parts);
      int[] largest = regions.clone();
      for (int part = 0; part < parts.length; part++) {
        if (sizes[part] > sizes[largest[regions[part]]]) {
          largest[regions[part]] = part;
        }
      }
      for (int state = 0; state < parts.length; state++) {
        int part = parts[state];
        if (!served.get(regions[state]) && part == largest[regions[state]] && sizes[part] > 1) {
          core.set(state);
        }
      }
      core.stream().forEach(state -> served.set(regions[state]));
    }
    return core;
  }

  private long nodeInRegion(int earlier) {
    return ((long) regions[earlier] << 32) | before.nodes.get(earlier);
  }

  private boolean isLocal(int move) {
    return local.get(before.segments.get(move));
  }

  private States build() {
    for (int node = 0; node < states.count(); node++) {
      boolean leaving = !toNetwork.get(node);
      for (int move = before.firstMove.get(node); move < before.firstMove.get(node + 1); move++) {
        leaving |= isLocal(move);
      }
      row(leaving ? Phase.LEAVING : Phase.THROUGH)[node] = node;
      earlierStates.add(node);
    }
    for (int state = 0; state < states.count(); state++) {
      addMoves(state, earlierStates.get(state));
      states.finishState();
    }
    return states;
  }

  private void addMoves(int state, int earlier) {
    boolean leaving = row(Phase.LEAVING)[earlier] == state;
    boolean arriving = row(Phase.ARRIVING)[earlier] == state;
    // The last segment back to the network is still there, for trips that end partway along it.
    states.unfinished.set(state, arriving && nodesFromNetwork.contains(nodeInRegion(earlier)));
    if (arriving && fromNetwork.get(earlier)) {
      return;
    }
    for (int move = before.firstMove.get(earlier);
        move < before.firstMove.get(earlier + 1);
        move++) {
      int head = before.heads.get(move);
      Phase next;
      if (leaving) {
        next = isLocal(move) || !toNetwork.get(head) ? Phase.LEAVING : Phase.THROUGH;
      } else {
        next = arriving || isLocal(move) ? Phase.ARRIVING : Phase.THROUGH;
      }
      if (row(next)[head] < 0) {
        row(next)[head] = states.add(before.nodes.get(head));
        earlierStates.add(head);
      }
      states.move(before.segments.get(move), row(next)[head]);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The table is private, and sized by the enum.
  private int[] row(Phase phase) {
    return numbers[phase.ordinal()];
  }
}
