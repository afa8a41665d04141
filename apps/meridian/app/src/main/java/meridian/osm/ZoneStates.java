package meridian.osm;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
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
 *
 * <p>Private roads are zones within that: a car that has come onto one from any other road has
 * crossed it once it takes another again.
 */
final class ZoneStates {
  /** A network with fewer states may be a driveway or a car park, which a zone's road passes. */
  private static final int LEAST_TO_END_ZONES = 100;

  private enum Phase {
    /** The car started in a zone, and has not come to its end yet. */
    LEAVING,

    /** It has driven only private roads, too. */
    LEAVING_PRIVATE,

    OPEN,

    /** The car has come from an open road into a zone. */
    INSIDE,

    /** It has come onto a private road from one that is not. */
    INSIDE_PRIVATE
  }

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final States turns;
  private final Network network;
  private final States states;

  /** The nodes that an open road leads to. A trip that ends at one by a zone has crossed it. */
  private final BitSet openNodes = new BitSet();

  /** The same for a trip by a private road, and any road that is not. */
  private final BitSet publicNodes = new BitSet();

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
    LongStream.range(0, graph.edgeCount())
        .filter(segment -> !network.isPrivate(segment))
        .forEach(segment -> publicNodes.set(graph.head(segment)));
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
      Phase phase = leavingPhase(node, Phase.LEAVING_PRIVATE);
      numbers.setInt(slot(phase, node), node + 1);
      // An added segment is an open road, and may bring a car to a node where no loaded one does.
      if (phase != Phase.OPEN && !network.isBarrier(node)) {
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
    int node = turns.node(origin);
    boolean inside = phase == Phase.INSIDE || phase == Phase.INSIDE_PRIVATE;
    for (long move = turns.first(origin); move < turns.first(origin + 1); move++) {
      if (turns.segment(move) == States.GUARDED_TURN) {
        states.move(States.GUARDED_TURN, state(phase, turns.head(move)));
      } else if (!inside
          || (!borders.get(node) && (phase == Phase.INSIDE ? isLocal(move) : isPrivate(move)))) {
        states.move(turns.segment(move), state(phaseAfter(phase, move), turns.head(move)));
      }
    }
    if (inside) {
      states.mark(state, Copy.FROM_ZONE);
      states.move(States.CROSSING, state(Phase.OPEN, origin));
      states.unfinished.set(state, (phase == Phase.INSIDE ? openNodes : publicNodes).get(node));
    }
  }

  private Phase phaseAfter(Phase phase, long move) {
    if (!isLocal(move)) {
      return Phase.OPEN;
    }
    Phase leaving = isPrivate(move) ? Phase.LEAVING_PRIVATE : Phase.LEAVING;
    if (phase != leaving && phase != Phase.LEAVING_PRIVATE) {
      return isPrivate(move) ? Phase.INSIDE_PRIVATE : Phase.INSIDE;
    }
    int head = turns.head(move);
    return borders.get(turns.node(head)) ? Phase.OPEN : leavingPhase(head, leaving);
  }

  /** A car needs a state of its own for leaving a kind of road only where it can go on by one. */
  private Phase leavingPhase(int origin, Phase leaving) {
    if (leaving == Phase.LEAVING_PRIVATE && hasMove(origin, this::isPrivate)) {
      return leaving;
    }
    return hasMove(origin, this::isLocal) ? Phase.LEAVING : Phase.OPEN;
  }

  private boolean hasMove(int origin, LongPredicate wanted) {
    for (long move = turns.first(origin); move < turns.first(origin + 1); move++) {
      if (turns.segment(move) < 0 ? hasMove(turns.head(move), wanted) : wanted.test(move)) {
        return true;
      }
    }
    return turns.turnaround(origin) >= 0 && hasMove(turns.turnaround(origin), wanted);
  }

  private int networkOf(int origin) {
    int part = parts.partOf(origin);
    return parts.size(part) == 1
        ? Copy.NO_NETWORK
        : Copy.MAIN_NETWORK + (part == parts.largest() ? 0 : 1 + part);
  }

  private boolean isLocal(long move) {
    return turns.segment(move) >= 0 && network.isLocal(turns.segment(move));
  }

  private boolean isPrivate(long move) {
    return network.isPrivate(turns.segment(move));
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
