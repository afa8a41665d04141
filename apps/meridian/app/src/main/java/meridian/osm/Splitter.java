package meridian.osm;

import java.util.BitSet;
import java.util.stream.IntStream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.Pace;
import meridian.graph.ReversedLinks;
import meridian.graph.SpatialGraph;
import meridian.graph.SplitMap;
import meridian.graph.SplitNode;
import meridian.graph.StoredSplit;

/** Lays out a car's states as vertices. A node with one plain state stays one vertex. */
final class Splitter {
  /** Fewer states than this are a scrap of road, unless the map has nothing larger. */
  private static final int LEAST_NETWORK = 1000;

  private final SpatialGraph graph;
  private final States states;

  /** For each state, the next one at its node, or 0. A node's start is its first. */
  private final Column next;

  /** For each state but the starts, which of its node's vertices it is. */
  private final Column laterCopies;

  private Splitter(SpatialGraph graph, States states, Columns columns) {
    this.graph = graph;
    this.states = states;
    long nodeCount = graph.vertexCount();
    next = columns.ints(states.vertexCount());
    for (int state = states.vertexCount() - 1; state >= nodeCount; state--) {
      next.setInt(state, next.intAt(states.node(state)));
      next.setInt(states.node(state), state);
    }
    laterCopies = columns.ints(states.vertexCount() - nodeCount);
    for (int node = 0; node < nodeCount; node++) {
      for (int state = next.intAt(node), copy = 2; state != 0; state = next.intAt(state)) {
        laterCopies.setInt(state - nodeCount, copy++);
      }
    }
  }

  /** Adds to the states of {@link Turns} those for zones, and gives each a vertex. */
  static StoredSplit split(Network network, States turns, Columns columns, Pace pace) {
    pace.mention("finding scraps of road");
    markTraits(network, turns, columns);
    pace.mention("working out zones");
    States states = ZoneStates.of(turns, network, columns);
    pace.mention("making the copies of nodes");
    var splitter = new Splitter(network.graph, states, columns);
    var split = new StoredSplit(network.graph, splitter::splitNode, columns);
    splitter.next.discard();
    splitter.laterCopies.discard();
    states.discard();
    return split;
  }

  /** Which of its node's vertices a state is. */
  private int copy(int state) {
    if (state >= graph.vertexCount()) {
      return laterCopies.intAt((long) state - graph.vertexCount());
    }
    boolean plain =
        next.intAt(state) == 0
            && states.flags(state) == 0
            && states.network(state) == Copy.MAIN_NETWORK;
    return plain ? 0 : 1;
  }

  /** Whether a free edge leads from a state to its node's own vertex, where trips end. */
  private boolean hasEndingEdge(int state) {
    return copy(state) > 0 && !states.unfinished.get(state);
  }

  private SplitNode splitNode(int node) {
    int lastCopy;
    long edges = 0;
    int state = node;
    do {
      lastCopy = copy(state);
      edges += states.first(state + 1) - states.first(state) + (hasEndingEdge(state) ? 1 : 0);
      edges += states.turnaround(state) < 0 ? 0 : 1;
      state = next.intAt(state);
    } while (state != 0);
    SplitNode split = SplitNode.of(new long[lastCopy + 1], Math.toIntExact(edges));
    split.labels()[0] = graph.order().id(node);
    int edge = addState(split, node, 0);
    for (state = next.intAt(node); state != 0; state = next.intAt(state)) {
      edge = addState(split, state, edge);
    }
    return split;
  }

  /** Sets a state's label and its edges from the given one on, and returns where those end. */
  private int addState(SplitNode split, int state, int edge) {
    int node = states.node(state);
    int copy = copy(state);
    if (copy > 0) {
      int flags = states.flags(state) | (state == node ? Copy.START : 0);
      split.labels()[copy] = Copy.label(graph.order().id(node), flags, states.network(state));
    }
    if (hasEndingEdge(state)) {
      split.setEdge(edge++, copy, node, 0, 0);
    }
    if (states.turnaround(state) >= 0) {
      split.setEdge(edge++, copy, node, copy(states.turnaround(state)), SplitMap.TURNAROUND);
    }
    for (long move = states.first(state); move < states.first(state + 1); move++) {
      int head = states.head(move);
      split.setEdge(edge++, copy, states.node(head), copy(head), weight(states.segment(move)));
    }
    return edge;
  }

  private int weight(long segment) {
    if (segment < 0) {
      return segment == States.CROSSING ? SplitMap.CROSSING : SplitMap.GUARDED_TURN_MILLIS;
    }
    return graph.weight(segment);
  }

  /** Zones cut no trip off, so these flags do not depend on them. */
  private static void markTraits(Network network, States states, Columns columns) {
    var reversed = new ReversedLinks(states, columns);
    var parts = new StrongParts(states, reversed, columns);
    int enough = Math.min(LEAST_NETWORK, parts.size(parts.largest()));
    var connected = new BitSet();
    IntStream.range(0, states.vertexCount())
        .filter(state -> parts.size(parts.partOf(state)) >= enough)
        .forEach(connected::set);
    parts.discard();
    BitSet wayOut = Flood.reach(reversed, connected, columns);
    reversed.discard();
    BitSet wayIn = Flood.reach(states, connected, columns);
    for (int state = 0; state < states.vertexCount(); state++) {
      states.mark(
          state,
          (network.isBarrier(states.node(state)) ? Copy.BARRIER : 0)
              | (wayOut.get(state) ? 0 : Copy.NO_WAY_OUT)
              | (wayIn.get(state) ? 0 : Copy.NO_WAY_IN));
    }
    for (long move = 0, end = states.first(states.vertexCount()); move < end; move++) {
      if (states.segment(move) >= 0 && network.isFerry(states.segment(move))) {
        states.mark(states.head(move), Copy.BY_FERRY);
      }
    }
  }
}
