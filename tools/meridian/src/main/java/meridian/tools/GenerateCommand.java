package meridian.tools;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import meridian.command.Flags;
import meridian.command.GraphOptions;
import meridian.command.StepPrinter;
import meridian.generate.Country;
import meridian.generate.CountryMap;
import meridian.generate.CountryParts;
import meridian.generate.LookupStream;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.BadInputException;
import meridian.graph.DimacsWriter;
import meridian.graph.Graph;
import meridian.graph.Numbers;
import meridian.graph.Origin;
import meridian.graph.OriginsCsv;
import meridian.graph.TrafficCsv;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The same flags always give the same files. */
@Command(
    name = "generate",
    description = "Make a road-and-transit graph, with origins, traffic and lookups for it.")
public final class GenerateCommand implements Callable<Integer> {
  private static final int MOST_EDGES_TO_WRITE = 1_500_000_000;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Gets graph.gr, graph.co, origins.csv, traffic.csv and lookups.txt.")
  private Path out = Path.of("");

  @Option(names = "--edges", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long edges = 1_000_000;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--graph", paramLabel = "GRAPH", description = "Make no graph, but use this one.")
  private @Nullable Path given;

  @Mixin private GraphOptions graphs = new GraphOptions();

  @Option(
      names = "--updates",
      paramLabel = "N",
      description = "Rows of traffic. Default: ${DEFAULT-VALUE}.")
  private long updates = 10_000;

  @Option(names = "--lookups", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long lookups = 10_000;

  @Option(names = "--hubs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long hubs = 1;

  @Option(
      names = "--hub-edges",
      paramLabel = "N",
      description = "Of each hub. Default: 200000, or a 50th of a smaller graph.")
  private @Nullable Long hubEdges;

  @Option(names = "--far-hubs", description = "Let hubs serve the whole country, not one city.")
  private boolean farHubs;

  @Option(names = "--grid", description = "Make a plain grid city, which has no small cuts.")
  private boolean grid;

  @Option(names = "--shuffle", description = "Number the vertices at random.")
  private boolean shuffle;

  @Option(
      names = "--map",
      description =
          "Write only map.osm.pbf: an OpenStreetMap map with names, restrictions and zones.")
  private boolean map;

  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    if (map) {
      writeMap();
      return 0;
    }
    Flags.within("--updates", updates, 0, Integer.MAX_VALUE);
    Flags.within("--lookups", lookups, 0, Integer.MAX_VALUE);
    var progress = new StepPrinter();
    Workload workload;
    String size;
    if (given != null && graphs.made(given).orElse(null) instanceof CountryParts country) {
      workload = Workload.of(country, seed);
      size = "%,d vertices".formatted(country.vertexCount());
    } else {
      Graph graph = given == null ? draw(progress) : graphs.read(given, progress);
      workload = Workload.of(graph, seed);
      size = "%,d vertices and %,d edges".formatted(graph.vertexCount(), graph.edgeCount());
    }
    progress.accept("Writing origins, traffic and lookups");
    List<Origin> origins = workload.origins();
    Files.createDirectories(out);
    OriginsCsv.write(out.resolve("origins.csv"), origins);
    writeTraffic(workload);
    writeLookups(workload.lookups(origins, seed));
    System.out.printf("Wrote files for %s to %s%n", size, out);
    return 0;
  }

  private void writeMap() throws IOException {
    for (OptionSpec option : command.commandLine().getParseResult().matchedOptions()) {
      if (!List.of("--map", "--out", "--edges", "--seed").contains(option.longestName())) {
        throw new BadInputException(
            "leave out %s: --map takes only --edges and --seed, and --graph then makes traffic and lookups for the map"
                .formatted(option.longestName()));
      }
    }
    long size = Numbers.whole("" + edges, "--edges", Country.MIN_EDGES, Country.MAX_EDGES);
    Path file = Files.createDirectories(out).resolve("map.osm.pbf");
    new StepPrinter().accept("Drawing a map of about %,d edges".formatted(size));
    CountryMap.write(file, size, seed);
    System.out.printf("Wrote %s%n", file);
  }

  private Graph draw(StepPrinter progress) throws IOException {
    int size = Flags.within("--edges", edges, Country.MIN_EDGES, MOST_EDGES_TO_WRITE);
    int hubCount = Flags.within("--hubs", hubs, 0, 16);
    int hubSize =
        hubEdges == null
            ? Country.Plan.usualHubEdges(size)
            : Flags.within("--hub-edges", hubEdges, 0, size / 3 / Math.max(1, hubCount));
    if (48L * size > Runtime.getRuntime().maxMemory()) {
      throw new BadInputException(
          "%,d edges need more memory; allow it with BLACKBOARD_JAVA_OPTS=-Xmx%dg, or write no file and load generated:%d"
              .formatted(size, ((56L * size) >> 30) + 1, size));
    }
    Files.createDirectories(out);
    progress.accept("Drawing about %,d edges".formatted(size));
    Graph graph =
        Country.generate(new Country.Plan(size, seed, hubCount, hubSize, farHubs, grid, shuffle));
    progress.accept("Writing the graph");
    DimacsWriter.writeEdges(out.resolve("graph.gr"), graph);
    if (graph.coordinates() != null) {
      DimacsWriter.writeCoordinates(out.resolve("graph.co"), graph, graph.coordinates());
    }
    return graph;
  }

  private void writeTraffic(Workload workload) throws IOException {
    TrafficStream traffic = updates == 0 ? null : workload.traffic(seed);
    try (Writer file = Files.newBufferedWriter(out.resolve("traffic.csv"))) {
      file.write("from,to,weight\n");
      for (long i = 0; traffic != null && i < updates; i++) {
        var row = new StringBuilder();
        TrafficCsv.append(row, traffic.next().row());
        file.append(row);
      }
    }
  }

  private void writeLookups(LookupStream stream) throws IOException {
    try (Writer file = Files.newBufferedWriter(out.resolve("lookups.txt"))) {
      for (long i = 0; i < lookups; i++) {
        file.append(stream.next().target()).append('\n');
      }
    }
  }
}
