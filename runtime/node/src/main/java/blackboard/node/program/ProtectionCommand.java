package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.Companions;
import blackboard.client.SpaceInfo;
import blackboard.node.command.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Begins or ends a space's protection from being dropped. */
public abstract sealed class ProtectionCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  // As for a drop, $BLACKBOARD_SPACE is no safe default.
  @Option(names = "--space", required = true, paramLabel = "NAME", description = "The space.")
  private String space = "";

  @Override
  public void run() {
    boolean isProtected = this instanceof Protect;
    try (Blackboard connection = cluster.connect()) {
      connection.protect(space, isProtected);
      System.out.println(space + (isProtected ? " is protected" : " can be dropped"));
      if (isProtected) connection.find(space).ifPresent(it -> protectCompanions(connection, it));
    }
  }

  private static void protectCompanions(Blackboard connection, SpaceInfo space) {
    for (String companion : Companions.allOf(connection, space)) {
      if (!connection.isProtected(companion)) connection.protect(companion, true);
      System.out.println(companion + " is protected");
    }
  }

  @Command(name = "protect", description = "Has every drop of a space refused.")
  public static final class Protect extends ProtectionCommand {}

  @Command(name = "unprotect", description = "Allows a protected space to be dropped again.")
  public static final class Unprotect extends ProtectionCommand {}
}
