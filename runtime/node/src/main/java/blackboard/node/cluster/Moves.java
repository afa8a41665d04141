package blackboard.node.cluster;

import blackboard.core.health.Health;
import blackboard.core.health.LossAcceptance;
import blackboard.core.health.Removal;
import blackboard.node.command.CommandException;
import blackboard.wire.Group;
import blackboard.wire.access.Grant;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Takes nodes out of a cluster, and waits for moves. A command states its wish once and then only
 * watches the map, so it can be interrupted and run again, and another command can overrule it.
 */
final class Moves {
  /** One large partition can take minutes to copy, with nothing to show for it in the map. */
  private static final long STALL_SECONDS = 600;

  private static final long STILL_SECONDS = 3;
  private static final long ACCEPTING_SECONDS = 60;

  private final Probe probe;
  private final Consumer<String> progress;
  private final Set<Group> told = new HashSet<>();

  /** Whether the operator has said that no disk was restored. */
  private boolean trustsDisks;

  /** The partitions that a removal leaves without a replica, and so cannot move. */
  private List<Group> lost = List.of();

  /** The partitions that were lost already. Their moves never end. */
  private List<Group> lostBefore = List.of();

  Moves(Probe probe, Consumer<String> progress) {
    this.probe = probe;
    this.progress = progress;
  }

  Moves trustingDisks(boolean noneWasRestored) {
    trustsDisks = noneWasRestored;
    return this;
  }

  void await() {
    drain(List.of());
  }

  void setDraining(Collection<Integer> nodes, boolean draining) {
    if (!nodes.isEmpty()) {
      probe.control(new ControlRequest.Drain(token(), List.copyOf(nodes), draining));
    }
  }

  private static long token() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** Returns once these nodes have left the cluster and nothing is moving. */
  Leavers drain(Collection<Integer> nodes) {
    Leavers leavers = Leavers.of(nodes, probe.currentMap());
    seeOff(leavers, members -> setDraining(members, true), () -> noteLost(leavers));
    return leavers;
  }

  private void noteLost(Leavers leavers) {
    probe
        .health()
        .ifPresent(health -> {
          lostBefore = health.lost();
          List<Integer> leaving = leavers.stillIn(health.map());
          List<Group> pinning =
              health.groups().stream()
                  .filter(it -> it.placement().holders().stream().anyMatch(leaving::contains))
                  .map(Health.GroupHealth::group)
                  .filter(lostBefore::contains)
                  .toList();
          if (!pinning.isEmpty()) {
            throw new CommandException(
                "lost with every replica: %s. The drain ends once each such space is dropped"
                    .formatted(health.describe(pinning)));
          }
        });
  }

  /**
   * Waits for nodes to leave.
   *
   * @param ask has the control group start on those that are still members, once it answers
   * @param whileStill runs every few seconds for as long as the map does not change
   */
  private void seeOff(Leavers leavers, Consumer<List<Integer>> ask, Runnable whileStill) {
    boolean asked = false;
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
      List<Integer> leaving = leavers.stillIn(map);
      if (!asked && !leaving.isEmpty()) {
        asked = true;
        ask.accept(leaving);
      } else {
        requireDraining(leaving, map);
      }
      List<Group> moving = new ArrayList<>();
      List<Integer> awaited = new ArrayList<>(leaving);
      map.forEachGroup((group, placement) -> {
        if (lost.contains(group)) {
          awaited.removeAll(placement.holders());
        } else if ((!placement.settled() && !lostBefore.contains(group))
            || placement.holders().stream().anyMatch(leaving::contains)) {
          moving.add(group);
        }
      });
      if (planned && awaited.isEmpty() && moving.isEmpty()) {
        return;
      }
      if (map.version() != version) {
        version = map.version();
        still = Deadline.inSeconds(STILL_SECONDS);
        stall = Deadline.inSeconds(STALL_SECONDS);
      }
      Optional<String> news =
          moving.isEmpty()
              ? awaitedByDrop(awaited, map)
              : Optional.of(
                  "moving replicas of %d groups%s"
                      .formatted(moving.size(), hindrance(map, homeless)));
      if (news.isPresent() && report.hasPassed()) {
        report = Deadline.inSeconds(5);
        progress.accept(news.get());
      }
    } while (stall.pause(250));
    throw new CommandException(
        "no move has finished for %d minutes; they go on when they can:\n  %s"
            .formatted(STALL_SECONDS / 60, String.join("\n  ", probe.requireHealth().problems())));
  }

  private static void requireDraining(List<Integer> leaving, ClusterMap map) {
    List<Integer> staying =
        leaving.stream().filter(node -> !map.member(node).orElseThrow().draining()).toList();
    if (!staying.isEmpty()) {
      throw new CommandException("the drain of " + Health.name(staying) + " was cancelled");
    }
  }

  private static Optional<String> awaitedByDrop(List<Integer> leaving, ClusterMap map) {
    return leaving.stream()
        .flatMap(node -> map.roll().dropAwaiting(node).stream())
        .findFirst()
        .map(drop -> "waiting for the unfinished drop of " + drop.name() + "; drop it again");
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
  Leavers remove(List<Integer> nodes, boolean acceptLoss) {
    Health health = probe.requireHealth();
    probe.requireClusterAdmin(health.map());
    for (int node : nodes) {
      if (health.map().member(node).isEmpty()) {
        throw new CommandException("node " + node + " is not a member of the cluster");
      }
      if (health.nodes().containsKey(node)) {
        throw new CommandException("node " + node + " is running; use 'cluster drain' instead");
      }
    }
    Leavers leavers = Leavers.of(nodes, health.map());
    requireStopped(nodes, health.map());
    Removal first = Removal.plan(health, nodes);
    if (!first.obstacles().isEmpty()) {
      throw new CommandException("nothing was changed: " + first.obstacles().getFirst());
    }
    free(health, nodes, acceptLoss, "nothing was changed");
    seeOff(
        leavers,
        // Unless the operator has accepted a loss, one that returns in time may bring its data
        // back.
        members -> probe.control(new ControlRequest.Remove(token(), members, acceptLoss)),
        () ->
            probe
                .health()
                .filter(now -> !now.nodes().isEmpty())
                .ifPresent(now ->
                    free(
                        now,
                        leavers.notSucceededIn(now.map()),
                        acceptLoss,
                        "the removal is unfinished")));
    if (!lost.isEmpty()) {
      progress.accept(
          ("lost with every replica: %s. Drop each such space and restore it from a backup; until"
                  + " then status lists the removed nodes")
              .formatted(health.describe(lost)));
    }
    return leavers;
  }

  /** Has each group that waits only for this word go on from its best copy. */
  void acceptLoss() {
    Health health = probe.requireHealth();
    probe.requireClusterAdmin(health.map());
    Removal plan = LossAcceptance.plan(health);
    if (plan.waiting().isEmpty()) {
      throw new CommandException(
          "nothing was changed: no group waits only for a loss to be accepted; see 'cluster status'");
    }
    Deadline deadline = Deadline.inSeconds(ACCEPTING_SECONDS);
    do {
      tell(health, List.of(), plan);
      if (!deadline.pause(1000)) {
        throw new CommandException("some groups still wait; run this command again");
      }
      health = probe.requireHealth();
      plan = LossAcceptance.plan(health);
    } while (!plan.waiting().isEmpty());
  }

  /** A node that cannot be talked to would never hear of its removal, and would go on serving. */
  private void requireStopped(List<Integer> silent, ClusterMap map) {
    List<Probe.Mismatch> running =
        probe.mismatches(
            silent.stream()
                .flatMap(node -> map.member(node).stream())
                .map(Member::address)
                .toList());
    if (!running.isEmpty()) {
      throw new CommandException("nothing was changed: " + running.getFirst().line());
    }
  }

  /** Tells the groups that wait for some nodes that they are gone. One that is back is drained. */
  private void free(Health health, List<Integer> nodes, boolean acceptLoss, String ifRefused) {
    List<Integer> silent = nodes.stream().filter(n -> !health.nodes().containsKey(n)).toList();
    Removal removal = Removal.plan(health, silent);
    lost = Removal.lost(health, silent);
    lostBefore = health.lost();
    if (!lost.isEmpty() && !acceptLoss) {
      throw new CommandException(
          ("%s: no other node has a replica of %s. If the data folder can be had at all, start one of"
                  + " %s instead; otherwise add --accept-data-loss, then drop and restore each such space")
              .formatted(ifRefused, health.describe(lost), Health.name(silent)));
    }
    if (!removal.risky().isEmpty() && (trustsDisks || !acceptLoss)) {
      Removal trusting = Removal.plan(health, silent, intactAmong(removal.survivors(), health));
      if (trustsDisks) {
        removal = trusting;
      } else if (trusting.risky().isEmpty()) {
        throw new CommandException(
            ("%s: removing %s could lose saved data of %s, but only if another node's data folder"
                    + " is an old copy. If none was restored or cloned, add --no-disk-restored;"
                    + " otherwise start the node, or add --accept-data-loss")
                .formatted(ifRefused, Health.name(silent), health.describe(removal.risky())));
      }
    }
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

  private Map<Integer, List<Group>> intactAmong(List<Integer> nodes, Health health) {
    Map<Integer, List<Group>> intact = new HashMap<>();
    for (int node : nodes) {
      if (ask(health, node, new NodeRequest.GetIntact()) instanceof NodeReply.Intact reply) {
        intact.put(node, reply.groups());
      }
    }
    return intact;
  }

  private NodeReply ask(Health health, int node, NodeRequest request) {
    // Without a control group, the map cannot follow a node to a new address.
    String address = Objects.requireNonNull(health.nodes().get(node)).self().address();
    return probe.member(node, address, request, 10_000).join().orElseThrow(() -> unanswered(node));
  }

  private static CommandException unanswered(int node) {
    return new CommandException("node " + node + " did not answer; run this command again");
  }

  private void tell(Health health, List<Integer> nodes, Removal removal) {
    if (removal.risky().contains(Group.CONTROL)
        && !told.contains(Group.CONTROL)
        && !health.map().tokens().isEmpty()) {
      progress.accept(
          "a revocation that every remaining data folder missed is lost; these tokens hold: "
              + health.map().tokens().stream()
                  .map(Grant::name)
                  .sorted()
                  .collect(Collectors.joining(", "))
              + ". Check 'access list'");
    }
    told.addAll(removal.waitingGroups());
    var abandon = removal.word(health, nodes);
    for (int node : removal.survivors()) {
      if (!(ask(health, node, abandon) instanceof NodeReply.Status)) {
        throw unanswered(node);
      }
    }
    if (!removal.waiting().isEmpty()) {
      progress.accept("no longer waiting: " + health.describe(removal.waitingGroups()));
    }
  }
}
