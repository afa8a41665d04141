package meridian.graph;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the .gr and .co files of the 9th DIMACS challenge, plain or gzipped. */
public final class Dimacs {
  private final Path file;
  private EdgeList edges = new EdgeList(1024);
  private long problemLine;
  private int declaredVertices;
  private int declaredEdges;
  private long leastId = Long.MAX_VALUE;
  private long greatestId;

  /** An id too large for an int is held as the complement of its place in this list. */
  private final LongArrayList largeIds = new LongArrayList();

  private final LongIntHashMap largeIdPlaces = new LongIntHashMap();

  /** The complaint about the first id beyond the p line's count, in case it is a mistake. */
  private @Nullable BadInputException uncounted;

  private Dimacs(Path file) {
    this.file = file;
  }

  public static Graph read(Path file) {
    try (InputStream in = InputFiles.open(file)) {
      return new Dimacs(file).readEdges(new Words(in, file.toString()));
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  public static Graph read(Path file, @Nullable Path coordinates) {
    Graph graph = read(file);
    if (coordinates == null) {
      return graph;
    }
    try (InputStream in = InputFiles.open(coordinates)) {
      return graph.withCoordinates(readCoordinates(in, coordinates.toString(), graph));
    } catch (IOException e) {
      throw InputFiles.unreadable(coordinates, e);
    }
  }

  private Graph readEdges(Words words) throws IOException {
    while (words.nextLine()) {
      switch (words.kind()) {
        case 'c' -> {}
        case 'p' -> readProblem(words);
        case 'a' -> {
          int tail = readVertex(words);
          int head = readVertex(words);
          int weight = (int) words.number("weight", 0, Integer.MAX_VALUE);
          words.endLine();
          if (edges.size() == Graph.MAX_SIZE) {
            throw words.error("a graph may have at most " + Graph.MAX_SIZE + " edges");
          }
          edges.add(tail, head, weight);
        }
        default -> throw words.unknownLine("\"a FROM TO WEIGHT\", \"p sp N M\" or a comment");
      }
    }
    if (problemLine > 0 && declaredEdges != edges.size()) {
      throw new BadInputException(
          file.toString(),
          problemLine,
          "the p line counts %d edges but the file has %d; if it is complete, correct the p line"
              .formatted(declaredEdges, edges.size()));
    }
    long[] ids = vertexIds();
    if (ids.length == 0) {
      throw new BadInputException(
          file + ": the graph is empty; expected \"a FROM TO WEIGHT\" lines");
    }
    var numbering = new Graph(ids, new int[0], new int[0], new int[0], null);
    edges.renumber(held -> numbering.vertexOf(held < 0 ? largeIds.get(~held) : held));
    return edges.toGraph(ids);
  }

  private void readProblem(Words words) {
    if (problemLine > 0 || edges.size() > 0) {
      throw words.error("there may be only one p line, before the first edge");
    }
    if (!words.word().equalsIgnoreCase("sp")) {
      throw words.unknownLine("\"p sp VERTICES EDGES\"");
    }
    problemLine = words.line();
    declaredVertices = (int) words.number("number of vertices", 0, Graph.MAX_SIZE);
    declaredEdges = (int) words.number("number of edges", 0, Graph.MAX_SIZE);
    words.endLine();
    long bytes = 16L * declaredVertices + 28L * declaredEdges;
    if (bytes > Runtime.getRuntime().maxMemory()) {
      throw words.error(
          "a graph of this size needs over %d MiB of memory, and this process has %d"
              .formatted(bytes >> 20, Runtime.getRuntime().maxMemory() >> 20));
    }
    edges = new EdgeList(declaredEdges);
  }

  private int readVertex(Words words) {
    long id = words.number("vertex id", 0, Long.MAX_VALUE);
    leastId = Math.min(leastId, id);
    greatestId = Math.max(greatestId, id);
    if (id > declaredVertices && problemLine > 0 && uncounted == null) {
      uncounted =
          words.error(
              "vertex %d is beyond the p line's %d vertices".formatted(id, declaredVertices));
    }
    if (id <= Integer.MAX_VALUE) {
      return (int) id;
    }
    int place = largeIdPlaces.getOrDefault(id, largeIds.size());
    if (place == largeIds.size()) {
      largeIdPlaces.put(id, place);
      largeIds.add(id);
    }
    return ~place;
  }

  private long[] vertexIds() {
    if (problemLine > 0 && greatestId <= declaredVertices) {
      boolean fromZero = leastId == 0 && greatestId < declaredVertices;
      return LongStream.rangeClosed(leastId == 0 ? 0 : 1, declaredVertices - (fromZero ? 1 : 0))
          .toArray();
    }
    var small = new BitSet();
    edges.ends().filter(held -> held >= 0).forEach(small::set);
    long[] ids =
        LongStream.concat(small.stream().asLongStream(), Arrays.stream(largeIds.toArray()).sorted())
            .toArray();
    // Files with ids of their own, such as OpenStreetMap's, use the p line as a mere count. A few
    // small ids beyond it, among many within it, are a mistake.
    if (uncounted != null) {
      long counted = Arrays.stream(ids).filter(id -> id <= declaredVertices).count();
      if (ids.length > declaredVertices || (largeIds.isEmpty() && counted * 2 >= ids.length)) {
        throw uncounted;
      }
    }
    return ids;
  }

  private static Graph.Coordinates readCoordinates(InputStream in, String source, Graph graph)
      throws IOException {
    var words = new Words(in, source);
    int[] longitudes = new int[graph.vertexCount()];
    int[] latitudes = new int[graph.vertexCount()];
    var placed = new BitSet();
    while (words.nextLine()) {
      switch (words.kind()) {
        case 'c', 'p' -> {}
        case 'v' -> {
          int vertex = graph.vertexOf(words.number("vertex id", 0, Long.MAX_VALUE));
          long longitude = words.number("longitude x 10^6", -180_000_000, 180_000_000);
          long latitude = words.number("latitude x 10^6", -90_000_000, 90_000_000);
          words.endLine();
          // A graph without a p line does not know its vertices that have no edge.
          if (vertex >= 0) {
            longitudes[vertex] = (int) longitude;
            latitudes[vertex] = (int) latitude;
            placed.set(vertex);
          }
        }
        default -> throw words.unknownLine("\"v ID LONGITUDE LATITUDE\" or a comment");
      }
    }
    int missing = placed.nextClearBit(0);
    if (missing < graph.vertexCount()) {
      throw words.error(
          "the file ends with no position for vertex %d; it must place every vertex of the graph"
              .formatted(graph.ids()[missing]));
    }
    return new Graph.Coordinates(longitudes, latitudes);
  }
}
