package meridian.graph;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * A {@link SplitMap} outside the heap. It stores only the nodes that have copies or lead to some.
 * Any thread may use it.
 */
public final class StoredSplit {
  private final SpatialGraph nodes;
  private final RecordList<SplitNode> stored;
  private final LongAdder edgeCount = new LongAdder();
  private volatile boolean hasZones;

  /** The maker is called once for each node, from several threads. */
  public StoredSplit(SpatialGraph nodes, IntFunction<SplitNode> maker, Columns columns) {
    this.nodes = nodes;
    stored = new RecordList<>(SplitNode.class, columns);
    stored.addAll(nodes.vertexCount(), node -> toStore(maker.apply(node)));
  }

  private Optional<SplitNode> toStore(SplitNode node) {
    edgeCount.add(node.tails().length);
    if (node.isPlain()) {
      return Optional.empty();
    }
    if (!hasZones && SplitMap.hasZones(node.labels())) {
      hasZones = true;
    }
    return Optional.of(node);
  }

  public long edgeCount() {
    return edgeCount.sum();
  }

  /** Whether the map has destination-only roads. */
  public boolean hasZones() {
    return hasZones;
  }

  /** The labels of a node's own vertex and of its copies. */
  public long[] labels(int node) {
    return stored.has(node) ? stored.get(node).labels() : new long[] {nodes.order().id(node)};
  }

  public SplitNode at(int node) {
    if (stored.has(node)) {
      return stored.get(node);
    }
    SplitNode plain = SplitNode.of(labels(node), nodes.degree(node));
    long first = nodes.first(node);
    for (int i = 0; i < plain.tails().length; i++) {
      plain.setEdge(i, 0, nodes.head(first + i), 0, nodes.weight(first + i));
    }
    return plain;
  }

  /** Some nodes as a map of their own, with the edges that touch one of the first few. */
  public SplitMap of(int[] some, int few) {
    int[] first = new int[some.length + 1];
    var labels = new LongArrayList(some.length);
    var nodeOfVertex = new IntArrayList(some.length);
    var indexes = new IntIntHashMap(some.length);
    for (int i = 0; i < some.length; i++) {
      indexes.put(some[i], i);
      for (long label : labels(some[i])) {
        labels.add(label);
        nodeOfVertex.add(some[i]);
      }
      first[i + 1] = labels.size();
    }
    var edges = new EdgeList(2 * labels.size());
    for (int i = 0; i < some.length; i++) {
      SplitNode node = at(some[i]);
      for (int e = 0; e < node.tails().length; e++) {
        int other = indexes.getOrDefault(node.headNodes()[e], -1);
        if (other >= 0 && Math.min(i, other) < few) {
          edges.add(first[i] + node.tails()[e], first[other] + node.heads()[e], node.weights()[e]);
        }
      }
    }
    Graph.Coordinates positions = nodes.order().plane().of(nodeOfVertex.toArray());
    return new SplitMap(edges.toGraph(labels.toArray()).withCoordinates(positions), first);
  }

  void forEachChunk(Consumer<byte[]> out) {
    stored.forEachChunk(out);
  }
}
