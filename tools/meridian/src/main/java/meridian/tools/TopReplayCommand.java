package meridian.tools;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import meridian.command.ClusterOptions;
import meridian.command.Flags;
import meridian.graph.BadInputException;
import meridian.index.MeridianSpace;
import meridian.index.ProgramMaker;
import meridian.rules.Blueprint;
import meridian.top.ClusterReplay;
import meridian.top.Recording;
import meridian.top.ThreadReplay;
import meridian.top.Top;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** On a cluster it makes a space, and drops it at the end. */
@Command(
    name = "replay-top",
    description = "Time a recorded top: in this process, or with --cluster on real nodes.")
public final class TopReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "What capture-top wrote.")
  private List<Path> files = List.of();

  @Option(
      names = "--updates",
      paramLabel = "N",
      description = "Time only the runs of this size. Default: all, or on a cluster the last.")
  private @Nullable Integer updates;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "On a cluster, updates a second. Default: ${DEFAULT-VALUE}.")
  private int rate = 40_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "On a cluster, the least time to run. Default: ${DEFAULT-VALUE}.")
  private int seconds = 60;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "On a cluster. The top gets 10 in 64. Default: ${DEFAULT-VALUE}.")
  private int partitions = 128;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Without a cluster, the cores that a task may use. Default: ${DEFAULT-VALUE}.")
  private int cores = 1;

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() {
    Flags.within("--rate", rate, 1, 100_000_000);
    Flags.within("--seconds", seconds, 1, 86_400);
    Flags.within("--cores", cores, 1, 256);
    Recording recording = Recording.read(files);
    List<Recording.Run> runs = recording.runs();
    int size = updates == null ? runs.getLast().updates() : updates;
    if (runs.stream().noneMatch(run -> run.updates() == size)) {
      throw new BadInputException("the recording has no run of " + size + " updates");
    }
    PrintWriter out = command.commandLine().getOut();
    var top = new ThreadReplay(cores);
    top.load(recording);
    for (List<Recording.Run> series : recording.series()) {
      boolean chosen = series.getFirst().updates() == size;
      if (cluster.address != null && chosen) {
        return onCluster(top, recording.blueprint(), series, out);
      } else if (cluster.address == null && (chosen || updates == null)) {
        top.measure(series, out);
      } else {
        top.play(series);
      }
    }
    out.printf("Checksum of all times: %08x%n", top.checksum());
    return 0;
  }

  private int onCluster(Top top, Blueprint blueprint, List<Recording.Run> runs, PrintWriter out) {
    try (Blackboard nodes = cluster.connect()) {
      MeridianSpace.requireFinalized(nodes, "a replay");
      if (nodes.find(cluster.space).isPresent()) {
        throw new BadInputException(
            "the space " + cluster.space + " exists; name a new one with --space");
      }
      var spec =
          nodes.deploy(
              cluster.space,
              ProgramMaker.of(blueprint).getClass(),
              Deployment.withPartitions(partitions));
      try {
        boolean exact =
            new ClusterReplay(top, MeridianSpace.open(nodes, spec), out)
                .measure(runs, rate, seconds);
        out.println(exact ? "Every arc came back to its first time." : "Some arcs are WRONG.");
        return exact ? 0 : 1;
      } finally {
        nodes.dropIfUnchanged(spec);
      }
    }
  }
}
