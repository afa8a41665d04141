package meridian;

import blackboard.cli.Conventions;
import blackboard.net.NameCache;
import java.util.List;
import java.util.Locale;
import meridian.command.CarryOverCommand;
import meridian.command.LoadCommand;
import meridian.command.RouteCommand;
import meridian.command.ServeCommand;
import meridian.command.TrafficCommand;
import meridian.graph.BadInputException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code meridian} command. Results go to stdout and all else to stderr. */
@Command(
    name = "meridian",
    description = "Exact routes under live traffic, on a Blackboard cluster.",
    version = "meridian 0.8.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Main {
  /** In the order that the help lists them. */
  public static final List<Class<?>> COMMANDS =
      List.of(
          LoadCommand.class,
          ServeCommand.class,
          RouteCommand.class,
          TrafficCommand.class,
          CarryOverCommand.class);

  private Main() {}

  public static void main(String[] args) {
    run(COMMANDS, args);
  }

  /** Runs the one of these commands that the arguments name, and exits. */
  public static void run(List<Class<?>> commands, String[] args) {
    Locale.setDefault(Locale.ROOT);
    NameCache.shorten();
    try {
      var line = new CommandLine(new Main());
      commands.forEach(line::addSubcommand);
      System.exit(Conventions.apply(line, BadInputException.class).execute(args));
    } catch (OutOfMemoryError _) {
      System.err.printf(
          "meridian: %,d MiB of memory is not enough; allow more, as with"
              + " BLACKBOARD_JAVA_OPTS=-Xmx48g%n",
          Runtime.getRuntime().maxMemory() >> 20);
      System.exit(CommandLine.ExitCode.SOFTWARE);
    }
  }
}
