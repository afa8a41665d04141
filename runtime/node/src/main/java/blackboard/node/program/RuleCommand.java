package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.SpaceOption;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Pauses or resumes rules. */
public abstract sealed class RuleCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Mixin private SpaceOption space = new SpaceOption();

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      System.out.println(change(connection, space.name()));
    }
  }

  /** Returns what to tell the operator. */
  abstract String change(Blackboard connection, String space);

  /** {@code blackboard pause}. */
  @Command(
      name = "pause",
      description =
          "Stops a rule from firing. Its triggers wait, and the tables that it uses keep their rows.")
  public static final class Pause extends RuleCommand {
    @Parameters(paramLabel = "RULE", description = "The rule's name.")
    private String rule = "";

    @Override
    String change(Blackboard connection, String space) {
      connection.pauseRule(space, rule, true);
      return "rule \"%s\" of %s is paused".formatted(rule, space);
    }
  }

  /** {@code blackboard resume}. */
  @Command(name = "resume", description = "Lets a paused rule fire again.")
  public static final class Resume extends RuleCommand {
    @ArgGroup(multiplicity = "1")
    private Choice choice = new Choice();

    static final class Choice {
      @Parameters(paramLabel = "RULE", description = "The rule's name.")
      String rule = "";

      @Option(
          names = "--all",
          description =
              "Every paused rule. After 'restore --paused', the backup's own pauses stay.")
      boolean isAll;
    }

    @Override
    String change(Blackboard connection, String space) {
      if (choice.isAll) {
        List<String> kept = connection.resumeAll(space).pausedRules();
        return kept.isEmpty()
            ? "all rules of %s are running".formatted(space)
            : "the rules of %s are running, but for these, which were paused apart from its restore: \"%s\". Resume them by name"
                .formatted(space, String.join("\", \"", kept));
      }
      connection.pauseRule(space, choice.rule, false);
      return "rule \"%s\" of %s is running".formatted(choice.rule, space);
    }
  }
}
