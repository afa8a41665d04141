package blackboard.node;

import blackboard.cli.Conventions;
import blackboard.net.Address;
import blackboard.net.NameCache;
import blackboard.node.cluster.ClusterCommand;
import blackboard.node.command.CommandException;
import blackboard.node.data.BackupCommands;
import blackboard.node.data.DataCommands;
import blackboard.node.data.ExplainCommand;
import blackboard.node.data.Preload;
import blackboard.node.program.DeployCommand;
import blackboard.node.program.DropCommand;
import blackboard.node.program.NewCommand;
import blackboard.node.program.ProtectionCommand;
import blackboard.node.program.RollbackCommand;
import blackboard.node.program.RuleCommand;
import blackboard.node.program.SpacesCommand;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The {@code blackboard} command. Results go to stdout and all else to stderr. */
@Command(
    name = "blackboard",
    description = "A replicated tuplespace with triggered rules.",
    version = "blackboard 0.8.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Main {
  /** In the order that the help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          ClusterCommand.class,
          NewCommand.class,
          DeployCommand.class,
          SpacesCommand.class,
          RollbackCommand.class,
          RuleCommand.Pause.class,
          RuleCommand.Resume.class,
          DropCommand.class,
          ProtectionCommand.Protect.class,
          ProtectionCommand.Unprotect.class,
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
          DataCommands.TuplesInDoubt.class,
          ExplainCommand.class,
          BackupCommands.Save.class,
          BackupCommands.Load.class,
          BackupCommands.Promote.class,
          NodeCommand.class,
          CredentialsCommand.class,
          AccessCommand.class);

  private Main() {}

  public static void main(String[] args) {
    NameCache.shorten();
    named(COMMANDS, args).forEach(Preload::forCommand);
    System.exit(commandLine(args).execute(args));
  }

  /** The parser for these arguments. It builds only the command named, to keep a node small. */
  public static CommandLine commandLine(String... args) {
    return commandLine(List.of(), args);
  }

  /** The same, with further commands. */
  public static CommandLine commandLine(List<Class<?>> further, String... args) {
    List<Class<?>> all = Stream.concat(COMMANDS.stream(), further.stream()).toList();
    List<Class<?>> named = named(all, args);
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? all : named).forEach(line::addSubcommand);
    return Conventions.apply(line, CommandException.class)
        .registerConverter(Address.class, Main::address);
  }

  private static List<Class<?>> named(List<Class<?>> commands, String[] args) {
    return commands.stream()
        .filter(type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
        .findFirst()
        .stream()
        .toList();
  }

  private static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
