package blackboard.core.agent;

import blackboard.core.health.Health;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks the nodes that share a group with this one for their status, as an operator's command would.
 * It calls as a client, so it works while the node has withdrawn, and is no sign of life.
 */
final class PartnerSurvey {
  private static final int ANSWER_MILLIS = 1000;
  private static final int GAP_MILLIS = 500;

  /** In a large cluster, hundreds of nodes may be asking. */
  private static final int LARGE_GAP_MILLIS = 5000;

  private final int self;
  private final Network network;
  private final Tuning tuning;
  private final Supplier<ClusterMap> maps;
  private final Supplier<NodeStatus> ownStatus;
  private boolean resting;
  private boolean closed;

  PartnerSurvey(
      int self,
      Network network,
      Tuning tuning,
      Supplier<ClusterMap> maps,
      Supplier<NodeStatus> ownStatus) {
    this.self = self;
    this.network = network;
    this.tuning = tuning;
    this.maps = maps;
    this.ownStatus = ownStatus;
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
   * node's own groups.
   */
  void askIfDue(Consumer<Health> then) {
    if (resting) {
      return;
    }
    resting = true;
    ClusterMap map = maps.get();
    Set<Integer> awaited = partnersOf(self, map);
    List<NodeStatus> answers = new ArrayList<>();
    if (awaited.isEmpty()) {
      finish(map, answers, then);
    }
    byte[] question = Codec.of(NodeRequest.class).encode(new NodeRequest.GetStatus());
    for (int node : List.copyOf(awaited)) {
      DirectCall.make(
          network,
          map.member(node).orElseThrow().address(),
          new Envelope.ToNode(1, map.cluster(), question),
          ANSWER_MILLIS,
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

  void close() {
    closed = true;
  }

  private void finish(ClusterMap map, List<NodeStatus> answers, Consumer<Health> then) {
    if (!closed) {
      network.schedule(tuning.isLarge(map) ? LARGE_GAP_MILLIS : GAP_MILLIS, () -> resting = false);
      answers.add(ownStatus.get());
      then.accept(Health.of(map, answers));
    }
  }
}
