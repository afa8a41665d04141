package blackboard.node.cluster;

import blackboard.core.control.Health;
import blackboard.node.CommandException;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Takes nodes out of a cluster, and waits for moves. The control group does the work, so a command
 * that is interrupted changes nothing about it and can be run again.
 */
final class Moves {
  /** One large partition can take minutes to copy, with nothing to show for it in the map. */
  private static final long STALL_SECONDS = 600;

  private final Probe probe;
  private final Consumer<String> progress;

  Moves(Probe probe, Consumer<String> progress) {
    this.probe = probe;
    this.progress = progress;
  }

  void await() {
    drain(List.of());
  }

  void setDraining(Collection<Integer> nodes, boolean draining) {
    probe.control(request(nodes, draining));
  }

  private static ControlRequest request(Collection<Integer> nodes, boolean draining) {
    return new ControlRequest.Drain(
        ThreadLocalRandom.current().nextLong(), List.copyOf(nodes), draining);
  }

  /** Returns once these nodes have left the cluster and nothing is moving. */
  void drain(Collection<Integer> nodes) {
    Deadline stall = Deadline.inSeconds(STALL_SECONDS);
    Deadline report = Deadline.inSeconds(0);
    long version = 0;
    probe.currentMap();
    do {
      if (!(probe.tryControl(new ControlRequest.GetMoves()).orElse(null)
          instanceof ControlReply.Moves(ClusterMap map, boolean planned))) {
        continue;
      }
      List<Member> leaving = nodes.stream().flatMap(node -> map.member(node).stream()).toList();
      if (!leaving.stream().allMatch(Member::draining)) {
        setDraining(leaving.stream().map(Member::id).toList(), true);
      }
      List<Group> moving = new ArrayList<>();
      map.forEachGroup((group, placement) -> {
        if (!placement.settled() || placement.holders().stream().anyMatch(nodes::contains)) {
          moving.add(group);
        }
      });
      if (planned && leaving.isEmpty() && moving.isEmpty()) {
        return;
      }
      if (map.version() != version) {
        version = map.version();
        stall = Deadline.inSeconds(STALL_SECONDS);
      }
      if (!moving.isEmpty() && report.hasPassed()) {
        report = Deadline.inSeconds(5);
        progress.accept("moving replicas of %d groups%s".formatted(moving.size(), hindrance(map)));
      }
    } while (stall.pause(250));
    throw new CommandException(
        "no move has finished for %d minutes; they go on when they can:\n  %s"
            .formatted(STALL_SECONDS / 60, String.join("\n  ", probe.requireHealth().problems())));
  }

  private static String hindrance(ClusterMap map) {
    List<Integer> down =
        map.members().stream().filter(m -> !m.up() && !m.draining()).map(Member::id).toList();
    return down.isEmpty() ? "" : "; down: " + Health.name(down);
  }

  /**
   * Gives up on nodes that are gone for good. The groups that cannot go on without them are told
   * directly, because the control group may be one of them.
   */
  void remove(List<Integer> nodes, boolean acceptLoss) {
    Health health = probe.requireHealth();
    for (int node : nodes) {
      if (health.map().member(node).isEmpty()) {
        throw new CommandException("node " + node + " is not a member of the cluster");
      }
      if (health.nodes().containsKey(node)) {
        throw new CommandException("node " + node + " is running; use 'cluster drain' instead");
      }
    }
    List<Health.GroupHealth> waiting =
        health.groups().stream().filter(group -> group.waitsFor(nodes)).toList();
    checkSurvivors(health, waiting, nodes);
    List<Group> risky =
        names(waiting.stream().filter(group -> group.couldLoseDataWithout(nodes)).toList());
    if (!risky.isEmpty() && !acceptLoss) {
      throw new CommandException(
          ("nothing was changed: removing %s could lose saved data of %s. If the data folder can be"
                  + " had at all, start the node instead; otherwise add --accept-data-loss")
              .formatted(Health.name(nodes), health.describe(risky)));
    }
    var abandon = new NodeRequest.Abandon(nodes, names(waiting));
    for (int node : waiting.stream().flatMap(g -> g.answering().stream()).distinct().toList()) {
      String address = health.map().member(node).orElseThrow().address();
      if (!(probe.node(address, abandon, 10_000).join().orElse(null) instanceof NodeReply.Status)) {
        throw new CommandException("node " + node + " did not answer; run this command again");
      }
    }
    if (!waiting.isEmpty()) {
      progress.accept("no longer waiting: " + health.describe(names(waiting)));
    }
    drain(nodes);
  }

  /** Every other voter must hear of the removal, and there must be one. */
  private static void checkSurvivors(
      Health health, List<Health.GroupHealth> waiting, List<Integer> nodes) {
    for (Health.GroupHealth group : waiting) {
      List<Integer> rest = group.voters().stream().filter(n -> !nodes.contains(n)).toList();
      List<Integer> silent = rest.stream().filter(n -> !group.answering().contains(n)).toList();
      String name = health.map().describe(group.group());
      if (rest.isEmpty()) {
        throw new CommandException(
            "nothing was changed: %s has no other replica. Start one of %s, or drop the space and restore it from a backup"
                .formatted(name, Health.name(group.voters())));
      }
      if (!silent.isEmpty()) {
        throw new CommandException(
            "nothing was changed: %s also waits for %s. Start what can be started, and name the rest in one command"
                .formatted(name, Health.name(silent)));
      }
    }
  }

  private static List<Group> names(List<Health.GroupHealth> groups) {
    return groups.stream().map(Health.GroupHealth::group).toList();
  }
}
