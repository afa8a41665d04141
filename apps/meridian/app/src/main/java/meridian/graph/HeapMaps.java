package meridian.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * Turns a {@link StoredMap} into a {@link Graph}, for the tools that search a whole map, and back,
 * for a map that was read from a space. In the heap, a node's number is the rank of its id.
 */
public final class HeapMaps {
  private HeapMaps() {}

  public static Graph of(StoredMap map) {
    SpatialGraph nodes = map.nodes();
    SpatialOrder order = nodes.order();
    Graph.requireHeap(nodes.vertexCount(), nodes.edgeCount());
    int[] byRank = IntStream.range(0, order.count()).map(order::vertexAt).toArray();
    int[] firstEdge = new int[byRank.length + 1];
    for (int rank = 0; rank < byRank.length; rank++) {
      firstEdge[rank + 1] = firstEdge[rank] + nodes.degree(byRank[rank]);
    }
    return new Graph(
        IntStream.range(0, order.count()).mapToLong(order::idAt).toArray(),
        firstEdge,
        byEdge(nodes, edge -> order.rank(nodes.head(edge))),
        byEdge(nodes, nodes::weight),
        order.plane().of(byRank),
        map.split().of(byRank, byRank.length),
        map.streets() == null ? null : streetMap(nodes, map.streets()));
  }

  /** A value for each edge, in the order that the edges have in the heap. */
  private static int[] byEdge(SpatialGraph nodes, LongToIntFunction value) {
    int[] values = new int[(int) nodes.edgeCount()];
    for (int rank = 0, next = 0; rank < nodes.vertexCount(); rank++) {
      int node = nodes.order().vertexAt(rank);
      for (long edge = nodes.first(node); edge < nodes.first(node + 1); edge++) {
        values[next++] = value.applyAsInt(edge);
      }
    }
    return values;
  }

  private static StreetMap streetMap(SpatialGraph nodes, StoredStreets stored) {
    List<Street> streets =
        IntStream.range(0, stored.streets().size()).mapToObj(stored.streets()::get).toList();
    long[] ids = streets.stream().mapToLong(Street::way).sorted().toArray();
    int[] ranks = streets.stream().mapToInt(one -> Arrays.binarySearch(ids, one.way())).toArray();
    var ways = new StreetMap.Way[ids.length];
    for (int i = 0; i < ranks.length; i++) {
      StoredStreets.Way way = stored.ways().get(ranks[i]);
      ways[ranks[i]] = new StreetMap.Way(streets.get(i), way.directions(), way.nodes());
    }
    int[] owners = byEdge(nodes, stored.owners()::intAt);
    Arrays.setAll(owners, edge -> owners[edge] >= 0 ? ranks[owners[edge]] : ~ranks[~owners[edge]]);
    return new StreetMap(
        List.of(ways), owners, renumbered(stored.turningCircles(), nodes.order()::rank));
  }

  private static BitSet renumbered(BitSet nodes, IntUnaryOperator numbers) {
    return nodes.stream().map(numbers).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /** Stores the rest of a map whose nodes and segments are stored already. */
  static StoredMap store(Graph map, SpatialGraph nodes, Columns columns) {
    SplitMap split = Objects.requireNonNull(map.split());
    return new StoredMap(
        nodes,
        new StoredSplit(nodes, node -> splitNode(split, nodes.order(), node), columns),
        map.streets() == null ? null : store(map, map.streets(), nodes, columns));
  }

  private static StoredStreets store(
      Graph map, StreetMap streets, SpatialGraph nodes, Columns columns) {
    var stored =
        new StoredStreets(
            new RecordList<>(Street.class, columns),
            columns.ints(nodes.edgeCount()),
            new RecordList<>(StoredStreets.Way.class, columns),
            new ReversedLinks(nodes, columns),
            renumbered(streets.turningCircles(), nodes.order()::vertexAt));
    for (StreetMap.Way way : streets.ways()) {
      stored.streets().add(way.street());
      stored
          .ways()
          .add(new StoredStreets.Way(way.street().way(), (byte) way.directions(), way.nodes()));
    }
    for (int node = 0; node < nodes.vertexCount(); node++) {
      int first = map.firstEdge()[nodes.order().rank(node)];
      for (int i = 0; i < nodes.degree(node); i++) {
        stored.owners().setInt(nodes.first(node) + i, streets.owners()[first + i]);
      }
    }
    return stored;
  }

  private static SplitNode splitNode(SplitMap split, SpatialOrder order, int node) {
    Graph graph = split.graph();
    int own = split.end(order.rank(node));
    int end = own + split.count(order.rank(node));
    int first = graph.firstEdge()[own];
    SplitNode made =
        SplitNode.of(Arrays.copyOfRange(graph.ids(), own, end), graph.firstEdge()[end] - first);
    for (int tail = own; tail < end; tail++) {
      for (int edge = graph.firstEdge()[tail]; edge < graph.firstEdge()[tail + 1]; edge++) {
        int head = graph.heads()[edge];
        int found = Arrays.binarySearch(split.firstVertex(), head);
        int rank = found >= 0 ? found : ~found - 1;
        made.setEdge(
            edge - first,
            tail - own,
            order.vertexAt(rank),
            head - split.end(rank),
            graph.weights()[edge]);
      }
    }
    return made;
  }
}
