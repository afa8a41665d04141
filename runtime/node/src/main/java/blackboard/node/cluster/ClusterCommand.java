package blackboard.node.cluster;

import blackboard.cli.CredentialsOption;
import blackboard.core.health.Health;
import blackboard.net.Credentials;
import blackboard.node.command.CommandException;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code blackboard cluster ...}: what an operator does to a whole cluster. */
@Command(
    name = "cluster",
    description = "Starts, inspects, resizes and stops a cluster.",
    subcommands = {UpCommand.class, RollCommand.class, AutoscaleCommand.class})
public final class ClusterCommand {
  /** Which cluster a command is about, and where it writes. */
  static final class Where {
    @Option(
        names = "--cluster",
        paramLabel = "CLUSTER",
        required = true,
        defaultValue = "${env:BLACKBOARD_CLUSTER}",
        description =
            "A local cluster's folder, or host:port,... of any nodes. Default: $BLACKBOARD_CLUSTER.")
    private String cluster = "";

    @Mixin private final CredentialsOption credentials = new CredentialsOption();

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    Target open() {
      if (Target.isFolder(cluster)) {
        refuseUnheededCredentials();
      }
      return Target.of(cluster, credentials.load(), this::progress);
    }

    Path folder() {
      if (!Target.isFolder(cluster)) {
        throw new CommandException(
            "this command needs a local cluster's folder, not addresses; on other machines use"
                + " 'blackboard node' and 'cluster drain'");
      }
      refuseUnheededCredentials();
      return Path.of(cluster);
    }

    /** A local cluster's nodes inherit the variable, and would run without the option's TLS. */
    private void refuseUnheededCredentials() {
      Path inherited = Path.of(System.getenv().getOrDefault(Credentials.VARIABLE, ""));
      if (credentials.folder().filter(given -> !given.equals(inherited)).isPresent()) {
        throw new CommandException(
            "for a local cluster, set " + Credentials.VARIABLE + " instead of --credentials");
      }
    }

    LocalCluster openLocal() {
      return LocalCluster.open(folder(), this::progress);
    }

    PrintWriter out() {
      return Objects.requireNonNull(command).commandLine().getOut();
    }

    void result(String line) {
      out().println(line);
    }

    void progress(String line) {
      Objects.requireNonNull(command).commandLine().getErr().println(line);
    }
  }

  @Command(
      name = "create",
      description = "Makes a new cluster of empty nodes that all wait with the same --join.")
  void create(
      @Mixin Where where,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              defaultValue = "120",
              description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
          int seconds) {
    if (Target.isFolder(where.cluster)) {
      throw new CommandException("this command needs addresses; for a folder, use 'cluster up'");
    }
    try (Target target = where.open()) {
      boolean isNew = new Creator(target.probe(), where::progress).run(Deadline.inSeconds(seconds));
      where.result(isNew ? "The cluster is created." : "The cluster exists already.");
    }
  }

  @Command(name = "status", description = "Shows the nodes, and what any partition waits for.")
  void status(
      @Mixin Where where, @Option(names = "--json", description = "Print JSON.") boolean json) {
    try (Target target = where.open()) {
      Optional<Health> health =
          target.local().isPresent()
              ? target.probe().health()
              : Optional.of(target.probe().requireHealth());
      StatusReport report =
          StatusReport.of(
              health,
              target.local(),
              target.probe().mismatchesOfSilent(health),
              health.flatMap(it -> new Finalizer(target.probe()).nextStep(it)),
              health.map(target.probe()::certificateWarnings).orElse(List.of()));
      if (json) {
        where.result(JsonMapper.shared().writeValueAsString(report));
      } else {
        report.print(where.out());
      }
    }
  }

  @Command(name = "down", description = "Stops every node of a local cluster, keeping the data.")
  void down(@Mixin Where where) {
    try (LocalCluster cluster = where.openLocal()) {
      cluster.down();
      where.result("The cluster is down; its data is in " + cluster.path() + ".");
    }
  }

  @Command(
      name = "scale",
      description = "Adds or drains local nodes, and returns when the moves are done.")
  void scale(
      @Mixin Where where,
      @Option(names = "--nodes", paramLabel = "N", required = true, description = "The new size.")
          int nodes) {
    try (LocalCluster cluster = where.openLocal()) {
      cluster.scale(nodes);
      where.result("The cluster has " + nodes + (nodes == 1 ? " node." : " nodes."));
    }
  }

  @Command(
      name = "drain",
      description = "Moves every replica off some nodes, which then leave the cluster and stop.")
  void drain(
      @Mixin Where where,
      @Option(names = "--cancel", description = "Let nodes that are still draining stay.")
          boolean cancel,
      @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", description = "Node ids.")
          List<Integer> nodes) {
    try (Target target = where.open()) {
      Moves moves = new Moves(target.probe(), where::progress);
      ClusterMap map = target.probe().currentMap();
      // A drain that was interrupted may have finished meanwhile, leaving only files to clear away.
      List<Integer> local = target.local().map(LocalCluster::nodes).orElse(List.of());
      for (int node : nodes) {
        if (map.member(node).isEmpty() && !local.contains(node)) {
          throw new CommandException("node " + node + " is not a member of the cluster");
        }
      }
      if (cancel) {
        moves.setDraining(nodes, false);
        where.result("No longer draining " + Health.name(nodes) + ".");
      } else {
        Leavers drained = moves.drain(nodes);
        target.local().ifPresent(cluster -> cluster.forget(drained));
        where.result("Drained " + Health.name(nodes) + ".");
      }
    }
  }

  @Command(
      name = "remove",
      description = "Gives up on nodes that are gone for good, even if no majority is left.")
  void remove(
      @Mixin Where where,
      @Option(
              names = "--accept-data-loss",
              description = "Go on even where saved data may be only on those nodes.")
          boolean acceptLoss,
      @Option(
              names = "--no-disk-restored",
              description =
                  "State that no running node's data folder is an old copy. Those that have only"
                      + " been through a reboot then count as whole.")
          boolean noDiskRestored,
      @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", description = "Node ids.")
          List<Integer> nodes) {
    try (Target target = where.open()) {
      Leavers removed =
          new Moves(target.probe(), where::progress)
              .trustingDisks(noDiskRestored)
              .remove(nodes, acceptLoss);
      target.local().ifPresent(cluster -> cluster.forget(removed));
      where.result("Removed " + Health.name(nodes) + ".");
    }
  }

  @Command(
      name = "accept-data-loss",
      description =
          "Goes on from the best copy that is left, where most replicas' disks were emptied or"
              + " damaged.")
  void acceptDataLoss(@Mixin Where where) {
    try (Target target = where.open()) {
      new Moves(target.probe(), where::progress).acceptLoss();
      where.result("The loss is accepted. The latest writes may be missing, so check the data.");
    }
  }

  @Command(
      name = "finalize",
      description =
          "Ends a rolling upgrade. After it, only a backup leads back to the earlier release.")
  void finalizeUpgrade(
      @Mixin Where where,
      @Option(
              names = "--shut-out-old-clients",
              description = "Go on though clients of the earlier release are connected.")
          boolean shutsOutOldClients) {
    try (Target target = where.open()) {
      where.result(
          new Finalizer(target.probe()).run(shutsOutOldClients)
              ? "The upgrade is finalized: the cluster is at format " + FormatLevel.NEWEST + "."
              : "There is nothing to finalize: the cluster is at format "
                  + FormatLevel.NEWEST
                  + ".");
    }
  }

  @Command(
      name = "can-stop",
      description = "Succeeds if every partition keeps a warm majority without some nodes.")
  void canStop(
      @Mixin Where where,
      @Parameters(paramLabel = "NODE", arity = "1..*", split = ",", description = "Node ids.")
          List<Integer> nodes) {
    try (Target target = where.open()) {
      Health health = target.probe().requireHealth();
      for (int node : nodes) {
        if (health.map().member(node).isEmpty()) {
          throw new CommandException("node " + node + " is not a member of the cluster");
        }
      }
      List<Group> stranded = health.strandedWithout(nodes);
      if (!stranded.isEmpty()) {
        throw new CommandException(
            "stopping %s now would leave no majority for %s; see 'cluster status'"
                .formatted(Health.name(nodes), health.describe(stranded)));
      }
      List<Integer> cold = health.coldPartnersOf(nodes);
      if (!cold.isEmpty()) {
        throw new CommandException(
            "the work of %s would pass to %s, still warming up after a start; ask again in a few seconds"
                .formatted(Health.name(nodes), Health.name(cold)));
      }
      where.result("It is safe to stop " + Health.name(nodes) + ".");
    }
  }
}
