package blackboard.node.cluster;

import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.node.command.CommandException;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.Roll;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes nodes out of a cluster, and waits for moves. The control group does the work, so a command
 * that is interrupted changes nothing about it and can be run again.
 */
final class Moves {
  /** One large partition can take minutes to copy, with nothing to show for it in the map. */
  private static final long STALL_SECONDS = 600;

  private static final long STILL_SECONDS = 3;

  private final Probe probe;
  private final Consumer<String> progress;
  private final Set<Group> told = new HashSet<>();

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
    probe.currentMap();
    drain(nodes, this::startDraining, () -> {});
  }

  private void startDraining(ClusterMap map, List<Member> leaving) {
    if (!leaving.stream().allMatch(Member::draining)) {
      setDraining(leaving.stream().map(Member::id).toList(), true);
    }
  }

  /** Unless the operator has accepted a loss, one that returns in time may bring its data back. */
  private void startRemoving(ClusterMap map, List<Member> leaving, boolean atOnce) {
    Roll roll = map.roll();
    List<Integer> ids = leaving.stream().map(Member::id).toList();
    if (ids.stream()
        .anyMatch(
            id -> roll.removal(id, roll.since(id)).filter(it -> it.atOnce() == atOnce).isEmpty())) {
      probe.control(new ControlRequest.Remove(ThreadLocalRandom.current().nextLong(), ids, atOnce));
    }
  }

  /**
   * Waits for nodes to leave.
   *
   * @param ask has the control group start on those that are still members, unless it has
   * @param whileStill runs every few seconds for as long as the map does not change
   */
  private void drain(
      Collection<Integer> nodes, BiConsumer<ClusterMap, List<Member>> ask, Runnable whileStill) {
    Deadline still = Deadline.inSeconds(STILL_SECONDS);
    Deadline stall = Deadline.inSeconds(STALL_SECONDS);
    Deadline report = Deadline.inSeconds(0);
    long version = 0;
    do {
      if (still.hasPassed()) {
        whileStill.run();
        still = Deadline.inSeconds(STILL_SECONDS);
      }
      if (!(probe.tryControl(new ControlRequest.GetMoves()).orElse(null)
          instanceof ControlReply.Moves(ClusterMap map, boolean planned, List<Group> homeless))) {
        continue;
      }
      List<Member> leaving = nodes.stream().flatMap(node -> map.member(node).stream()).toList();
      ask.accept(map, leaving);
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
        still = Deadline.inSeconds(STILL_SECONDS);
        stall = Deadline.inSeconds(STALL_SECONDS);
      }
      if (!moving.isEmpty() && report.hasPassed()) {
        report = Deadline.inSeconds(5);
        progress.accept(
            "moving replicas of %d groups%s".formatted(moving.size(), hindrance(map, homeless)));
      }
    } while (stall.pause(250));
    throw new CommandException(
        "no move has finished for %d minutes; they go on when they can:\n  %s"
            .formatted(STALL_SECONDS / 60, String.join("\n  ", probe.requireHealth().problems())));
  }

  private static String hindrance(ClusterMap map, List<Group> homeless) {
    if (!homeless.isEmpty()) {
      return "; no node has room for %s: add a node, or cancel the drain"
          .formatted(map.describe(homeless.getFirst()));
    }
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
    Removal first = Removal.plan(health, nodes);
    if (!first.obstacles().isEmpty()) {
      throw new CommandException("nothing was changed: " + first.obstacles().getFirst());
    }
    free(health, nodes, acceptLoss, "nothing was changed");
    drain(
        nodes,
        (map, leaving) -> startRemoving(map, leaving, acceptLoss),
        () ->
            probe
                .health()
                .filter(now -> !now.nodes().isEmpty())
                .ifPresent(now -> free(now, nodes, acceptLoss, "the removal is unfinished")));
  }

  /** Tells the groups that wait for some nodes that they are gone. One that is back is drained. */
  private void free(Health health, List<Integer> nodes, boolean acceptLoss, String ifRefused) {
    List<Integer> silent = nodes.stream().filter(n -> !health.nodes().containsKey(n)).toList();
    Removal removal = Removal.plan(health, silent);
    if (!removal.risky().isEmpty() && !acceptLoss) {
      throw new CommandException(
          ("%s: removing %s could lose saved data of %s. If the data folder can be had at all, start"
                  + " the node instead; otherwise add --accept-data-loss")
              .formatted(ifRefused, Health.name(silent), health.describe(removal.risky())));
    }
    removal.obstacles().stream().findFirst().ifPresent(progress);
    tell(health, silent, removal);
    if (!silent.equals(nodes)) {
      tell(health, nodes, Removal.resume(health, nodes, told));
    }
  }

  private void tell(Health health, List<Integer> nodes, Removal removal) {
    told.addAll(removal.waitingGroups());
    var abandon = new NodeRequest.Abandon(nodes, removal.waiting());
    for (int node : removal.survivors()) {
      String address = health.map().member(node).orElseThrow().address();
      if (!(probe.node(address, abandon, 10_000).join().orElse(null) instanceof NodeReply.Status)) {
        throw new CommandException("node " + node + " did not answer; run this command again");
      }
    }
    if (!removal.waiting().isEmpty()) {
      progress.accept("no longer waiting: " + health.describe(removal.waitingGroups()));
    }
  }
}
