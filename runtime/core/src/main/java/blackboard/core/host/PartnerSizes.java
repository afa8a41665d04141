package blackboard.core.host;

import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The limits of other nodes' accounts, which are asked for only when somebody wants to know. */
final class PartnerSizes {
  /** A node may start again with another heap. */
  private static final long ASKING_GAP_NANOS = 1_000_000_000L;

  private final Owner owner;
  private final LongSupplier nanos;
  private final Map<Integer, Long> limits = new HashMap<>();
  private final Map<Integer, Long> askedNanos = new HashMap<>();

  PartnerSizes(Owner owner, LongSupplier nanos) {
    this.owner = owner;
    this.nanos = nanos;
  }

  Optional<Long> limitBytes(int node) {
    return Optional.ofNullable(limits.get(node));
  }

  void askIfDue(int node) {
    long now = nanos.getAsLong();
    Long last = askedNanos.get(node);
    if (last != null && now - last < ASKING_GAP_NANOS) {
      return;
    }
    askedNanos.put(node, now);
    owner.ask(
        node,
        new NodeRequest.GetStatus(),
        reply -> {
          if (reply instanceof NodeReply.Status(NodeStatus status)) {
            limits.put(node, status.memory().limitBytes());
          }
        });
  }
}
