package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.SpaceInfo;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.SpaceOption;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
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
    description = "Creates or upgrades a space from a jar or a single .java file.")
public final class DeployCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Mixin private SpaceOption space = new SpaceOption();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "For a new space. Default: a count that suits the cluster.")
  private @Nullable Integer partitions;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "3, or 5 to outlive any two nodes. Default: what the space has, or else 3, or 5 on 50 hosts or more.")
  private @Nullable Integer replicas;

  @Option(
      names = "--trace",
      description = "For a new space: record each task's inputs and outputs.")
  private boolean traced;

  @Option(
      names = "--keep-fields",
      description =
          "Go ahead even if rules that lack a field could copy or swap its records. Each row keeps its own value.")
  private boolean keepsFields;

  @Option(
      names = "--expire-rows",
      description =
          "Go ahead even if a new expiry or deadline hits stored tuples at once, or misses rows without a time.")
  private boolean expiresRows;

  @Parameters(paramLabel = "PROGRAM", description = "A .java file or a jar.")
  private Path program = Path.of("");

  @Override
  public void run() {
    byte[] jar = ProgramJar.read(program);
    var count = partitions == null ? OptionalInt.empty() : OptionalInt.of(partitions);
    try (Blackboard connection = cluster.connect()) {
      SpaceInfo spec =
          connection.deploy(
              space.name(),
              jar,
              new Deployment(
                  count,
                  traced,
                  replicas == null ? OptionalInt.empty() : OptionalInt.of(replicas),
                  keepsFields,
                  expiresRows));
      System.out.printf(
          "%s runs revision %d on %d partitions%n",
          space.name(), spec.revision(), spec.partitions());
      if (spec.revision() > 1) {
        Layout stored = Layout.decode(spec.layout());
        HiddenTypes.warn(Programs.load(jar, stored), stored);
      }
    }
  }
}
