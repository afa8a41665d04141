package meridian;

import blackboard.cli.Conventions;
import java.util.Locale;
import meridian.command.BenchCommand;
import meridian.command.DemoCommand;
import meridian.command.GenerateCommand;
import meridian.command.LoadCommand;
import meridian.command.RouteCommand;
import meridian.command.ServeCommand;
import meridian.command.StatsCommand;
import meridian.command.TrafficCommand;
import meridian.graph.BadInputException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code meridian} command. Results go to stdout and all else to stderr. */
@Command(
    name = "meridian",
    description = "Exact routes under live traffic, on a Blackboard cluster.",
    version = "meridian 0.3.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      LoadCommand.class,
      ServeCommand.class,
      RouteCommand.class,
      TrafficCommand.class,
      GenerateCommand.class,
      StatsCommand.class,
      BenchCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    try {
      System.exit(
          Conventions.apply(new CommandLine(new Main()), BadInputException.class).execute(args));
    } catch (OutOfMemoryError _) {
      System.err.printf(
          "meridian: %,d MiB of memory is not enough; allow more, as with"
              + " BLACKBOARD_JAVA_OPTS=-Xmx48g%n",
          Runtime.getRuntime().maxMemory() >> 20);
      System.exit(CommandLine.ExitCode.SOFTWARE);
    }
  }
}
