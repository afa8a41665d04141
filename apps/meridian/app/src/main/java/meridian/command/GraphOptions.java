package meridian.command;

import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceLoader;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
import meridian.graph.Dimacs;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.GraphSource;
import meridian.graph.StoredGraph;
import meridian.graph.StoredMap;
import meridian.graph.StoredParts;
import meridian.osm.OpenStreetMap;
import meridian.osm.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a graph file. */
public final class GraphOptions {
  public static final String DESCRIPTION =
      "A DIMACS .gr file, plain or gzipped, an OpenStreetMap .pbf or .osm, or generated:EDGES:SEED.";

  @Option(names = "--coords", paramLabel = "GRAPH.co", description = "DIMACS coordinates.")
  private @Nullable Path coordinates;

  boolean hasCoordinates() {
    return coordinates != null;
  }

  public Graph read(Path file, StepPrinter progress) {
    if (made(file).isPresent()) {
      throw new BadInputException("this command needs a file, which meridian generate writes");
    }
    progress.accept("Reading " + file);
    Graph graph = isMap(file) ? OpenStreetMap.read(file, progress) : Dimacs.read(file, coordinates);
    progress.accept(counts(graph.vertexCount(), graph.edgeCount()));
    return graph;
  }

  /** A graph that is made and not read, if this names one. */
  public Optional<GraphParts> made(Path name) {
    Optional<GraphParts> made =
        ServiceLoader.load(GraphSource.class).stream()
            .flatMap(source -> source.get().open(name.toString()).stream())
            .findFirst();
    if (made.isPresent() && coordinates != null) {
      throw new BadInputException("leave out --coords: this graph has its own coordinates");
    }
    return made;
  }

  /** The graph stays outside the heap. */
  GraphParts parts(Path file, Profile profile, Columns columns, StepPrinter progress) {
    return made(file).orElseGet(() -> stored(file, profile, columns, progress));
  }

  private GraphParts stored(Path file, Profile profile, Columns columns, StepPrinter progress) {
    progress.accept("Reading " + file);
    if (isMap(file)) {
      StoredMap map =
          OpenStreetMap.store(file, profile, StoredParts.BLOCK_SIZE, columns, progress, progress);
      progress.accept(counts(map.nodes().vertexCount(), map.nodes().edgeCount()));
      return StoredParts.of(map);
    }
    StoredGraph graph = Dimacs.store(file, coordinates, columns, progress);
    progress.accept(counts(graph.vertexCount(), graph.edgeCount()));
    return StoredParts.of(graph, columns);
  }

  private boolean isMap(Path file) {
    boolean map = OpenStreetMap.isMap(file);
    if (map && coordinates != null) {
      throw new BadInputException("leave out --coords: a map has its own coordinates");
    }
    return map;
  }

  private static String counts(long vertices, long edges) {
    return "Read %,d vertices and %,d edges".formatted(vertices, edges);
  }
}
