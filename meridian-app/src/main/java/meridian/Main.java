package meridian;

import blackboard.client.BlackboardException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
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
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code meridian} command. Results go to stdout and all else to stderr. */
@Command(
    name = "meridian",
    description = "Exact routes under live traffic, on a Blackboard cluster.",
    version = "meridian 0.1.0",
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
          new CommandLine(new Main())
              .setExpandAtFiles(false)
              .setCaseInsensitiveEnumValuesAllowed(true)
              .setParameterExceptionHandler((mistake, _) -> misunderstood(mistake))
              .setExecutionExceptionHandler((failure, _, _) -> failed(failure))
              .execute(args));
    } catch (OutOfMemoryError _) {
      System.err.printf(
          "meridian: %,d MiB of memory is not enough; allow more, as with"
              + " BLACKBOARD_JAVA_OPTS=-Xmx48g%n",
          Runtime.getRuntime().maxMemory() >> 20);
      System.exit(CommandLine.ExitCode.SOFTWARE);
    }
  }

  private static int misunderstood(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    System.err.println("meridian: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      System.err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(System.err);
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Throwable failure) {
    if ((failure instanceof CompletionException || failure instanceof UncheckedIOException)
        && failure.getCause() != null) {
      return failed(failure.getCause());
    }
    String message =
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + ": no such file or folder";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": a file of that name exists";
          case BadInputException _,
              BlackboardException _,
              IOException _,
              IllegalArgumentException _ ->
              failure.getMessage();
          default -> null;
        };
    if (message == null) {
      failure.printStackTrace(System.err);
    } else {
      System.err.println("meridian: " + message);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
