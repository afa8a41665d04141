package meridian.osm;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.SpatialGraph;

/**
 * Decides what a gate means that only some may pass. One that public roads lead round is a barrier.
 * Any other is the way to the places behind it, and the segments on that side are private.
 */
final class PrivateGates {
  private final Network network;
  private final SpatialGraph graph;

  /**
   * The pieces into which barriers, gates and private roads cut the map, as trees. A node has its
   * parent's number plus one, and a root the negative count of the nodes beneath it.
   */
  private final Column parents;

  private PrivateGates(Network network, Column parents) {
    this.network = network;
    this.graph = network.graph;
    this.parents = parents;
  }

  /** Returns those of some barriers that a car may pass after all. */
  static BitSet open(Network network, BitSet gates, Columns columns) {
    var opened = new BitSet();
    if (!gates.isEmpty()) {
      var pieces = new PrivateGates(network, columns.ints(network.graph.vertexCount()));
      pieces.joinPublicRoads();
      gates.stream().filter(pieces::open).forEach(opened::set);
      pieces.parents.discard();
    }
    return opened;
  }

  private void joinPublicRoads() {
    for (int node = 0; node < graph.vertexCount(); node++) {
      for (long segment = graph.first(node); segment < graph.first(node + 1); segment++) {
        int other = graph.head(segment);
        if (!network.isPrivate(segment) && !network.isBarrier(node) && !network.isBarrier(other)) {
          join(root(node), root(other));
        }
      }
    }
  }

  private boolean open(int gate) {
    List<Integer> sides =
        IntStream.concat(graph.headsOf(gate), network.streets.incoming().headsOf(gate))
            .distinct()
            .filter(side -> segments(gate, side).stream().noneMatch(network::isPrivate))
            .boxed()
            .sorted(Comparator.comparingInt(side -> -size(root(side))))
            .toList();
    if (sides.stream().map(this::root).distinct().count() < sides.size()) {
      return false;
    }
    sides.stream().skip(1).forEach(side -> segments(gate, side).forEach(network::makePrivate));
    return true;
  }

  private List<Long> segments(int one, int other) {
    return Stream.of(graph.edge(one, other), graph.edge(other, one))
        .filter(segment -> segment >= 0)
        .toList();
  }

  private void join(int one, int other) {
    if (one != other) {
      int larger = size(one) >= size(other) ? one : other;
      int smaller = larger == one ? other : one;
      parents.setInt(larger, 1 - size(one) - size(other));
      parents.setInt(smaller, larger + 1);
    }
  }

  private int root(int node) {
    int root = node;
    while (parents.intAt(root) > 0) {
      root = parents.intAt(root) - 1;
    }
    return root;
  }

  private int size(int root) {
    return 1 - parents.intAt(root);
  }
}
