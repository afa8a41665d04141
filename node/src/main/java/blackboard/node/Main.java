package blackboard.node;

import blackboard.client.BlackboardException;
import blackboard.net.Address;
import blackboard.node.bench.BenchCommand;
import blackboard.node.chaos.ChaosCommand;
import blackboard.node.cluster.ClusterCommand;
import blackboard.node.data.BackupCommands;
import blackboard.node.data.DataCommands;
import blackboard.node.data.ExplainCommand;
import blackboard.node.program.DeployCommand;
import blackboard.node.program.DropCommand;
import blackboard.node.program.NewCommand;
import blackboard.node.program.RollbackCommand;
import blackboard.node.program.RuleCommand;
import blackboard.node.program.SpacesCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code blackboard} command. Results go to stdout and all else to stderr. It exits with 0 on
 * success, 1 when a command fails and 2 when it was not understood.
 */
@Command(
    name = "blackboard",
    description = "A replicated tuplespace with triggered rules.",
    version = "blackboard 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Main {
  /** In the order that the help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          // One a line.
          ClusterCommand.class,
          NewCommand.class,
          DeployCommand.class,
          SpacesCommand.class,
          RollbackCommand.class,
          RuleCommand.Pause.class,
          RuleCommand.Resume.class,
          DropCommand.class,
          DataCommands.Write.class,
          DataCommands.Read.class,
          DataCommands.Count.class,
          DataCommands.Take.class,
          DataCommands.Complete.class,
          DataCommands.Renew.class,
          DataCommands.Remove.class,
          DataCommands.Watch.class,
          DataCommands.Await.class,
          DataCommands.Query.class,
          DataCommands.ParkedTasks.class,
          ExplainCommand.class,
          BackupCommands.Save.class,
          BackupCommands.Load.class,
          BenchCommand.class,
          NodeCommand.class,
          ChaosCommand.class,
          CredentialsCommand.class);

  private Main() {}

  public static void main(String[] args) {
    System.exit(commandLine(args).execute(args));
  }

  /** The parser for these arguments. It builds only the command named, to keep a node small. */
  public static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    return line.registerConverter(Address.class, Main::address)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((mistake, _) -> misunderstood(mistake))
        .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command));
  }

  private static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int misunderstood(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    command.getErr().println("blackboard: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Throwable failure, CommandLine command) {
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    if (wrapper && failure.getCause() != null) {
      return failed(failure.getCause(), command);
    }
    String message =
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + ": no such file or folder";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": a file of that name exists";
          case CommandException _,
              BlackboardException _,
              IOException _,
              IllegalArgumentException _ ->
              failure.getMessage();
          default -> null;
        };
    if (message == null) {
      failure.printStackTrace(command.getErr());
    } else {
      command.getErr().println("blackboard: " + message);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
