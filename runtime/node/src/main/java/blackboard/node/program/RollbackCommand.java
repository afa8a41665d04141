package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.RollbackOption;
import blackboard.client.SpaceInfo;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.SpaceOption;
import blackboard.program.Layout;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Goes back to an earlier program. */
@Command(
    name = "rollback",
    description = "Goes back to a space's earlier program. Its tuples stay as they are.")
public final class RollbackCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Mixin private SpaceOption space = new SpaceOption();

  @Option(
      names = "--to",
      paramLabel = "REVISION",
      description = "One that 'spaces' lists. Default: the program before the present one.")
  private @Nullable Integer revision;

  @Option(
      names = "--hide-tuples",
      description =
          "Go back even if that hides the tuples of types that the earlier program lacks.")
  private boolean hidesTuples;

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

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      SpaceInfo spec =
          connection.rollback(
              space.name(),
              revision == null ? OptionalInt.empty() : OptionalInt.of(revision),
              Optional.empty(),
              RollbackOption.chosen(hidesTuples, keepsFields, expiresRows));
      System.out.printf(
          "%s runs the earlier program as revision %d%n", space.name(), spec.revision());
      try {
        HiddenTypes.warn(
            connection.space(space.name()).async().schema(), Layout.decode(spec.layout()));
      } catch (BlackboardException e) {
        // A failed command would be repeated, and a second rollback undoes the first.
        System.err.println("Could not check which types it leaves out: " + e.getMessage());
      }
    }
  }
}
