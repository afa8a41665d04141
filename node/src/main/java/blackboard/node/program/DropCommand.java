package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.node.ClusterOption;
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

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      connection.drop(space);
      System.out.println("dropped " + space);
    }
  }
}
