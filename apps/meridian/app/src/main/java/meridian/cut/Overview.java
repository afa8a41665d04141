package meridian.cut;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Block;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.graph.TrafficRow;
import meridian.rules.Geography;

/**
 * What one pass over all blocks learns of a graph: where each block lies, and the few edges that
 * lead from one block to another. With those, any set of blocks can be worked on alone.
 */
public final class Overview {
  private static final int SAMPLED_EDGES = 200_000;

  /**
   * One block.
   *
   * @param leaving the tail, head and weight of each edge to another block
   * @param hubs each vertex with many edges from it, and their count
   */
  private record Summary(
      int x,
      int y,
      int edges,
      long hash,
      long geography,
      int[] leaving,
      int[] hubs,
      List<TrafficRow> sample) {}

  private final GraphParts parts;
  private final int[] x;
  private final int[] y;
  private final long edgeCount;
  private final long fingerprint;
  private final long geography;
  private final int[][] entering;
  private final int[] hubs;
  private final List<TrafficRow> sample;

  public Overview(GraphParts parts, Pace pace) {
    this.parts = parts;
    List<Summary> all =
        IntStream.range(0, parts.blockCount())
            .parallel()
            .mapToObj(parts::block)
            .map(block -> summary(block, pace))
            .toList();
    x = all.stream().mapToInt(Summary::x).toArray();
    y = all.stream().mapToInt(Summary::y).toArray();
    edgeCount = all.stream().mapToLong(Summary::edges).sum();
    fingerprint = new Fingerprint().add(all.stream().mapToLong(Summary::hash).toArray()).finish();
    geography = all.stream().mapToLong(Summary::geography).sum();
    sample = all.stream().flatMap(one -> one.sample().stream()).toList();
    List<IntArrayList> byHead = Stream.generate(IntArrayList::new).limit(all.size()).toList();
    for (Summary one : all) {
      for (int i = 0; i < one.leaving().length; i += 3) {
        byHead.get(parts.blockOf(one.leaving()[i + 1])).add(one.leaving(), i, 3);
      }
    }
    entering = byHead.stream().map(IntArrayList::toArray).toArray(int[][]::new);
    hubs =
        IntStream.range(0, all.size())
            .boxed()
            .flatMap(block -> hubsOf(all.get(block), entering[block]))
            .sorted(Comparator.comparingInt((int[] hub) -> -hub[1]).thenComparingInt(hub -> hub[0]))
            .limit(Dissection.MAX_HUBS)
            .mapToInt(hub -> hub[0])
            .sorted()
            .toArray();
  }

  private Summary summary(Block block, Pace pace) {
    var leaving = new IntArrayList();
    var busy = new IntArrayList();
    for (int i = 0; i < block.size(); i++) {
      int degree = block.firstEdge()[i + 1] - block.firstEdge()[i];
      if (degree >= Graph.HUB_DEGREE) {
        busy.add(block.first() + i, degree);
      }
      for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
        if (!block.has(block.heads()[e])) {
          leaving.add(block.first() + i, block.heads()[e]);
          leaving.add(block.weights()[e]);
        }
      }
    }
    var hash = new Fingerprint().add(block.ids()).add(block.x()).add(block.y());
    hash.add(block.firstEdge()).add(block.heads()).add(block.weights());
    pace.advance(block.size());
    return new Summary(
        mean(block.x()),
        mean(block.y()),
        block.heads().length,
        hash.finish(),
        IntStream.range(0, block.size())
            .mapToLong(i -> Geography.digestOf(block.ids()[i], block.x()[i], block.y()[i]))
            .sum(),
        leaving.toArray(),
        busy.toArray(),
        sampleOf(block));
  }

  private static int mean(int[] values) {
    return (int) (Arrays.stream(values).asLongStream().sum() / values.length);
  }

  private List<TrafficRow> sampleOf(Block block) {
    int step = Math.ceilDiv(parts.vertexCount(), SAMPLED_EDGES);
    return IntStream.iterate(
            Math.floorMod(-block.first(), step), i -> i < block.size(), i -> i + step)
        .filter(i -> block.firstEdge()[i] < block.firstEdge()[i + 1])
        .filter(i -> block.has(block.heads()[block.firstEdge()[i]]))
        .mapToObj(i -> {
          int edge = block.firstEdge()[i];
          long head = block.ids()[block.heads()[edge] - block.first()];
          return new TrafficRow(block.ids()[i], head, block.weights()[edge]);
        })
        .toList();
  }

  /** Each as its number and its edges, in or out. */
  private static Stream<int[]> hubsOf(Summary summary, int[] entering) {
    var degrees = new IntIntHashMap();
    for (int i = 0; i < entering.length; i += 3) {
      degrees.addTo(entering[i + 1], 1);
    }
    for (int i = 0; i < summary.hubs().length; i += 2) {
      int hub = summary.hubs()[i];
      degrees.put(hub, Math.max(degrees.get(hub), summary.hubs()[i + 1]));
    }
    return Arrays.stream(degrees.keys().toArray())
        .filter(vertex -> degrees.get(vertex) >= Graph.HUB_DEGREE)
        .mapToObj(vertex -> new int[] {vertex, degrees.get(vertex)});
  }

  public GraphParts parts() {
    return parts;
  }

  public long edgeCount() {
    return edgeCount;
  }

  /** All but certain to differ between two graphs. */
  public long fingerprint() {
    return fingerprint;
  }

  /** Edges from all over the graph, with their weights. */
  public List<TrafficRow> sample() {
    return sample;
  }

  /** The vertices to cut before any others, ascending. */
  public int[] hubs() {
    return hubs;
  }

  int x(int block) {
    return x[block];
  }

  int y(int block) {
    return y[block];
  }

  /** The tail, head and weight of each edge into a block from another. */
  int[] entering(int block) {
    return entering[block];
  }

  /** Of this graph as the map with this number. */
  public Geography geography(long map) {
    return new Geography(map, geography);
  }
}
