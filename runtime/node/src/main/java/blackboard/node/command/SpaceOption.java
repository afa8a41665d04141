package blackboard.node.command;

import picocli.CommandLine.Option;

/** A mixin for the commands that work on one space. */
public final class SpaceOption {
  @Option(
      names = "--space",
      required = true,
      defaultValue = "${env:BLACKBOARD_SPACE}",
      paramLabel = "NAME",
      description = "Default: $BLACKBOARD_SPACE.")
  private String name = "";

  public String name() {
    return name;
  }
}
