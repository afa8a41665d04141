package meridian.index;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Copy;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.rules.Catalog;
import meridian.rules.Closure;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Weights;

/**
 * The graph that a space serves, read back into the heap with the weights that it was loaded with.
 * An edge that traffic has added is in it too, with the weight that it has now, or has beneath a
 * closure.
 *
 * @param map which of the space's maps it is
 */
public record ServedGraph(long map, Graph graph) {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int CELLS_AT_ONCE = 500;

  private record Cell(Shape shape, Weights weights) {}

  static ServedGraph read(Space space, Consumer<String> progress) {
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
    Graph graph = edges(space, catalog, numbers, progress).toGraph(ids);
    boolean located = cells.stream().anyMatch(cell -> cell.longitudes().length > 0);
    return new ServedGraph(catalog.map(), graph.withCoordinates(located ? at : null));
  }

  private static EdgeList edges(
      Space space, Catalog catalog, LongObjectHashMap<int[]> numbers, Consumer<String> progress) {
    var edges = new EdgeList((int) catalog.edgeCount());
    long[] added = {0};
    EdgeVisitor adder =
        (from, to, weight, loaded) -> {
          added[0] += loaded < 0 ? 1 : 0;
          edges.add(number(numbers, from), number(numbers, to), loaded < 0 ? weight : loaded);
        };
    try (Mirror mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      long[] cells = numbers.keys().toArray();
      Arrays.sort(cells);
      for (int first = 0; first < cells.length; first += CELLS_AT_ONCE) {
        long[] some =
            Arrays.copyOfRange(cells, first, Math.min(cells.length, first + CELLS_AT_ONCE));
        for (Cell cell : Release.read(mirror, view -> fetch(new Tables.Mirrored(view), some))) {
          EdgeVisitor.visit(cell.shape(), cell.weights(), adder);
          for (Closure closed : cell.weights().closures()) {
            if (closed.beneath() >= 0 && cell.shape().loaded(closed.from(), closed.to()) < 0) {
              adder.edge(closed.from(), closed.to(), closed.beneath(), -1);
            }
          }
        }
      }
    }
    if (added[0] > 0) {
      progress.accept(
          "making part of the map the edges that traffic added: %,d".formatted(added[0]));
    }
    return edges;
  }

  private static List<Cell> fetch(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    return Arrays.stream(cells)
        .mapToObj(cell -> new Cell(tables.shape(cell), tables.weights(cell)))
        .toList();
  }

  private static int number(LongObjectHashMap<int[]> numbers, long vertex) {
    return numbers.get(Names.home(vertex))[Names.index(vertex)];
  }
}
