package blackboard.core.agent;

import blackboard.core.health.Health;
import blackboard.core.host.Host;
import blackboard.core.host.Outcome;
import blackboard.core.limits.Tuning;
import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks the nodes that share a group with this one for their status, as an operator's command would.
 */
final class PartnerSurvey {
  private static final int ANSWER_MILLIS = 1000;
  private static final int GAP_MILLIS = 500;

  /** A large cluster has no time to spare for the many connections of a node without links. */
  private static final int LARGE_GAP_MILLIS = 5000;

  private final int self;
  private final Network network;
  private final Host host;
  private final Tuning tuning;
  private final Supplier<ClusterMap> maps;
  private final Supplier<NodeStatus> ownStatus;
  private boolean asking;
  private long endedNanos;
  private boolean closed;

  PartnerSurvey(
      int self,
      Network network,
      Host host,
      Tuning tuning,
      Supplier<ClusterMap> maps,
      Supplier<NodeStatus> ownStatus) {
    this.self = self;
    this.network = network;
    this.host = host;
    this.tuning = tuning;
    this.maps = maps;
    this.ownStatus = ownStatus;
    endedNanos = network.nanos() - LARGE_GAP_MILLIS * 1_000_000L;
  }

  /** The other nodes that hold one of a node's groups. */
  static Set<Integer> partnersOf(int node, ClusterMap map) {
    Set<Integer> partners = new TreeSet<>();
    map.forEachGroup((_, at) -> partners.addAll(at.holds(node) ? at.holders() : List.of()));
    partners.remove(node);
    return partners;
  }

  /**
   * Starts a survey, unless one is under way or has just ended. Its result is true only of this
   * node's own groups, and comes with this node's own status.
   */
  void askIfDue(BiConsumer<Health, NodeStatus> then) {
    ClusterMap map = maps.get();
    boolean isCostly = tuning.isLarge(map) && host.withdrawal().isPresent();
    long gapMillis = isCostly ? LARGE_GAP_MILLIS : GAP_MILLIS;
    if (asking || network.nanos() - endedNanos < gapMillis * 1_000_000) {
      return;
    }
    asking = true;
    Set<Integer> awaited = partnersOf(self, map);
    List<NodeStatus> answers = new ArrayList<>();
    if (awaited.isEmpty()) {
      finish(map, answers, then);
    }
    for (int node : List.copyOf(awaited)) {
      ask(
          node,
          map,
          body -> {
            if (body.map(Codec.of(NodeReply.class)::decode).orElse(null)
                instanceof NodeReply.Status(NodeStatus status)) {
              answers.add(status);
            }
            awaited.remove(node);
            if (awaited.isEmpty()) {
              finish(map, answers, then);
            }
          });
    }
  }

  /** The links go round a cut. A node that has withdrawn has none, and calls as a client. */
  private void ask(int node, ClusterMap map, Consumer<Optional<byte[]>> then) {
    byte[] question = Codec.of(NodeRequest.class).encode(new NodeRequest.GetStatus());
    if (host.withdrawal().isPresent()) {
      String address = map.member(node).orElseThrow().address();
      var call = new Envelope.ToNode(1, map.cluster(), question);
      DirectCall.make(network, address, call, ANSWER_MILLIS, then);
    } else {
      host.callNode(
          node,
          question,
          ANSWER_MILLIS,
          outcome ->
              then.accept(
                  outcome instanceof Outcome.Answered(byte[] body)
                      ? Optional.of(body)
                      : Optional.empty()));
    }
  }

  void close() {
    closed = true;
  }

  private void finish(
      ClusterMap map, List<NodeStatus> answers, BiConsumer<Health, NodeStatus> then) {
    if (!closed) {
      asking = false;
      endedNanos = network.nanos();
      NodeStatus own = ownStatus.get();
      answers.add(own);
      then.accept(Health.of(map, answers), own);
    }
  }
}
