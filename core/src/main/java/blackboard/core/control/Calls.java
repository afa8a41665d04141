package blackboard.core.control;

import blackboard.core.host.Host;
import blackboard.core.host.Outcome;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.function.Consumer;

/** An agent's calls to the control group and to other nodes. A failure comes back as a refusal. */
final class Calls {
  private final Host host;
  private final long timeoutMillis;

  Calls(Host host, Tuning tuning) {
    this.host = host;
    timeoutMillis = tuning.callMillis();
  }

  void control(ControlRequest request, Consumer<ControlReply> then) {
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
