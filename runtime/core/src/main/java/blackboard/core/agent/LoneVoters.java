package blackboard.core.agent;

import blackboard.core.control.LostMoves;
import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.core.limits.HostTimings;
import blackboard.core.raft.Losses;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps an old copy of a one-node cluster's disk from starting a second history.
 *
 * <p>An unsure replica needs every voter's consent to lead, which proves nothing if its disk says
 * that it is the only voter: the group may have grown since. Such a replica waits long enough for
 * running peers to dial it, and then until those and the nodes that it was told to join have
 * answered, and for good if one of them knows of later voters. Those nodes may hold nothing of the
 * group, so it also fetches a map as new as theirs, and hears the holders which that names. If none
 * knows better but the folder is known to be old, it waits for an operator to accept that.
 */
final class LoneVoters {
  /**
   * A peer dials a node that it has lost every second. But it waits over 3 s for a dial that gets
   * no answer, as from a machine that is off, and a TLS handshake must fit too.
   */
  private static final int LISTENING_MILLIS = HostTimings.CLOSING_MILLIS + 2000;

  private final int self;
  private final long cluster;
  private final Network network;
  private final Host host;
  private final MapFeed feed;
  private final AgentCalls calls;
  private final long callMillis;
  private final boolean acceptsLoss;
  private final Set<String> unheard = new TreeSet<>();
  private final Set<String> beingAsked = new TreeSet<>();

  /** For each group's voters, the latest epoch in which some replica had them. */
  private final Map<Group, Map<Integer, Long>> votersHeardOf = new TreeMap<>();

  private final Set<Group> held = new TreeSet<>();
  private final Set<String> callers = new TreeSet<>();

  /** The addresses at which a process answers that is no member yet. */
  private final Set<String> vacant = new TreeSet<>();

  /** The nodes that have answered, at whatever address, or that an operator has given up. */
  private final Set<Integer> settled = new TreeSet<>();

  private long mapVersionHeardOf;
  private String newestMapAddress = "";
  private boolean listening;
  private boolean asksControl;

  LoneVoters(
      int self,
      long cluster,
      NodeConfig config,
      Network network,
      Host host,
      MapFeed feed,
      AgentCalls calls) {
    this.calls = calls;
    this.feed = feed;
    this.self = self;
    this.cluster = cluster;
    this.network = network;
    this.host = host;
    callMillis = config.tuning().callMillis();
    acceptsLoss = config.acceptsLoss();
    unheard.addAll(config.join());
    unheard.remove(config.address());
    listening = !host.stored().isEmpty();
    if (listening) {
      network.schedule(
          LISTENING_MILLIS,
          () -> {
            listening = false;
            beat();
          });
    }
  }

  void calledBy(String peer) {
    if ((listening || !held.isEmpty()) && callers.add(peer)) {
      unheard.add(peer);
    }
  }

  /** Call it in the turn in which the replica opens, or is found to be old. */
  void opened(Group group) {
    if (isLone(group)) {
      held.add(group);
      host.allowLeadingAlone(group, false);
      beat();
    }
  }

  void giveUp(List<Integer> nodes) {
    settled.addAll(nodes);
    nodes.forEach(node -> feed.map().member(node).map(Member::address).ifPresent(unheard::remove));
  }

  void beat() {
    held.removeIf(group -> !isLone(group) || release(group));
    if (!held.isEmpty() && feed.map().version() < mapVersionHeardOf) {
      feed.fetchFrom(newestMapAddress);
    }
    if (!held.isEmpty() && !listening && !unheard.isEmpty() && !asksControl) {
      asksControl = true;
      calls.report(new ControlRequest.GetMap(), this::forgetThoseThatLeft);
    }
    for (String address : awaited()) {
      if (beingAsked.add(address)) {
        byte[] request = Codec.of(NodeRequest.class).encode(new NodeRequest.GetStatus());
        DirectCall.make(
            network,
            address,
            new Envelope.ToNode(1, cluster, request),
            callMillis,
            body -> heard(address, body.map(Codec.of(NodeReply.class)::decode)));
      }
    }
  }

  /**
   * A map that the control group has confirmed names every node that may have a later replica,
   * unless it has lost entries. So an address in --join that it lacks has nothing to tell.
   */
  private void forgetThoseThatLeft(ControlReply reply) {
    asksControl = false;
    if (reply instanceof ControlReply.Current(ClusterMap map)
        && map.version() <= feed.map().version()
        && held.stream()
            .allMatch(group ->
                map.placement(group).filter(at -> !LostMoves.mayHaveMoved(at, map)).isPresent())) {
      List<String> members = map.members().stream().map(Member::address).toList();
      unheard.removeIf(address -> !members.contains(address) && !callers.contains(address));
    }
  }

  private boolean release(Group group) {
    ClusterMap map = feed.map();
    Optional<Placement> placement = map.placement(group);
    // Otherwise this would wait until the map has reached the disk.
    placement.ifPresent(it -> host.fence(group, it.settledEpoch()));
    boolean safe =
        !listening
            && unheard.isEmpty()
            && map.version() >= mapVersionHeardOf
            && placement.isPresent()
            && unheardHolders(group).isEmpty()
            && !isOutgrown(group);
    Losses losses = host.losses(group).orElseThrow();
    if (safe && acceptsLoss && losses.hasLostAlone()) {
      losses.acceptLossOf(List.of(), host.status(group).orElseThrow().term());
    }
    safe &= !losses.hasLostAlone();
    if (safe && (isSettledAlone(group) || hasAcceptedLoss(group))) {
      Placement at = placement.orElseThrow();
      losses.goOnAlone(at.epoch(), at.replicas(), at.settledEpoch());
    }
    host.allowLeadingAlone(group, safe);
    return safe;
  }

  private Set<String> awaited() {
    Set<String> addresses = new TreeSet<>();
    for (Group group : held) {
      addresses.addAll(unheard);
      addresses.addAll(unheardHolders(group));
    }
    return addresses;
  }

  /** A move that the map has yet to see finished may already have made them voters. */
  private List<String> unheardHolders(Group group) {
    ClusterMap map = feed.map();
    // A replica that goes on alone drops its learners, so no election would ask them.
    List<Integer> learners =
        hasAcceptedLoss(group)
            ? List.of()
            : host.status(group).map(GroupStatus::learners).orElse(List.of());
    return map.placement(group).map(Placement::holders).orElse(List.of()).stream()
        .filter(node -> node != self && !settled.contains(node) && !learners.contains(node))
        .flatMap(node -> map.member(node).map(Member::address).stream())
        .filter(address -> !vacant.contains(address))
        .toList();
  }

  private void heard(String address, Optional<NodeReply> reply) {
    beingAsked.remove(address);
    if (reply.orElse(null) instanceof NodeReply.Status(NodeStatus status)
        && status.cluster() == cluster) {
      settled.add(status.node());
      if (status.mapVersion() > mapVersionHeardOf) {
        mapVersionHeardOf = status.mapVersion();
        newestMapAddress = address;
      }
      for (NodeStatus.Replica replica : status.replicas()) {
        Map<Integer, Long> epochs =
            votersHeardOf.computeIfAbsent(replica.group(), _ -> new TreeMap<>());
        replica.voters().forEach(voter -> epochs.merge(voter, replica.targetEpoch(), Math::max));
      }
    } else if (reply.isPresent()) {
      vacant.add(address);
    }
    if (reply.isPresent()) {
      unheard.remove(address);
      if (awaited().isEmpty()) {
        beat();
      }
    }
  }

  /**
   * Whether some voter may have joined after this log ends. A replica that was dropped never hears
   * of that, and names earlier ones. A learner that this log knows of is asked in the election,
   * which tells whose log is the later.
   */
  private boolean isOutgrown(Group group) {
    var others =
        votersHeardOf.getOrDefault(group, Map.of()).entrySet().stream()
            .filter(heard -> heard.getKey() != self);
    if (hasAcceptedLoss(group)) {
      // What is left of this log may show any earlier members, so the map is the measure.
      Placement at = feed.map().placement(group).orElseThrow();
      return others.anyMatch(
          heard -> at.holds(heard.getKey()) && heard.getValue() >= at.settledEpoch());
    }
    GroupStatus own = host.status(group).orElseThrow();
    return others
        .filter(heard -> !own.learners().contains(heard.getKey()))
        .anyMatch(heard ->
            heard.getValue() > own.targetEpoch()
                || (heard.getValue() == own.targetEpoch()
                    && own.target().contains(heard.getKey())));
  }

  private boolean isLone(Group group) {
    Optional<GroupStatus> status = host.status(group);
    return status.isPresent()
        && !status.get().sure()
        && (status.get().voters().equals(List.of(self))
            || isSettledAlone(group)
            || hasAcceptedLoss(group));
  }

  private boolean isSettledAlone(Group group) {
    return feed.map()
        .placement(group)
        .filter(it -> it.settled() && it.replicas().equals(List.of(self)))
        .isPresent();
  }

  Optional<String> problem() {
    Set<String> awaited = awaited();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "its disk may be a copy from before the cluster grew, so it waits to hear from %s; start those%s"
                .formatted(
                    String.join(", ", awaited),
                    unheard.isEmpty()
                        ? ", even on an empty disk"
                        : ", or start it without them in --join"));
  }

  private boolean hasAcceptedLoss(Group group) {
    return host.losses(group).filter(Losses::hasAcceptedLoss).isPresent();
  }
}
