package meridian.graph;

import org.jspecify.annotations.Nullable;

/** The blocks of a graph that is kept in columns. */
public final class StoredParts implements GraphParts {
  public static final int BLOCK_SIZE = 4096;

  private final SpatialGraph graph;
  private final boolean hasCoordinates;
  private final @Nullable StoredMap map;

  private StoredParts(SpatialGraph graph, boolean hasCoordinates, @Nullable StoredMap map) {
    this.graph = graph;
    this.hasCoordinates = hasCoordinates;
    this.map = map;
  }

  public static GraphParts of(StoredMap map) {
    return new StoredParts(map.nodes(), true, map);
  }

  public static GraphParts of(StoredGraph graph, Columns columns) {
    return new StoredParts(
        SpatialGraph.of(graph, BLOCK_SIZE, columns), graph.coordinates() != null, null);
  }

  public static GraphParts of(Graph graph, int blockSize, Columns columns) {
    SpatialGraph nodes = SpatialGraph.of(StoredGraph.of(graph, columns), blockSize, columns);
    return new StoredParts(
        nodes,
        graph.coordinates() != null,
        graph.isMap() ? HeapMaps.store(graph, nodes, columns) : null);
  }

  @Override
  public int[] starts() {
    return graph.order().starts();
  }

  @Override
  public Block block(int index) {
    return graph.block(index);
  }

  @Override
  public boolean hasCoordinates() {
    return hasCoordinates;
  }

  @Override
  public int vertexOf(long id) {
    return graph.order().vertexOf(id);
  }

  @Override
  public long idAt(int rank) {
    return graph.order().idAt(rank);
  }

  @Override
  public @Nullable StoredMap map() {
    return map;
  }
}
