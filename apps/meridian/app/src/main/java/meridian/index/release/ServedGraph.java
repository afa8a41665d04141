package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Copy;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.SplitMap;
import meridian.graph.TrafficRow;
import meridian.index.DataLoss;
import meridian.index.EdgeVisitor;
import meridian.index.Nodes;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.rules.Catalog;
import meridian.rules.EdgeState;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Weights;

/**
 * The graph that a space serves, read back into the heap with the weights that it was loaded with.
 * An edge that traffic has added is in it too, so that the next index is cut to suit it.
 */
public record ServedGraph(Source source, Graph graph) {
  /**
   * Where a graph was read from.
   *
   * @param map which of the space's maps it is
   * @param unloading rows that leave the added edges to the traffic that is carried over
   */
  public record Source(long map, List<TrafficRow> unloading) {}

  private static final long CACHE_BYTES = 64 << 20;
  private static final int CELLS_AT_ONCE = 500;

  private record Cell(Shape shape, Weights weights) {}

  public static ServedGraph read(Space space, Consumer<String> progress) {
    progress.accept("reading the served graph back");
    Catalog catalog = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    if (Math.max(catalog.vertexCount(), catalog.edgeCount()) > Graph.MAX_SIZE / 2) {
      throw new BadInputException("the served graph is too large to read back; name its file");
    }
    List<Places> cells =
        space.scan(Match.of(Places.class)).filter(places -> catalog.has(places.cell())).toList();
    long[] ids = cells.stream().flatMapToLong(cell -> Arrays.stream(cell.ids())).sorted().toArray();
    if (ids.length > 0 && Copy.isCopy(ids[0])) {
      throw new BadInputException(
          "a map with turn restrictions cannot be read back; name its file");
    }
    // Nothing counts a map's ways, so a loss could have taken some unseen.
    if (ids.length < catalog.vertexCount() || (Nodes.hasStreets(catalog) && hasLostData(space))) {
      throw new BadInputException("parts of the served graph may have been lost; name its file");
    }
    var numbers = new LongObjectHashMap<int[]>();
    var at = new Graph.Coordinates(new int[ids.length], new int[ids.length]);
    for (Places cell : cells) {
      int[] own = Arrays.stream(cell.ids()).mapToInt(id -> Arrays.binarySearch(ids, id)).toArray();
      numbers.put(cell.cell(), own);
      for (int i = 0; i < cell.longitudes().length; i++) {
        at.longitudes()[own[i]] = cell.longitudes()[i];
        at.latitudes()[own[i]] = cell.latitudes()[i];
      }
    }
    List<TrafficRow> unloading = new ArrayList<>();
    var edges = new EdgeList((int) catalog.edgeCount());
    forEachCell(
        space,
        numbers.keys().toArray(),
        cell -> {
          EdgeVisitor.visit(
              cell.shape(),
              cell.weights(),
              (from, to, _, loaded) -> {
                if (loaded >= 0) {
                  edges.add(number(numbers, from), number(numbers, to), loaded);
                }
              });
          for (EdgeState edge : EdgeState.touched(cell.shape(), cell.weights())) {
            if (edge.loaded() < 0
                && edge.live() >= 0
                && exists(numbers, edge.from())
                && exists(numbers, edge.to())) {
              int from = number(numbers, edge.from());
              int to = number(numbers, edge.to());
              edges.add(from, to, edge.live());
              unloading.add(new TrafficRow(ids[from], ids[to], Edit.Traffic.UNLOAD));
            }
          }
        });
    if (!unloading.isEmpty()) {
      progress.accept(
          "making room for the edges that traffic added: %,d".formatted(unloading.size()));
    }
    boolean located = cells.stream().anyMatch(cell -> cell.longitudes().length > 0);
    Graph graph = edges.toGraph(ids).withCoordinates(located ? at : null);
    if (Nodes.isMap(catalog)) {
      graph = graph.withSplit(new SplitMap(graph, IntStream.rangeClosed(0, ids.length).toArray()));
    }
    if (Nodes.hasStreets(catalog)) {
      graph = graph.withStreets(ServedStreets.read(space, catalog, cells, graph));
    }
    return new ServedGraph(new Source(catalog.map(), unloading), graph);
  }

  private static boolean hasLostData(Space space) {
    try (Mirror mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      return Release.read(mirror, DataLoss::affects);
    }
  }

  private static void forEachCell(Space space, long[] cells, Consumer<Cell> visitor) {
    try (Mirror mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      Arrays.sort(cells);
      for (int first = 0; first < cells.length; first += CELLS_AT_ONCE) {
        long[] some =
            Arrays.copyOfRange(cells, first, Math.min(cells.length, first + CELLS_AT_ONCE));
        Release.read(mirror, view -> fetch(new Tables.Mirrored(view), some)).forEach(visitor);
      }
    }
  }

  private static List<Cell> fetch(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    return Arrays.stream(cells)
        .mapToObj(cell -> new Cell(tables.shape(cell), tables.weights(cell)))
        .toList();
  }

  /** A handmade row may name a vertex that the map never had. */
  private static boolean exists(LongObjectHashMap<int[]> numbers, long vertex) {
    int[] natives = numbers.get(Names.home(vertex));
    return natives != null && Names.index(vertex) < natives.length;
  }

  private static int number(LongObjectHashMap<int[]> numbers, long vertex) {
    return numbers.get(Names.home(vertex))[Names.index(vertex)];
  }
}
