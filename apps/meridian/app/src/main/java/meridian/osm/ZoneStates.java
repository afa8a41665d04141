package meridian.osm;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.Links;
import meridian.graph.ReversedLinks;
import meridian.graph.SpatialGraph;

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
    /** The car started in a zone, and has not come to its end yet. */
    LEAVING,

    OPEN,

    /** The car has come from an open road into a zone. */
    INSIDE
  }

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final States turns;
  private final Network network;
  private final States states;

  /** The nodes that an open road leads to. A trip that ends at one by a zone has crossed it. */
  private final BitSet openNodes = new BitSet();

  /** For each state of {@link Turns}, the network within which open roads lead there and back. */
  private final StrongParts parts;

  /** A zone ends at these nodes, even where another begins on the far side of the junction. */
  private final BitSet borders = new BitSet();

  /** For each state of {@link Turns} and each phase, one more than the state for it, or 0. */
  private final Column numbers;

  /** For each state but the starts, the state of {@link Turns} that it stands for. */
  private final Column origins;

  private final long nodeCount;

  private ZoneStates(States turns, Network network, Columns columns) {
    this.turns = turns;
    this.network = network;
    SpatialGraph graph = network.graph;
    nodeCount = graph.vertexCount();
    LongStream.range(0, graph.edgeCount())
        .filter(segment -> !network.isLocal(segment))
        .forEach(segment -> openNodes.set(graph.head(segment)));
    Links open = turns.keeping(move -> !isLocal(move));
    var reversed = new ReversedLinks(open, columns);
    parts = new StrongParts(open, reversed, columns);
    reversed.discard();
    for (int origin = 0; origin < turns.vertexCount(); origin++) {
      if (networkOf(origin) == Copy.MAIN_NETWORK
          || parts.size(parts.partOf(origin)) >= LEAST_TO_END_ZONES) {
        borders.set(turns.node(origin));
      }
    }
    states = new States(graph, columns);
    numbers = columns.ints((long) PHASES.size() * turns.vertexCount());
    origins = columns.empty();
  }

  /** Uses up the given states, or returns them if the map has no zones. */
  static States of(States turns, Network network, Columns columns) {
    return network.hasZones() ? new ZoneStates(turns, network, columns).build() : turns;
  }

  private States build() {
    for (int node = 0; node < nodeCount; node++) {
      Phase phase = leavingPhase(node);
      numbers.setInt(slot(phase, node), node + 1);
      // An added segment is an open road, and may bring a car to a node where no loaded one does.
      if (phase == Phase.LEAVING && !network.isBarrier(node)) {
        states.mark(state(Phase.OPEN, node), Copy.ENTRY);
      }
    }
    for (int state = 0; state < states.vertexCount(); state++) {
      int origin = state < nodeCount ? state : origins.intAt(state - nodeCount);
      Phase phase = phaseOf(state, origin);
      states.mark(state, turns.flags(origin));
      states.setNetwork(state, phase == Phase.OPEN ? networkOf(origin) : Copy.NO_NETWORK);
      addMoves(state, phase, origin);
      states.finishState();
    }
    turns.discard();
    parts.discard();
    numbers.discard();
    origins.discard();
    return states;
  }

  private void addMoves(int state, Phase phase, int origin) {
    boolean staysInside = !borders.get(turns.node(origin));
    for (long move = turns.first(origin); move < turns.first(origin + 1); move++) {
      if (phase != Phase.INSIDE || (isLocal(move) && staysInside)) {
        states.move(turns.segment(move), state(phaseAfter(phase, move), turns.head(move)));
      }
    }
    if (phase == Phase.INSIDE) {
      states.mark(state, Copy.FROM_ZONE);
      states.move(States.CROSSING, state(Phase.OPEN, origin));
      states.unfinished.set(state, openNodes.get(states.node(state)));
    }
  }

  private Phase phaseAfter(Phase phase, long move) {
    if (!isLocal(move)) {
      return Phase.OPEN;
    }
    if (phase != Phase.LEAVING) {
      return Phase.INSIDE;
    }
    int head = turns.head(move);
    return borders.get(turns.node(head)) ? Phase.OPEN : leavingPhase(head);
  }

  /** A car that can go on only by open roads needs no state of its own for leaving. */
  private Phase leavingPhase(int origin) {
    for (long move = turns.first(origin); move < turns.first(origin + 1); move++) {
      if (isLocal(move)) {
        return Phase.LEAVING;
      }
    }
    return turns.turnaround(origin) < 0 ? Phase.OPEN : leavingPhase(turns.turnaround(origin));
  }

  private int networkOf(int origin) {
    int part = parts.partOf(origin);
    return parts.size(part) == 1
        ? Copy.NO_NETWORK
        : Copy.MAIN_NETWORK + (part == parts.largest() ? 0 : 1 + part);
  }

  private boolean isLocal(long move) {
    return network.isLocal(turns.segment(move));
  }

  private int state(Phase phase, int origin) {
    long slot = slot(phase, origin);
    if (numbers.intAt(slot) == 0) {
      int turned = turns.turnaround(origin) < 0 ? -1 : state(phase, turns.turnaround(origin));
      int state = states.add(turns.node(origin));
      states.setTurnaround(state, turned);
      numbers.setInt(slot, state + 1);
      origins.putInt(state - nodeCount, origin);
    }
    return numbers.intAt(slot) - 1;
  }

  private Phase phaseOf(int state, int origin) {
    for (Phase phase : PHASES) {
      if (numbers.intAt(slot(phase, origin)) == state + 1) {
        return phase;
      }
    }
    throw new IllegalStateException("state " + state + " has no phase");
  }

  @SuppressWarnings("EnumOrdinal") // The table is private, and sized by the enum.
  private static long slot(Phase phase, int origin) {
    return (long) PHASES.size() * origin + phase.ordinal();
  }
}
