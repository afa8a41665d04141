package meridian.command;

import java.nio.file.Path;
import meridian.graph.BadInputException;
import meridian.graph.Dimacs;
import meridian.graph.Graph;
import meridian.osm.OpenStreetMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a graph file. */
public final class GraphOptions {
  public static final String DESCRIPTION =
      "A DIMACS .gr file, plain or gzipped, or an OpenStreetMap .pbf or .osm.";

  @Option(names = "--coords", paramLabel = "GRAPH.co", description = "DIMACS coordinates.")
  private @Nullable Path coordinates;

  public Graph read(Path file, Progress progress) {
    boolean map = OpenStreetMap.isMap(file);
    if (map && coordinates != null) {
      throw new BadInputException("leave out --coords: a map has its own coordinates");
    }
    progress.accept("Reading " + file);
    Graph graph = map ? OpenStreetMap.read(file, progress) : Dimacs.read(file, coordinates);
    progress.accept(
        "Read %,d vertices and %,d edges".formatted(graph.vertexCount(), graph.edgeCount()));
    return graph;
  }
}
