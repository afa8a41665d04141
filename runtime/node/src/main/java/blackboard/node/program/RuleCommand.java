package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.SpaceOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Pauses or resumes one rule. */
public abstract sealed class RuleCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Mixin private SpaceOption space = new SpaceOption();

  @Parameters(paramLabel = "RULE", description = "The rule's name.")
  private String rule = "";

  @Override
  public void run() {
    boolean paused = this instanceof Pause;
    try (Blackboard connection = cluster.connect()) {
      connection.pauseRule(space.name(), rule, paused);
      System.out.printf(
          "rule \"%s\" of %s is %s%n", rule, space.name(), paused ? "paused" : "running");
    }
  }

  @Command(name = "pause", description = "Stops a rule from firing. Its triggers wait.")
  public static final class Pause extends RuleCommand {}

  @Command(name = "resume", description = "Lets a paused rule fire again.")
  public static final class Resume extends RuleCommand {}
}
