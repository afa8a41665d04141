package meridian.command;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.wire.control.ControlRequest;
import java.nio.file.Path;
import java.util.List;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.OriginsCsv;
import meridian.index.Loader;
import meridian.rules.Meridian;
import meridian.rules.Standing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads every file whole before it changes anything in the cluster. */
@Command(name = "load", description = "Deploy the rules and load a graph.")
public final class LoadCommand implements Runnable {
  @Parameters(paramLabel = "GRAPH", description = GraphOptions.DESCRIPTION)
  private Path file = Path.of("");

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private GraphOptions graphs = new GraphOptions();

  @Option(
      names = "--origins",
      paramLabel = "origins.csv",
      description = "Rows of origin,vertex,limit.")
  private @Nullable Path originsFile;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: to suit the cluster.")
  private @Nullable Integer partitions;

  @Option(
      names = "--replace",
      description =
          "Build beside the loaded graph, carry its traffic and origins over, and switch.")
  private boolean replace;

  @Option(
      names = "--leftovers",
      paramLabel = "FILE.csv",
      description = "Where to list all the traffic that does not fit the new graph.")
  private @Nullable Path leftoversFile;

  @Override
  public void run() {
    Deployment deployment =
        partitions == null
            ? Deployment.DEFAULT
            : Deployment.withPartitions(
                Flags.within("--partitions", partitions, 1, ControlRequest.MAX_PARTITIONS));
    var progress = new Progress();
    try (Blackboard connected = cluster.connect()) {
      Graph graph = graphs.read(file, progress);
      List<Origin> origins = originsFile == null ? List.of() : OriginsCsv.read(originsFile, graph);
      OriginsCsv.warnings(origins).forEach(progress);
      try (var leftovers = new LeftoverReport(leftoversFile)) {
        new Loader(connected, cluster.space, deployment, progress)
            .load(graph, origins, replace, leftovers);
      }
      long held = connected.space(cluster.space, new Meridian()).count(Match.of(Standing.class));
      System.out.printf(
          "Loaded %,d vertices, %,d edges and %,d origins in %.1f s%n",
          graph.vertexCount(), graph.edgeCount(), held, progress.seconds());
    }
  }
}
