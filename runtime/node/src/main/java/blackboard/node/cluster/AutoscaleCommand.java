package blackboard.node.cluster;

import blackboard.node.command.CommandException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs the {@link Autoscaler} in the foreground. It keeps nothing on disk, and stopping it never
 * harms the cluster.
 */
@Command(
    name = "autoscale",
    description = "Keeps growing and shrinking the cluster to fit its CPU use, backlog and data.")
final class AutoscaleCommand implements Callable<Integer> {
  /** How long an order may take, and either command. */
  private static final int PATIENCE_MINUTES = 10;

  @Mixin private final ClusterCommand.Where where = new ClusterCommand.Where();

  @Option(names = "--min", paramLabel = "N", description = "The fewest nodes. Default: 3.")
  private int least = 3;

  @Option(names = "--max", paramLabel = "N", required = true, description = "The most nodes.")
  private int most;

  @Option(
      names = "--target-cpu",
      paramLabel = "PERCENT",
      description = "How busy the nodes' cores should be. Default: 60.")
  private int targetCpu = 60;

  @Option(
      names = "--backlog",
      paramLabel = "TASKS",
      description = "Grow when more tasks than this wait on the average node. Default: 100000.")
  private long backlog = 100_000;

  @Option(
      names = "--interval",
      paramLabel = "SECONDS",
      description = "Between readings: 3 high ones grow, 12 low ones shrink. Default: 5.")
  private int intervalSeconds = 5;

  @Option(
      names = "--add-command",
      paramLabel = "COMMAND",
      description = "Starts $BLACKBOARD_COUNT nodes that join $BLACKBOARD_JOIN. Run by sh.")
  private @Nullable String addCommand;

  @Option(
      names = "--remove-command",
      paramLabel = "COMMAND",
      description =
          "Releases a drained node: $BLACKBOARD_NODE, $BLACKBOARD_ADDRESS, $BLACKBOARD_HOST.")
  private @Nullable String removeCommand;

  /** New machines may take minutes to boot, and must not be ordered twice meanwhile. */
  private record Order(int count, ClusterMap before, Deadline deadline) {
    boolean isMetIn(ClusterMap map) {
      Stream<Member> replaced = map.members().stream().filter(this::replacesDeadNode);
      return Stream.concat(newcomers(before, map), replaced).distinct().count() >= count;
    }

    /**
     * A machine at a dead node's address gets its id. An old member that comes back on its own disk
     * is none of those that were ordered.
     */
    private boolean replacesDeadNode(Member member) {
      return before
          .member(member.id())
          .filter(old -> !old.up() && old.profile().boot() != member.profile().boot())
          .isPresent();
    }
  }

  private @Nullable Order order;

  /** The nodes that it has begun to drain, until each has been released, and the map of then. */
  private final Map<Member, ClusterMap> leaving = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    if (least < 1 || most < least) {
      throw new CommandException("--min must be at least 1, and --max at least --min");
    }
    if (targetCpu < 1 || targetCpu > 80 || backlog < 1 || intervalSeconds < 1) {
      throw new CommandException("--target-cpu is 1 to 80; --backlog and --interval are above 0");
    }
    var autoscaler = new Autoscaler(new Autoscaler.Policy(least, most, targetCpu / 100.0, backlog));
    try (Target target = where.open()) {
      if (target.local().isEmpty() && addCommand == null) {
        throw new CommandException("only a local cluster can grow without --add-command");
      }
      target.probe().currentMap();
      while (!Thread.currentThread().isInterrupted()) {
        try {
          review(target, autoscaler);
        } catch (CommandException passing) {
          where.progress("will try again: " + passing.getMessage());
        }
        Deadline.sleep(intervalSeconds * 1000L);
      }
    }
    return 0;
  }

  private static List<Member> working(ClusterMap map) {
    return map.members().stream().filter(member -> member.up() && !member.draining()).toList();
  }

  private static Stream<Member> newcomers(ClusterMap before, ClusterMap map) {
    return map.members().stream().filter(it -> map.roll().since(it.id()) > before.version());
  }

  private void review(Target target, Autoscaler autoscaler) throws IOException {
    ClusterMap map = target.probe().currentMap();
    if (order != null && !order.isMetIn(map)) {
      if (!order.deadline().hasPassed()) {
        return;
      }
      where.progress("the new nodes have not joined in " + PATIENCE_MINUTES + " minutes");
    }
    order = null;
    // Not before now, since a node that was ordered may be booting on a machine that one has left.
    release(target);
    List<Member> nodes = working(map);
    // Moves take CPU and hold some replicas twice, so readings taken meanwhile would mislead.
    if (Autoscaler.isChanging(
        (ControlReply.Moves) target.probe().control(new ControlRequest.GetMoves()),
        () -> target.probe().requireHealth().leaderless())) {
      return;
    }
    List<NodeLoad> loads =
        ((ControlReply.Loads) target.probe().control(new ControlRequest.GetLoads())).nodes();
    int partitions = map.spaces().stream().mapToInt(space -> space.partitions().size()).sum();
    int mostReplicas =
        map.spaces().stream().mapToInt(space -> map.replicasOf(space.spec().id())).max().orElse(0);
    int wanted = autoscaler.read(nodes.size(), partitions, mostReplicas, loads);
    if (wanted == nodes.size()) {
      return;
    }
    where.result(
        "%d -> %d nodes: CPU %.0f%%, backlog %,d, %.0f%% full"
            .formatted(
                nodes.size(),
                wanted,
                100 * Autoscaler.cpu(loads),
                Autoscaler.backlog(loads),
                100 * Autoscaler.fill(loads)));
    if (wanted > nodes.size()) {
      grow(target, map, wanted - nodes.size());
    } else {
      List<Member> spare = Autoscaler.spare(nodes, nodes.size() - wanted);
      spare.forEach(member -> leaving.put(member, map));
      new Moves(target.probe(), where::progress)
          .setDraining(spare.stream().map(Member::id).toList(), true);
    }
  }

  private void grow(Target target, ClusterMap map, int count) throws IOException {
    if (addCommand == null) {
      target.local().orElseThrow().startMore(count);
    } else {
      String join =
          working(map).stream().limit(5).map(Member::address).collect(Collectors.joining(","));
      // A command that fails may have started machines all the same.
      order = new Order(count, map, Deadline.inSeconds(PATIENCE_MINUTES * 60L));
      run(addCommand, Map.of("BLACKBOARD_COUNT", "" + count, "BLACKBOARD_JOIN", join));
    }
  }

  /** Gives back the nodes that have left. One whose command fails is tried again next time. */
  private void release(Target target) throws IOException {
    for (var entry : new LinkedHashMap<>(leaving).entrySet()) {
      Member member = entry.getKey();
      var leaver = Leavers.of(List.of(member.id()), entry.getValue());
      // A node may have joined while the last command ran.
      ClusterMap map = target.probe().currentMap();
      try {
        if (leaver.stillIn(map).isEmpty()) {
          target.local().ifPresent(local -> local.forget(leaver));
          if (isMachineShared(member, leaver.before(), map, target)) {
            where.result("node " + member.id() + " has left, and its machine has another node");
          } else {
            runRemoveCommand(member);
            where.result("node " + member.id() + " has left");
          }
          leaving.remove(member);
        } else if (map.member(member.id()).filter(Member::draining).isEmpty()) {
          leaving.remove(member);
        }
      } catch (CommandException failed) {
        where.progress("will try again: " + failed.getMessage());
      }
    }
  }

  /**
   * A machine is released once, with the last node to leave it. A local cluster's nodes all have
   * one host, so there each stands for a machine, which only a newcomer can take over.
   */
  private boolean isMachineShared(Member left, ClusterMap before, ClusterMap map, Target target) {
    Stream<Member> unreleased = leaving.keySet().stream().filter(it -> !it.equals(left));
    Stream<Member> others =
        target.local().isPresent()
            ? newcomers(before, map)
            : Stream.concat(map.members().stream(), unreleased);
    return others.anyMatch(it ->
        it.address().equals(left.address()) || it.profile().host().equals(left.profile().host()));
  }

  private void runRemoveCommand(Member member) throws IOException {
    if (removeCommand != null) {
      run(
          removeCommand,
          Map.of(
              "BLACKBOARD_NODE", "" + member.id(),
              "BLACKBOARD_ADDRESS", member.address(),
              "BLACKBOARD_HOST", member.profile().host()));
    }
  }

  /** Values go in the environment, never into the command's text. */
  private static void run(String command, Map<String, String> variables) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).inheritIO();
    builder.environment().putAll(variables);
    Process process = builder.start();
    process.onExit().completeOnTimeout(process, PATIENCE_MINUTES, TimeUnit.MINUTES).join();
    if (process.isAlive()) {
      process.destroyForcibly();
      throw new CommandException(
          "'%s' has not ended in %d minutes".formatted(command, PATIENCE_MINUTES));
    }
    int status = process.exitValue();
    if (status != 0) {
      throw new CommandException("'" + command + "' failed with status " + status);
    }
  }
}
