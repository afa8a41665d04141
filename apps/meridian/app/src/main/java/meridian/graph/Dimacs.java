package meridian.graph;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the .gr and .co files of the 9th DIMACS challenge, plain or gzipped. */
public final class Dimacs {
  private static final long MAX_EDGES = 100_000_000_000L;
  private static final int LINES_PER_REPORT = 1 << 20;

  /** What the columns take, with those of {@link StoredParts}. */
  private static final long BYTES_PER_VERTEX = 64;

  private static final long BYTES_PER_EDGE = 20;

  private final Path file;
  private final Columns columns;
  private final Pace pace;

  /** Each edge's tail, head and weight. */
  private Column edges;

  private long edgeCount;
  private long problemLine;
  private int declaredVertices;
  private long declaredEdges;
  private long leastId = Long.MAX_VALUE;
  private long greatestId;

  /** An id too large for an int is held as the complement of its place in this list. */
  private final LongArrayList largeIds = new LongArrayList();

  private final LongIntHashMap largeIdPlaces = new LongIntHashMap();

  /** The complaint about the first id beyond the p line's count, in case it is a mistake. */
  private @Nullable BadInputException uncounted;

  private Dimacs(Path file, Columns columns, Consumer<String> progress) {
    this.file = file;
    this.columns = columns;
    pace = new Pace(progress, "", 0);
    edges = columns.empty();
  }

  public static Graph read(Path file) {
    return read(file, null);
  }

  public static Graph read(Path file, @Nullable Path coordinates) {
    return store(file, coordinates, Columns.TEMPORARY, _ -> {}).toGraph();
  }

  /** Reads a graph into columns, so that it may be larger than the heap. */
  public static StoredGraph store(
      Path file, @Nullable Path coordinates, Columns columns, Consumer<String> progress) {
    var reader = new Dimacs(file, columns, progress);
    StoredGraph graph;
    try (InputStream in = InputFiles.open(file)) {
      graph = reader.readEdges(new Words(in, file.toString()));
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
    if (coordinates == null) {
      return graph;
    }
    try (InputStream in = InputFiles.open(coordinates)) {
      var plane = reader.readCoordinates(new Words(in, coordinates.toString()), graph.ids());
      return new StoredGraph(graph.ids(), graph.firstArc(), graph.arcs(), plane);
    } catch (IOException e) {
      throw InputFiles.unreadable(coordinates, e);
    }
  }

  private StoredGraph readEdges(Words words) throws IOException {
    while (words.nextLine()) {
      switch (words.kind()) {
        case 'c' -> {}
        case 'p' -> readProblem(words);
        case 'a' -> {
          int tail = readVertex(words);
          int head = readVertex(words);
          int weight = (int) words.number("weight", 0, Integer.MAX_VALUE);
          words.endLine();
          add(tail, head, weight);
        }
        default -> throw words.unknownLine("\"a FROM TO WEIGHT\", \"p sp N M\" or a comment");
      }
    }
    if (problemLine > 0 && declaredEdges != edgeCount) {
      throw new BadInputException(
          file.toString(),
          problemLine,
          "the p line counts %d edges but the file has %d; if it is complete, correct the p line"
              .formatted(declaredEdges, edgeCount));
    }
    SortedIds ids = vertexIds();
    if (ids.count() == 0) {
      throw new BadInputException(
          file + ": the graph is empty; expected \"a FROM TO WEIGHT\" lines");
    }
    LongStream.range(0, 2 * edgeCount)
        .parallel()
        .map(Dimacs::placeOfEnd)
        .forEach(place -> {
          int held = edges.intAt(place);
          edges.setInt(place, ids.rankOf(held < 0 ? largeIds.get(~held) : held));
        });
    StoredGraph graph = StoredGraph.of(ids, edges, edgeCount, columns);
    edges.discard();
    return graph;
  }

  private static long placeOfEnd(long end) {
    return end / 2 * 3 + end % 2;
  }

  private void add(int tail, int head, int weight) {
    edges.putInt(3 * edgeCount, tail);
    edges.putInt(3 * edgeCount + 1, head);
    edges.putInt(3 * edgeCount + 2, weight);
    if (++edgeCount % LINES_PER_REPORT == 0) {
      pace.mention("read %,d edges".formatted(edgeCount));
    }
  }

  private void readProblem(Words words) {
    if (problemLine > 0 || edgeCount > 0) {
      throw words.error("there may be only one p line, before the first edge");
    }
    if (!words.word().equalsIgnoreCase("sp")) {
      throw words.unknownLine("\"p sp VERTICES EDGES\"");
    }
    problemLine = words.line();
    declaredVertices = (int) words.number("number of vertices", 0, Graph.MAX_SIZE);
    declaredEdges = words.number("number of edges", 0, MAX_EDGES);
    words.endLine();
    try {
      columns.requireRoom(BYTES_PER_VERTEX * declaredVertices + BYTES_PER_EDGE * declaredEdges);
    } catch (BadInputException e) {
      throw words.error(e.reason());
    }
    edges = columns.ints(3 * Math.max(1, declaredEdges));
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

  private SortedIds vertexIds() {
    if (problemLine > 0 && greatestId <= declaredVertices) {
      int first = leastId == 0 ? 0 : 1;
      int last = declaredVertices - (leastId == 0 && greatestId < declaredVertices ? 1 : 0);
      return stored(LongStream.rangeClosed(first, last), last - first + 1);
    }
    var small = new BitSet();
    LongStream.range(0, 2 * edgeCount)
        .mapToInt(end -> edges.intAt(placeOfEnd(end)))
        .filter(held -> held >= 0)
        .forEach(small::set);
    int count = Math.addExact(small.cardinality(), largeIds.size());
    // Files with ids of their own, such as OpenStreetMap's, use the p line as a mere count. A few
    // small ids beyond it, among many within it, are a mistake.
    if (uncounted != null) {
      long counted = small.stream().filter(id -> id <= declaredVertices).count();
      if (count > declaredVertices || (largeIds.isEmpty() && counted * 2 >= count)) {
        throw uncounted;
      }
    }
    return stored(
        LongStream.concat(
            small.stream().asLongStream(), Arrays.stream(largeIds.toArray()).sorted()),
        count);
  }

  private SortedIds stored(LongStream ascending, int count) {
    Column values = columns.longs(count);
    var each = ascending.iterator();
    for (int rank = 0; rank < count; rank++) {
      values.setLong(rank, each.nextLong());
    }
    return new SortedIds(values, count);
  }

  private Plane readCoordinates(Words words, SortedIds ids) throws IOException {
    var plane = new Plane(columns, ids.count());
    var placed = new BitSet();
    while (words.nextLine()) {
      switch (words.kind()) {
        case 'c', 'p' -> {}
        case 'v' -> {
          int vertex = ids.rankOf(words.number("vertex id", 0, Long.MAX_VALUE));
          long longitude = words.number("longitude x 10^6", -180_000_000, 180_000_000);
          long latitude = words.number("latitude x 10^6", -90_000_000, 90_000_000);
          words.endLine();
          if (words.line() % LINES_PER_REPORT == 0) {
            pace.mention("read %,d positions".formatted(words.line()));
          }
          // A graph without a p line does not know its vertices that have no edge.
          if (vertex >= 0) {
            plane.set(vertex, (int) longitude, (int) latitude);
            placed.set(vertex);
          }
        }
        default -> throw words.unknownLine("\"v ID LONGITUDE LATITUDE\" or a comment");
      }
    }
    int missing = placed.nextClearBit(0);
    if (missing < ids.count()) {
      throw words.error(
          "the file ends with no position for vertex %d; it must place every vertex of the graph"
              .formatted(ids.at(missing)));
    }
    return plane;
  }
}
