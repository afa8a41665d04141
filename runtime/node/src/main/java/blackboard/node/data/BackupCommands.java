package blackboard.node.data;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Promoter;
import blackboard.backup.Replay;
import blackboard.backup.Standby;
import blackboard.backup.Target;
import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.Restore;
import blackboard.client.transport.Futures;
import blackboard.net.Address;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.CommandException;
import blackboard.node.command.SpaceOption;
import blackboard.node.command.TimeSpan;
import blackboard.wire.control.Promotion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code blackboard backup}, {@code restore} and {@code promote}. */
@SuppressWarnings("NullAway.Init")
public final class BackupCommands {
  private static final Executor FILE_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("backup-", 0).daemon().factory());

  private static final Duration SILENCE = Duration.ofSeconds(10);

  private BackupCommands() {}

  /** For a command that nobody watches. */
  private static Target openTimed(String place, Consumer<String> notices) throws IOException {
    return new TimedTarget(Target.open(place), FILE_THREADS, SILENCE, notices);
  }

  /** {@code blackboard backup}. */
  @Command(
      name = "backup",
      description =
          "Saves one consistent snapshot of a live space to a file, or follows the space until stopped.")
  public static final class Save implements Callable<Integer> {
    @Mixin private ClusterOption cluster;

    @Mixin private SpaceOption spaceOption;

    @Parameters(
        paramLabel = "FILE|TARGET",
        description = "A file is replaced only once the backup is whole.")
    private String place;

    @ArgGroup(exclusive = false)
    private @Nullable Following following;

    @Spec private CommandSpec command;

    static final class Following {
      @Option(
          names = "--follow",
          required = true,
          description =
              "Keep a TARGET, a folder or s3://BUCKET/PREFIX, within seconds of the space.")
      boolean isAsked;

      @Option(
          names = "--every",
          paramLabel = "TIME",
          converter = TimeSpan.class,
          description = "How often to save the changes. Default: 1s.")
      Duration every = Duration.ofSeconds(1);

      @Option(
          names = "--keep",
          paramLabel = "TIME",
          converter = TimeSpan.class,
          description = "How far back a restore can go. Older states are deleted. Default: 7d.")
      Duration keep = Duration.ofDays(7);

      @Option(
          names = "--metrics",
          paramLabel = "HOST:PORT",
          description = "Serve the lag at /metrics, over plain HTTP.")
      @Nullable Address metrics;
    }

    @Override
    public Integer call() throws IOException {
      if (following != null) return follow(following);
      if (Target.isRemote(place)) {
        throw new CommandException("one backup goes to a file; for " + place + ", add --follow");
      }
      try (Blackboard connection = cluster.connect()) {
        return report(command, Backup.save(connection, spaceOption.name(), Path.of(place)));
      }
    }

    private int follow(Following how) throws IOException {
      String space = spaceOption.name();
      try (var out = new Lines(command.commandLine().getOut());
          var err = new Lines(command.commandLine().getErr())) {
        var report = new FollowerReport(space, out, err);
        try (var _ = MetricsPort.open(how.metrics, report::metrics);
            Target target = openTimed(place, report::setback);
            Blackboard connection = cluster.connect()) {
          var options = new Follower.Options(how.every, how.keep);
          Futures.await(
              Follower.start(connection.client(), space, target, options, FILE_THREADS, report)
                  .thenCompose(Follower::ended));
          return 0;
        }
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
        description =
            "Whether the tokens of a dropped space of that name hold for this one. Your own always does.")
    private @Nullable Boolean keepsTokens;

    @Option(
        names = "--paused",
        description = "Keep rules and timers from changing it, until 'blackboard resume --all'.")
    private boolean isPaused;

    @Option(
        names = "--at",
        paramLabel = "INSTANT",
        description =
            "Of a TARGET, the last state before this, as in 2027-01-31T09:00:00Z. Default: the newest.")
    private @Nullable OffsetDateTime at;

    @Option(
        names = "--follow",
        description =
            "Be a standby: keep the new space up with a TARGET until 'blackboard promote'.")
    private boolean follows;

    @Option(
        names = "--metrics",
        paramLabel = "HOST:PORT",
        description = "Serve a standby's lag at /metrics, over plain HTTP.")
    private @Nullable Address metrics;

    @Parameters(paramLabel = "FILE|TARGET", description = "From 'blackboard backup'.")
    private String place;

    @Spec private CommandSpec command;

    @Override
    public Integer call() throws IOException {
      if (metrics != null && !follows) throw new CommandException("--metrics needs --follow");
      try (var err = new Lines(command.commandLine().getErr());
          Blackboard connection = cluster.connect()) {
        var wishes =
            new Restore.Wishes(
                name,
                given(partitions),
                given(replicas),
                Optional.ofNullable(keepsTokens),
                isPaused,
                err::print);
        if (follows) return standBy(connection, wishes);
        if (Target.isRemote(place) || Files.isDirectory(Path.of(place))) {
          return fromTarget(connection, wishes);
        }
        if (at != null && Files.exists(Path.of(place))) {
          throw new CommandException(
              place + " holds just one state; --at needs a target of 'backup --follow'");
        }
        return report(command, Restore.from(Path.of(place), connection, wishes));
      }
    }

    private int standBy(Blackboard connection, Restore.Wishes wishes) throws IOException {
      if (at != null)
        throw new CommandException("a standby has the newest state, so --follow takes no --at");
      try (var out = new Lines(command.commandLine().getOut())) {
        var report = new StandbyReport(place, out);
        try (var _ = MetricsPort.open(metrics, report::metrics);
            Target target = openTimed(place, wishes.caveats())) {
          Point promoted =
              Futures.await(
                  Standby.run(
                      connection.client(), target, wishes, FILE_THREADS, FILE_THREADS, report));
          report.print(promoted, true);
          return 0;
        }
      }
    }

    private int fromTarget(Blackboard connection, Restore.Wishes wishes) throws IOException {
      Optional<Instant> limit = Optional.ofNullable(at).map(OffsetDateTime::toInstant);
      try (Target target = Target.open(place)) {
        if (limit.isPresent()) awaitStateOf(limit.get(), target, wishes.caveats());
        try (Replay replay = Replay.of(target, limit, FILE_THREADS, wishes.caveats())) {
          var summary = Futures.await(Restore.from(connection.client(), replay, wishes));
          ObjectNode json = JsonMapper.shared().valueToTree(summary);
          return report(command, json.put("at", replay.point().at().toString()));
        }
      }
    }

    private static void awaitStateOf(Instant at, Target target, Consumer<String> notices)
        throws IOException {
      Replay.requirePast(target, at, Instant.now());
      long seconds = Replay.timeToShow(target, at, Instant.now()).toSeconds();
      if (seconds > 0) {
        notices.accept(
            "waiting up to %d s for the follower to save %s; without --at you get the newest state at once"
                .formatted(seconds, at));
      }
      while (seconds-- > 0 && Replay.timeToShow(target, at, Instant.now()).isPositive()) {
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    }

    private static OptionalInt given(@Nullable Integer option) {
      return option == null ? OptionalInt.empty() : OptionalInt.of(option);
    }
  }

  /** {@code blackboard promote}. */
  @Command(
      name = "promote",
      description = "Has a standby catch up with its target, and serve. Stop the original first.")
  public static final class Promote implements Runnable {
    @Mixin private ClusterOption cluster;

    @Mixin private SpaceOption space;

    @Option(
        names = "--force",
        description = "Serve the state that it has, without reading the target.")
    private boolean force;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 60;

    @Spec private CommandSpec command;

    @Override
    public void run() {
      try (Blackboard connection = cluster.connect()) {
        Promotion how = force ? Promotion.AS_IT_IS : Promotion.CAUGHT_UP;
        Futures.await(
            Promoter.promote(connection.client(), space.name(), how, timeoutSeconds * 1000L));
        command.commandLine().getOut().println(space.name() + " serves");
      }
    }
  }

  private static int report(CommandSpec command, Object summary) {
    command.commandLine().getOut().println(JsonMapper.shared().writeValueAsString(summary));
    return 0;
  }
}
