package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Links;

/**
 * The states that count how often a car crosses a zone, which is a stretch of destination-only road
 * with open road before and after it. A car that has driven from an open road into a zone can leave
 * it only by a {@link States#CROSSING}, which costs more than any time. That cost adds up along a
 * route, so it stays exact whatever traffic closes or adds (journal/fewest-zones.md).
 */
final class ZoneStates {
  /** A network with fewer states may be a driveway or a car park, which a zone's road passes. */
  private static final int LEAST_TO_END_ZONES = 100;

  private enum Phase {
    /** The car started in a zone, and has seen no open road yet. */
    LEAVING,

    OPEN,

    /** The car has come from an open road into a zone. */
    INSIDE
  }

  private final States turns;
  private final BitSet local;
  private final States states;

  /** The nodes that an open road leads to. A trip that ends at one by a zone has crossed it. */
  private final BitSet openNodes = new BitSet();

  /** For each state of {@link Turns}, the network within which open roads lead there and back. */
  private final int[] networks;

  /** A zone ends at these nodes, even where another begins on the far side of the junction. */
  private final BitSet borders = new BitSet();

  /** For each phase, the state that stands for each of {@link Turns}, or -1. */
  private final int[][] numbers;

  /** The state of {@link Turns} that each state stands for. */
  private final IntArrayList origins = new IntArrayList();

  private ZoneStates(States turns, Network network) {
    this.turns = turns;
    this.local = network.local();
    this.states = new States(network.graph().vertexCount());
    int[] heads = network.graph().heads();
    IntStream.range(0, heads.length)
        .filter(segment -> !local.get(segment))
        .forEach(segment -> openNodes.set(heads[segment]));
    int[] parts = turns.links().keeping(move -> !isLocal(move)).strongParts();
    int[] sizes = Links.sizes(parts);
    networks = networks(parts, sizes);
    IntStream.range(0, parts.length)
        .filter(
            one -> networks[one] == Copy.MAIN_NETWORK || sizes[parts[one]] >= LEAST_TO_END_ZONES)
        .forEach(origin -> borders.set(turns.nodes.get(origin)));
    numbers = new int[Phase.values().length][turns.count()];
    Arrays.stream(numbers).forEach(row -> Arrays.fill(row, -1));
  }

  /** A map without zones keeps the states that it has. */
  static States of(States turns, Network network) {
    return network.local().isEmpty() ? turns : new ZoneStates(turns, network).build();
  }

  private States build() {
    int nodeCount = states.count();
    for (int node = 0; node < nodeCount; node++) {
      row(leavingPhase(node))[node] = node;
      origins.add(node);
    }
    // An added segment is an open road, and may bring a car to a node where no loaded one does.
    for (int node = 0; node < nodeCount; node++) {
      if (leavingPhase(node) == Phase.LEAVING && !turns.has(node, Copy.BARRIER)) {
        states.mark(state(Phase.OPEN, node), Copy.ENTRY);
      }
    }
    for (int state = 0; state < states.count(); state++) {
      int origin = origins.get(state);
      Phase phase = phaseOf(state, origin);
      states.mark(state, turns.flags.get(origin));
      states.networks.set(state, phase == Phase.OPEN ? networks[origin] : Copy.NO_NETWORK);
      addMoves(state, phase, origin);
      states.finishState();
    }
    return states;
  }

  private void addMoves(int state, Phase phase, int origin) {
    boolean staysInside = !borders.get(turns.nodes.get(origin));
    for (int move : turns.moves(origin).toArray()) {
      if (phase != Phase.INSIDE || (isLocal(move) && staysInside)) {
        states.move(
            turns.segments.get(move), state(phaseAfter(phase, move), turns.heads.get(move)));
      }
    }
    if (phase == Phase.INSIDE) {
      states.mark(state, Copy.FROM_ZONE);
      states.move(States.CROSSING, state(Phase.OPEN, origin));
      states.unfinished.set(state, openNodes.get(states.nodes.get(state)));
    }
  }

  private Phase phaseAfter(Phase phase, int move) {
    if (!isLocal(move)) {
      return Phase.OPEN;
    }
    return phase == Phase.LEAVING ? leavingPhase(turns.heads.get(move)) : Phase.INSIDE;
  }

  /** A car that can go on only by open roads needs no state of its own for leaving. */
  private Phase leavingPhase(int origin) {
    return turns.moves(origin).anyMatch(this::isLocal) ? Phase.LEAVING : Phase.OPEN;
  }

  private static int[] networks(int[] parts, int[] sizes) {
    int largest =
        IntStream.range(0, sizes.length)
            .reduce((one, other) -> sizes[other] > sizes[one] ? other : one)
            .orElseThrow();
    return Arrays.stream(parts)
        .map(part ->
            sizes[part] == 1
                ? Copy.NO_NETWORK
                : Copy.MAIN_NETWORK + (part == largest ? 0 : 1 + part))
        .toArray();
  }

  private boolean isLocal(int move) {
    return local.get(turns.segments.get(move));
  }

  private int state(Phase phase, int origin) {
    if (row(phase)[origin] < 0) {
      row(phase)[origin] = states.add(turns.nodes.get(origin));
      origins.add(origin);
    }
    return row(phase)[origin];
  }

  private Phase phaseOf(int state, int origin) {
    return Arrays.stream(Phase.values())
        .filter(phase -> row(phase)[origin] == state)
        .findAny()
        .orElseThrow();
  }

  @SuppressWarnings("EnumOrdinal") // The table is private, and sized by the enum.
  private int[] row(Phase phase) {
    return numbers[phase.ordinal()];
  }
}
