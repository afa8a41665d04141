package meridian.osm;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import meridian.graph.Copy;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Links;
import meridian.graph.SplitMap;

/** Lays out a car's states as a {@link SplitMap}. A node with one plain state stays one vertex. */
final class Splitter {
  /** Fewer states than this are a scrap of road, unless the map has nothing larger. */
  private static final int LEAST_NETWORK = 1000;

  private Splitter() {}

  /** Adds to the states of {@link Turns} those for zones, and gives each a vertex. */
  static SplitMap split(Network network, States turns) {
    markTraits(network, turns);
    States states = ZoneStates.of(turns, network);
    Graph nodes = network.graph();
    int[] counts = new int[nodes.vertexCount()];
    for (int state = 0; state < states.count(); state++) {
      counts[states.nodes.get(state)]++;
    }
    int[] first = new int[nodes.vertexCount() + 1];
    for (int node = 0; node < counts.length; node++) {
      boolean plain =
          counts[node] == 1
              && states.flags.get(node) == 0
              && states.networks.get(node) == Copy.MAIN_NETWORK;
      first[node + 1] = first[node] + (plain ? 1 : counts[node] + 1);
    }
    long[] labels = new long[first[counts.length]];
    int[] vertices = new int[states.count()];
    var edges = new EdgeList(states.heads.size());
    for (int state = 0; state < states.count(); state++) {
      int node = states.nodes.get(state);
      int vertex = first[node + 1] - counts[node]--;
      vertices[state] = vertex;
      labels[first[node]] = nodes.ids()[node];
      if (vertex != first[node]) {
        int flags = states.flags.get(state) | (state == node ? Copy.START : 0);
        labels[vertex] = Copy.label(nodes.ids()[node], flags, states.networks.get(state));
        if (!states.unfinished.get(state)) {
          edges.add(vertex, first[node], 0);
        }
      }
    }
    for (int state = 0; state < states.count(); state++) {
      for (int move = states.firstMove.get(state); move < states.firstMove.get(state + 1); move++) {
        int segment = states.segments.get(move);
        int weight = segment == States.CROSSING ? SplitMap.CROSSING : nodes.weights()[segment];
        edges.add(vertices[state], vertices[states.heads.get(move)], weight);
      }
    }
    Graph.Coordinates at = Objects.requireNonNull(nodes.coordinates());
    var positions =
        new Graph.Coordinates(repeated(at.longitudes(), first), repeated(at.latitudes(), first));
    return new SplitMap(edges.toGraph(labels).withCoordinates(positions), first);
  }

  private static int[] repeated(int[] byNode, int[] first) {
    int[] byVertex = new int[first[byNode.length]];
    for (int node = 0; node < byNode.length; node++) {
      Arrays.fill(byVertex, first[node], first[node + 1], byNode[node]);
    }
    return byVertex;
  }

  /** Zones cut no trip off, so these flags do not depend on them. */
  private static void markTraits(Network network, States states) {
    Links links = states.links();
    int[] parts = links.strongParts();
    int[] sizes = Links.sizes(parts);
    int enough = Math.min(LEAST_NETWORK, Arrays.stream(sizes).max().orElse(0));
    IntPredicate connected = state -> sizes[parts[state]] >= enough;
    BitSet wayOut = links.reversed().reach(connected);
    BitSet wayIn = links.reach(connected);
    for (int state = 0; state < states.count(); state++) {
      states.mark(
          state,
          (network.barriers().get(states.nodes.get(state)) ? Copy.BARRIER : 0)
              | (wayOut.get(state) ? 0 : Copy.NO_WAY_OUT)
              | (wayIn.get(state) ? 0 : Copy.NO_WAY_IN));
    }
    for (int move = 0; move < states.heads.size(); move++) {
      if (network.ferries().get(states.segments.get(move))) {
        states.mark(states.heads.get(move), Copy.BY_FERRY);
      }
    }
  }
}
