package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.node.command.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Deletes a space. */
@Command(name = "drop", description = "Deletes a space and all its tuples, for good.")
public final class DropCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  // The space must be named: $BLACKBOARD_SPACE is no safe default for a deletion.
  @Option(names = "--space", required = true, paramLabel = "NAME", description = "The space.")
  private String space = "";

  @Option(
      names = "--force",
      description = "Do not wait for nodes that do not answer. Only if they are stopped.")
  private boolean force;

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      if (force) {
        connection.forceDrop(space);
      } else {
        connection.drop(space);
      }
      System.out.println("dropped " + space);
    }
  }
}
