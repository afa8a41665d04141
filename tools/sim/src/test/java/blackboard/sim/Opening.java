package blackboard.sim;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.NodeRequest;

/** Opens a test's own connection as a client of this release does. */
final class Opening {
  private Opening() {}

  static Network.Connection connect(Script script, SimNode node, Network.Receiver receiver) {
    Network.Connection connection = script.clients.process.connect(node.address(), receiver);
    byte[] ping = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(Long.MAX_VALUE));
    var call = new Envelope.ToNode(Speaks.CALL, script.clusterId(), ping);
    connection.send(Codec.of(Envelope.class).encode(call));
    return connection;
  }

  static boolean isAnswered(Envelope heard) {
    return heard instanceof Envelope.Answer answer && answer.call() == Speaks.CALL;
  }
}
