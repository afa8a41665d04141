package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.node.ClusterOption;
import blackboard.node.SpaceOption;
import blackboard.wire.program.ProgramJar;
import blackboard.wire.space.SpaceSpec;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates or upgrades a space. */
@Command(
    name = "deploy",
    description = "Create or upgrade a space from a jar or a single .java file.")
public final class DeployCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Mixin private SpaceOption space = new SpaceOption();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "For a new space. Default: a count that suits the cluster.")
  private @Nullable Integer partitions;

  @Option(
      names = "--trace",
      description = "For a new space: record each task's inputs and outputs.")
  private boolean traced;

  @Parameters(paramLabel = "PROGRAM", description = "A .java file or a jar.")
  private Path program = Path.of("");

  @Override
  public void run() {
    byte[] jar = ProgramJar.read(program);
    var count = partitions == null ? OptionalInt.empty() : OptionalInt.of(partitions);
    try (Blackboard connection = cluster.connect()) {
      SpaceSpec spec = connection.deploy(space.name(), jar, new Deployment(count, traced));
      System.out.printf(
          "%s runs revision %d on %d partitions%n",
          space.name(), spec.revision(), spec.partitions());
    }
  }
}
