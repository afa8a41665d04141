package blackboard.core.agent;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Keeps an old copy of a one-node cluster's disk from starting a second history.
 *
 * <p>An unsure replica needs every voter's consent to lead, which proves nothing if its disk says
 * that it is the only voter: the group may have grown since. Such a replica waits long enough for
 * running peers to dial it, and then until those and the nodes that it was told to join have
 * answered, and for good if one of them knows of other voters. The others know nothing of a space
 * that has been dropped since, so a partition's replica also waits for a map as new as theirs.
 */
final class LoneVoters {
  /** Running peers dial a node that they have lost at least once a second. */
  private static final int LISTENING_MILLIS = 1300;

  private final int self;
  private final long cluster;
  private final Network network;
  private final Host host;
  private final Supplier<ClusterMap> map;
  private final long callMillis;
  private final Set<String> unheard = new TreeSet<>();
  private final Set<String> beingAsked = new TreeSet<>();
  private final Map<Group, Set<Integer>> votersHeardOf = new TreeMap<>();
  private final Set<Group> held = new TreeSet<>();
  private final Set<String> callers = new TreeSet<>();
  private long mapVersionHeardOf;
  private boolean listening;

  LoneVoters(
      int self,
      long cluster,
      NodeConfig config,
      Network network,
      Host host,
      Supplier<ClusterMap> map) {
    this.map = map;
    this.self = self;
    this.cluster = cluster;
    this.network = network;
    this.host = host;
    callMillis = config.tuning().callMillis();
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

  /** Call it in the turn in which the replica opens. */
  void opened(Group group) {
    if (isLone(group)) {
      held.add(group);
      host.allowLeadingAlone(group, false);
      beat();
    }
  }

  void beat() {
    held.removeIf(group -> !isLone(group) || release(group));
    for (String address : held.isEmpty() ? Set.<String>of() : unheard) {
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

  private boolean release(Group group) {
    boolean safe = !listening && unheard.isEmpty() && !isOutgrown(group) && !mayBeDropped(group);
    host.allowLeadingAlone(group, safe);
    return safe;
  }

  private void heard(String address, Optional<NodeReply> reply) {
    beingAsked.remove(address);
    if (reply.orElse(null) instanceof NodeReply.Status(NodeStatus status)
        && status.cluster() == cluster) {
      mapVersionHeardOf = Math.max(mapVersionHeardOf, status.mapVersion());
      for (NodeStatus.Replica replica : status.replicas()) {
        votersHeardOf
            .computeIfAbsent(replica.group(), _ -> new TreeSet<>())
            .addAll(replica.voters());
      }
    }
    if (reply.isPresent() && unheard.remove(address) && unheard.isEmpty()) {
      beat();
    }
  }

  /** A learner that it knows of is asked in its election, which tells whose log is the later. */
  private boolean isOutgrown(Group group) {
    List<Integer> learners = host.status(group).orElseThrow().learners();
    return votersHeardOf.getOrDefault(group, Set.of()).stream()
        .anyMatch(voter -> voter != self && !learners.contains(voter));
  }

  private boolean mayBeDropped(Group group) {
    return !group.equals(Group.CONTROL)
        && (map.get().version() < mapVersionHeardOf || map.get().placement(group).isEmpty());
  }

  private boolean isLone(Group group) {
    Optional<GroupStatus> status = host.status(group);
    return status.isPresent()
        && !status.get().sure()
        && status.get().voters().equals(List.of(self));
  }

  Optional<String> problem() {
    return held.isEmpty() || unheard.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "its disk may be a copy from before the cluster grew, so it waits to hear from %s; start those, or start it without them in --join"
                .formatted(String.join(", ", unheard)));
  }
}
