package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Phase;

/**
 * Keeps through traffic off destination-only roads, with no penalty to distort times. A car leaves
 * by any roads until it is on the open network, keeps to open roads, and from its next local road
 * on may not return to the network. Open roads that lie behind local ones are not part of the
 * network, so they stay reachable. The same is done for each level of {@link OpenNetworks} in turn.
 *
 * <p>So a car that has driven on a network, and has stayed in its area since, does not come back to
 * it after a local road. That also holds with the segments that traffic adds.
 */
final class LocalTraffic {
  private enum Role {
    LEAVING,
    THROUGH,
    ARRIVING,

    /** Arriving, by a segment that other cars reach sooner, for a turn that is banned to them. */
    PASSING,

    /** About to start partway along an open segment that leads away from the network for good. */
    PARTWAY
  }

  /**
   * The states after some levels.
   *
   * @param origins the state of {@link Turns} that each is a copy of
   * @param strays those of through traffic that no open road leads back to its network
   */
  record Layer(States states, IntArrayList origins, BitSet strays) {}

  private final Layer last;
  private final States before;
  private final OpenNetworks networks;
  private final BitSet local;
  private final States states;

  /** For each role, the new state of each earlier one, or -1. */
  private final int[][] numbers;

  private final IntArrayList earlierStates = new IntArrayList();

  private LocalTraffic(Layer last, OpenNetworks networks, Network network) {
    this.last = last;
    this.before = last.states();
    this.networks = networks;
    this.local = network.local();
    this.states = new States(network.graph().vertexCount());
    numbers = new int[Role.values().length][before.count()];
    Arrays.stream(numbers).forEach(row -> Arrays.fill(row, -1));
  }

  static States of(States turns, Network network, List<OpenNetworks> levels) {
    var origins = IntArrayList.from(IntStream.range(0, turns.count()).toArray());
    var layer = new Layer(turns, origins, new BitSet());
    for (OpenNetworks networks : levels) {
      layer = new LocalTraffic(layer, networks, network).build();
    }
    for (OpenNetworks networks : levels) {
      layer = OneWayTraffic.of(layer, turns, networks, network);
    }
    return layer.states();
  }

  private Layer build() {
    int nodeCount = states.count();
    for (int node = 0; node < nodeCount; node++) {
      boolean leaving = !networks.leadsToOne(node) || before.moves(node).anyMatch(this::isLocal);
      row(leaving ? Role.LEAVING : Role.THROUGH)[node] = node;
      earlierStates.add(node);
    }
    addPartwayStarts(nodeCount);
    var entered = new BitSet();
    for (int earlier = 0; earlier < before.count(); earlier++) {
      if (before.has(earlier, Copy.ENTRY)) {
        entered.set(before.nodes.get(earlier));
        addEntries(earlier);
      }
    }
    IntStream.range(0, nodeCount).filter(node -> !entered.get(node)).forEach(this::addEntries);
    var next = new Layer(states, new IntArrayList(), new BitSet());
    for (int state = 0; state < states.count(); state++) {
      finish(state, next);
    }
    return next;
  }

  private void finish(int state, Layer next) {
    int earlier = earlierStates.get(state);
    int origin = origin(earlier);
    Role role = roleOf(state, earlier);
    boolean intrudes =
        role == Role.PASSING || (role == Role.ARRIVING && networks.reachNodeOf(origin));
    states.mark(
        state,
        (before.flags.get(earlier) & ~Copy.ENTRY)
            | (intrudes ? Copy.UNFINISHED : 0)
            | (role == Role.PASSING ? Copy.BY_DETOUR : 0)
            | (role == Role.PARTWAY ? Copy.PARTWAY : 0));
    states.phases.set(
        state, phase(role, origin).putIn(before.phases.get(earlier), networks.level()));
    next.origins().add(origin);
    next.strays()
        .set(
            state,
            last.strays().get(earlier) || (role == Role.THROUGH && !networks.leadsToOne(origin)));
    // The last segment back to the network is still there, for trips that end partway along it.
    if (!intrudes || !networks.reach(origin)) {
      addMoves(earlier, role, intrudes);
    }
    states.finishState();
  }

  /** The phase in which a car goes on by an open road. */
  private Phase phase(Role role, int origin) {
    if (!networks.isAround(origin)) {
      return Phase.NONE;
    }
    return switch (role) {
      case LEAVING, PARTWAY -> networks.leadsToOne(origin) ? Phase.THROUGH : Phase.LEAVING;
      case THROUGH -> Phase.THROUGH;
      case ARRIVING, PASSING -> Phase.ARRIVING;
    };
  }

  /** A node that is a fork at any level gets one such state. */
  private void addPartwayStarts(int nodeCount) {
    int[] starts = new int[nodeCount];
    Arrays.setAll(starts, node -> isFork(node) ? node : -1);
    IntStream.range(nodeCount, before.count())
        .filter(earlier -> before.has(earlier, Copy.PARTWAY))
        .forEach(earlier -> starts[before.nodes.get(earlier)] = earlier);
    for (int earlier : starts) {
      if (earlier >= 0) {
        var _ = state(Role.PARTWAY, earlier);
      }
    }
  }

  /** Whether open roads lead from a node to a network, but not by each of its open segments. */
  private boolean isFork(int node) {
    return networks.leadsToOne(node) && before.moves(node).anyMatch(this::strays);
  }

  private boolean strays(int move) {
    return !isLocal(move) && !joinsOne(move) && networks.isAround(origin(before.heads.get(move)));
  }

  /** A segment that traffic adds may bring a car of any phase to a node, where no road does. */
  private void addEntries(int earlier) {
    int node = origin(earlier);
    if (!networks.leadsToOne(node)) {
      addEntry(Role.LEAVING, earlier);
    }
    if (networks.isAround(node)) {
      addEntry(Role.THROUGH, earlier);
      // A stray would have met no zone since its own network. Any that has counts as arriving
      // there.
      if (!networks.reachNodeOf(node) && !last.strays().get(earlier)) {
        addEntry(Role.ARRIVING, earlier);
      }
    }
  }

  /** A node with no other entry than its start needs no flag, and so may stay one vertex. */
  private void addEntry(Role role, int earlier) {
    int state = state(role, earlier);
    int node = origin(earlier);
    boolean only =
        !networks.isAround(node) || (networks.leadsToOne(node) && networks.reachNodeOf(node));
    if (state != node || !only || before.has(earlier, Copy.ENTRY)) {
      states.mark(state, Copy.ENTRY);
    }
  }

  private int origin(int earlier) {
    return last.origins().get(earlier);
  }

  private boolean isLocal(int move) {
    return local.get(before.segments.get(move));
  }

  private boolean joinsOne(int move) {
    return !isLocal(move) && networks.leadsToOne(origin(before.heads.get(move)));
  }

  private void addMoves(int earlier, Role role, boolean intrudes) {
    for (int move : before.moves(earlier).toArray()) {
      int head = before.heads.get(move);
      Role next;
      if (!networks.isAround(origin(head))) {
        next = Role.LEAVING;
      } else if (role == Role.PARTWAY) {
        next = joinsOne(move) ? Role.THROUGH : Role.LEAVING;
      } else if (role == Role.LEAVING) {
        boolean joined = networks.leadsToOne(origin(earlier)) && !isLocal(move);
        next = joined || joinsOne(move) ? Role.THROUGH : Role.LEAVING;
      } else if (role == Role.THROUGH) {
        next = isLocal(move) ? Role.ARRIVING : Role.THROUGH;
      } else if (!intrudes || !networks.serveSegment(before.segments.get(move))) {
        next = Role.ARRIVING;
      } else if (networks.serve(origin(head))) {
        continue;
      } else {
        next = Role.PASSING;
      }
      states.move(before.segments.get(move), state(next, head));
    }
  }

  private int state(Role role, int earlier) {
    if (row(role)[earlier] < 0) {
      row(role)[earlier] = states.add(before.nodes.get(earlier));
      earlierStates.add(earlier);
    }
    return row(role)[earlier];
  }

  private Role roleOf(int state, int earlier) {
    return Arrays.stream(Role.values())
        .filter(role -> row(role)[earlier] == state)
        .findAny()
        .orElseThrow();
  }

  @SuppressWarnings("EnumOrdinal") // The table is private, and sized by the enum.
  private int[] row(Role role) {
    return numbers[role.ordinal()];
  }
}
