package meridian.cut;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.graph.Block;
import meridian.graph.EdgeList;
import meridian.graph.Graph;

/**
 * A territory as a graph of its own. Its members come first, and then the vertices of its rim that
 * they touch. Edges to any other vertex are left out, and so are those within the rim.
 *
 * @param graph its ids do not ascend
 * @param vertices each one's number in the whole graph
 */
public record Excerpt(Graph graph, int members, int[] vertices) {
  /** Vertices that earlier cuts have taken, by their numbers in the whole graph. */
  public record Rim(Map<Integer, Post> posts) {
    public static final Rim NONE = new Rim(Map.of());
  }

  /** What is kept of a vertex of the rim, so that its block need not be read. */
  public record Post(long id, int x, int y) {}

  public static Excerpt of(Overview overview, VertexSet territory, Rim rim) {
    return new Reader(overview, territory, rim).read();
  }

  /** A rim with this one's members added. */
  public Rim addedTo(Rim rim) {
    Map<Integer, Post> posts = new HashMap<>(rim.posts());
    Graph.Coordinates at = graph.coordinates();
    for (int v = 0; v < members; v++) {
      int x = at == null ? 0 : at.longitudes()[v];
      posts.put(vertices[v], new Post(graph.ids()[v], x, at == null ? 0 : at.latitudes()[v]));
    }
    return new Rim(posts);
  }

  private static final class Reader {
    private static final int BLOCKS_AT_ONCE = 64;

    final Overview overview;
    final VertexSet territory;
    final Rim rim;
    final EdgeList edges;
    final IntArrayList vertices;
    final LongArrayList ids;
    final IntArrayList x;
    final IntArrayList y;
    final IntIntHashMap rimNumbers = new IntIntHashMap();
    final int[] offsets;

    Reader(Overview overview, VertexSet territory, Rim rim) {
      this.overview = overview;
      this.territory = territory;
      this.rim = rim;
      int size = territory.size();
      edges = new EdgeList(3 * size);
      vertices = new IntArrayList(size + size / 64);
      ids = new LongArrayList(size + size / 64);
      x = new IntArrayList(size + size / 64);
      y = new IntArrayList(size + size / 64);
      List.of(vertices, x, y).forEach(list -> list.resize(size));
      ids.resize(size);
      offsets = new int[territory.slots() + 1];
      for (int slot = 0; slot < territory.slots(); slot++) {
        offsets[slot + 1] = offsets[slot] + territory.members(slot).cardinality();
      }
    }

    Excerpt read() {
      for (int from = 0; from < territory.slots(); from += BLOCKS_AT_ONCE) {
        List<Block> blocks =
            IntStream.range(from, Math.min(territory.slots(), from + BLOCKS_AT_ONCE))
                .parallel()
                .mapToObj(slot -> overview.parts().block(territory.block(slot)))
                .toList();
        for (int i = 0; i < blocks.size(); i++) {
          add(from + i, blocks.get(i));
        }
      }
      Graph graph = edges.toGraph(ids.toArray());
      if (overview.parts().hasCoordinates()) {
        graph = graph.withCoordinates(new Graph.Coordinates(x.toArray(), y.toArray()));
      }
      return new Excerpt(graph, territory.size(), vertices.toArray());
    }

    /** Adds a block's members, the edges that leave them, and those that enter from the rim. */
    void add(int slot, Block block) {
      int[] numbers = territory.numbers(slot, offsets[slot]);
      for (int i = 0; i < numbers.length; i++) {
        if (numbers[i] >= 0) {
          vertices.set(numbers[i], block.first() + i);
          ids.set(numbers[i], block.ids()[i]);
          x.set(numbers[i], block.x()[i]);
          y.set(numbers[i], block.y()[i]);
        }
        for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
          int head = block.heads()[e];
          int inner = block.has(head) ? numbers[head - block.first()] : -1;
          if (numbers[i] >= 0) {
            link(numbers[i], inner >= 0 ? inner : number(head), block.weights()[e]);
          } else if (inner >= 0) {
            link(rimNumber(block.first() + i), inner, block.weights()[e]);
          }
        }
      }
      int[] entering = overview.entering(territory.block(slot));
      for (int i = 0; i < entering.length; i += 3) {
        int head = numbers[entering[i + 1] - block.first()];
        if (head >= 0) {
          link(rimNumber(entering[i]), head, entering[i + 2]);
        }
      }
    }

    void link(int tail, int head, int weight) {
      if (tail >= 0 && head >= 0) {
        edges.add(tail, head, weight);
      }
    }

    int number(int vertex) {
      int slot = territory.slotOf(vertex);
      return slot < 0 ? rimNumber(vertex) : offsets[slot] + territory.rank(slot, vertex);
    }

    int rimNumber(int vertex) {
      Post post = rim.posts().get(vertex);
      if (post != null && rimNumbers.putIfAbsent(vertex, vertices.size())) {
        vertices.add(vertex);
        ids.add(post.id());
        x.add(post.x());
        y.add(post.y());
      }
      return rimNumbers.getOrDefault(vertex, -1);
    }
  }
}
