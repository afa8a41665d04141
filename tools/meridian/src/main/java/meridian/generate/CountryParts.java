package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import meridian.graph.Block;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import org.jspecify.annotations.Nullable;

/** A country whose blocks are its tiles, each drawn from its own seed whenever it is wanted. */
public final class CountryParts implements GraphParts {
  final int width;

  /** The vertices of the motorways' carriageways. */
  final int[] motorways;

  /** The vertex with the most edges outside the streets. */
  final int hub;

  final List<Tile> tiles;
  private final int[] starts;
  private final @Nullable Shuffle shuffle;
  final Graph overlay;

  /** Each overlay vertex's number in the country. */
  final int[] numbers;

  /** The overlay's vertices by tile, and where each tile's begin. */
  private final int[] byTile;

  private final int[] firstOfTile;

  CountryParts(Country.Plan plan, int width, List<Tile> tiles, Overlay drawn, int[] motorways) {
    this.width = width;
    this.tiles = tiles;
    starts = new int[tiles.size() + 1];
    Arrays.setAll(starts, i -> i == 0 ? 0 : tiles.get(i - 1).points() + drawn.extras[i - 1]);
    Arrays.parallelPrefix(starts, Math::addExact);
    shuffle = plan.shuffled() ? new Shuffle(vertexCount(), plan.seed()) : null;
    overlay = drawn.sketch.toGraph();
    numbers = new int[overlay.vertexCount()];
    Arrays.setAll(numbers, v -> starts[drawn.tiles.get(v)] + drawn.indexes.get(v));
    this.motorways = IntStream.of(motorways).map(v -> numbers[v]).toArray();
    hub =
        numbers[
            IntStream.range(0, numbers.length)
                .reduce(0, (most, v) -> overlay.degree(v) > overlay.degree(most) ? v : most)];
    firstOfTile = new int[starts.length];
    byTile = new int[numbers.length];
    IntStream.range(0, numbers.length).forEach(v -> firstOfTile[drawn.tiles.get(v)]++);
    Arrays.parallelPrefix(firstOfTile, Integer::sum);
    IntStream.range(0, numbers.length).forEach(v -> byTile[--firstOfTile[drawn.tiles.get(v)]] = v);
  }

  @Override
  public int[] starts() {
    return starts;
  }

  @Override
  public Block block(int index) {
    int first = starts[index];
    int size = starts[index + 1] - first;
    Sketch sketch = tiles.get(index).draw();
    IntArrayList edges = sketch.edges;
    for (int i = 1; i < edges.size(); i += 3) {
      edges.set(i, first + edges.get(i));
    }
    int[] x = Arrays.copyOf(sketch.longitudes.buffer, size);
    int[] y = Arrays.copyOf(sketch.latitudes.buffer, size);
    Graph.Coordinates at = Objects.requireNonNull(overlay.coordinates());
    for (int vertex : overlayVertices(index)) {
      x[numbers[vertex] - first] = at.longitudes()[vertex];
      y[numbers[vertex] - first] = at.latitudes()[vertex];
      for (int e = overlay.firstEdge()[vertex]; e < overlay.firstEdge()[vertex + 1]; e++) {
        sketch.edge(numbers[vertex] - first, numbers[overlay.heads()[e]], overlay.weights()[e]);
      }
    }
    int[] firstEdge = new int[size + 1];
    for (int i = 0; i < edges.size(); i += 3) {
      firstEdge[edges.get(i)]++;
    }
    for (int v = 0; v < size; v++) {
      firstEdge[v + 1] += firstEdge[v];
    }
    int[] heads = new int[firstEdge[size]];
    int[] weights = new int[heads.length];
    for (int i = 0; i < edges.size(); i += 3) {
      int edge = --firstEdge[edges.get(i)];
      heads[edge] = edges.get(i + 1);
      weights[edge] = edges.get(i + 2);
    }
    long[] ids = new long[size];
    Arrays.setAll(ids, i -> idOf(first + i));
    return new Block(first, ids, x, y, firstEdge, heads, weights);
  }

  int[] overlayVertices(int tile) {
    return Arrays.copyOfRange(byTile, firstOfTile[tile], firstOfTile[tile + 1]);
  }

  @Override
  public boolean hasCoordinates() {
    return true;
  }

  long idOf(int vertex) {
    return 1L + (shuffle == null ? vertex : shuffle.of(vertex));
  }

  @Override
  public int vertexOf(long id) {
    if (id < 1 || id > vertexCount()) {
      return -1;
    }
    return shuffle == null ? (int) id - 1 : shuffle.inverseOf((int) id - 1);
  }

  @Override
  public long idAt(int rank) {
    return rank + 1L;
  }

  Graph whole() {
    var edges = new EdgeList(Math.multiplyExact(vertexCount(), 3));
    var at = new Graph.Coordinates(new int[vertexCount()], new int[vertexCount()]);
    for (int row = 0; row < width; row++) {
      var tilesOfRow = IntStream.range(row * width, (row + 1) * width);
      for (Block block : tilesOfRow.parallel().mapToObj(this::block).toList()) {
        for (int i = 0; i < block.size(); i++) {
          int rank = (int) block.ids()[i] - 1;
          at.longitudes()[rank] = block.x()[i];
          at.latitudes()[rank] = block.y()[i];
          for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
            edges.add(rank, (int) idOf(block.heads()[e]) - 1, block.weights()[e]);
          }
        }
      }
    }
    return edges.toGraph(vertexCount()).withCoordinates(at);
  }
}
