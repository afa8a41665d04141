package blackboard.core.agent;

import blackboard.core.control.Tree;
import blackboard.core.host.Host;
import blackboard.core.host.Outcome;
import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.function.Consumer;

/** An agent's calls to the control group and to other nodes. A failure comes back as a refusal. */
final class AgentCalls {
  /** Maps that disagree could make a cycle of parents. */
  private static final int MAX_HOPS = 16;

  private final Host host;
  private final long timeoutMillis;
  private int upstream = Tree.ROOT;

  AgentCalls(Host host, Tuning tuning) {
    this.host = host;
    timeoutMillis = tuning.callMillis();
  }

  /** Names the node that reports go through: the parent, for as long as it answers. */
  void setUpstream(int node) {
    upstream = node;
  }

  /** Whether the node has withdrawn, so that these calls reach no other. */
  boolean hasWithdrawn() {
    return host.withdrawal().isPresent();
  }

  int upstream() {
    return upstream;
  }

  /**
   * Calls the control group by way of the tree. All nodes tend to have something to say at the same
   * moment, and its leader could not open a link to each.
   */
  void report(ControlRequest request, Consumer<ControlReply> then) {
    forward(0, request, then);
  }

  void forward(int hops, ControlRequest request, Consumer<ControlReply> then) {
    if (upstream == Tree.ROOT || hops >= MAX_HOPS) {
      control(request, then);
      return;
    }
    int parent = upstream;
    node(
        parent,
        new NodeRequest.Forward(hops + 1, request),
        reply ->
            then.accept(
                reply instanceof NodeReply.Forwarded(ControlReply answer)
                    ? answer
                    : new ControlReply.Refused(
                        ControlReply.Why.NOT_YET, "no answer came by way of node " + parent)));
  }

  private void control(ControlRequest request, Consumer<ControlReply> then) {
    host.callLeader(
        Group.CONTROL,
        Codec.of(ControlRequest.class).encode(request),
        timeoutMillis,
        outcome ->
            then.accept(
                switch (outcome) {
                  case Outcome.Answered(byte[] body) -> Codec.of(ControlReply.class).decode(body);
                  case Outcome.Failed(String reason) ->
                      new ControlReply.Refused(ControlReply.Why.NOT_YET, reason);
                }));
  }

  void node(int node, NodeRequest request, Consumer<NodeReply> then) {
    host.callNode(
        node,
        Codec.of(NodeRequest.class).encode(request),
        timeoutMillis,
        outcome ->
            then.accept(
                switch (outcome) {
                  case Outcome.Answered(byte[] body) -> Codec.of(NodeReply.class).decode(body);
                  case Outcome.Failed(String reason) -> new NodeReply.Refused(reason);
                }));
  }
}
