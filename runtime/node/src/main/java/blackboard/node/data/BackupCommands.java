package blackboard.node.data;

import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.Restore;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.SpaceOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code blackboard backup} and {@code blackboard restore}. */
@SuppressWarnings("NullAway.Init")
public final class BackupCommands {
  private BackupCommands() {}

  /** {@code blackboard backup}. */
  @Command(
      name = "backup",
      description = "Saves one consistent snapshot of a live space, with its program, to a file.")
  public static final class Save implements Callable<Integer> {
    @Mixin private ClusterOption cluster;

    @Mixin private SpaceOption spaceOption;

    @Parameters(paramLabel = "FILE", description = "Replaced only once the backup is whole.")
    private Path file;

    @Spec private CommandSpec command;

    @Override
    public Integer call() throws IOException {
      try (Blackboard connection = cluster.connect()) {
        return report(command, Backup.save(connection, spaceOption.name(), file));
      }
    }
  }

  /** {@code blackboard restore}. */
  @Command(
      name = "restore",
      description = "Makes a new space from a backup, in this cluster or another.")
  public static final class Load implements Callable<Integer> {
    @Mixin private ClusterOption cluster;

    @Option(names = "--space", paramLabel = "NAME", description = "Default: the name that it had.")
    private Optional<String> name = Optional.empty();

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "Default: the count that it had.")
    private @Nullable Integer partitions;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description = "3, or 5 to outlive any two nodes. Default: as many as it had.")
    private @Nullable Integer replicas;

    @Option(
        names = "--keep-tokens",
        negatable = true,
        description = "Whether the tokens of a dropped space of that name hold for this one.")
    private @Nullable Boolean keepsTokens;

    @Option(
        names = "--paused",
        description = "Keep rules and timers from changing it, until 'blackboard resume --all'.")
    private boolean isPaused;

    @Parameters(paramLabel = "FILE", description = "From 'blackboard backup'.")
    private Path file;

    @Spec private CommandSpec command;

    @Override
    public Integer call() throws IOException {
      try (Blackboard connection = cluster.connect()) {
        var wishes =
            new Restore.Wishes(
                name,
                given(partitions),
                given(replicas),
                Optional.ofNullable(keepsTokens),
                isPaused,
                command.commandLine().getErr()::println);
        return report(command, Restore.from(file, connection, wishes));
      }
    }

    private static OptionalInt given(@Nullable Integer option) {
      return option == null ? OptionalInt.empty() : OptionalInt.of(option);
    }
  }

  private static int report(CommandSpec command, Backup.Summary summary) {
    command.commandLine().getOut().println(JsonMapper.shared().writeValueAsString(summary));
    return 0;
  }
}
