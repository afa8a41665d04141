package blackboard.core.agent;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** One call made as a client would, to an address whose node may be unknown. */
public final class DirectCall implements Network.Receiver {
  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);

  private final Consumer<Optional<byte[]>> then;
  private final Envelope.ToNode request;

  /** The node that must first show that it is the one which answers. */
  private OptionalInt unproven;

  private boolean over;

  private DirectCall(OptionalInt node, Envelope.ToNode request, Consumer<Optional<byte[]>> then) {
    this.unproven = node;
    this.request = request;
    this.then = then;
  }

  /** Hands on the answer's body, or nothing after any other reply, a failure or the timeout. */
  public static void make(
      Network network,
      String address,
      Envelope.ToNode request,
      long timeoutMillis,
      Consumer<Optional<byte[]>> then) {
    make(network, OptionalInt.empty(), address, request, timeoutMillis, then);
  }

  /** The same, but if a node is named, any other that has its address gets no call. */
  public static void make(
      Network network,
      OptionalInt node,
      String address,
      Envelope.ToNode request,
      long timeoutMillis,
      Consumer<Optional<byte[]>> then) {
    var call = new DirectCall(node, request, then);
    Network.Connection connection = network.connect(address, call);
    call.sendNext(connection);
    network.schedule(timeoutMillis, () -> call.finish(connection, Optional.empty()));
  }

  private void sendNext(Network.Connection connection) {
    byte[] body =
        unproven.isPresent()
            ? Codec.of(NodeRequest.class).encode(new NodeRequest.GetStatus())
            : request.body();
    connection.send(ENVELOPES.encode(new Envelope.ToNode(Speaks.CALL, request.cluster(), body)));
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    Optional<byte[]> body = bodyOf(frame);
    if (unproven.isEmpty()) {
      finish(from, body);
    } else if (!over && body.map(NodeReply::senderOf).filter(unproven::equals).isPresent()) {
      unproven = OptionalInt.empty();
      sendNext(from);
    } else {
      finish(from, Optional.empty());
    }
  }

  private static Optional<byte[]> bodyOf(ByteBuffer frame) {
    try {
      return ENVELOPES.decode(frame) instanceof Envelope.Answer answer
          ? Optional.of(answer.body())
          : Optional.empty();
    } catch (MalformedException notANode) {
      return Optional.empty();
    }
  }

  @Override
  public void closed(Network.Connection connection, String reason) {
    finish(connection, Optional.empty());
  }

  private void finish(Network.Connection connection, Optional<byte[]> body) {
    if (!over) {
      over = true;
      connection.close();
      then.accept(body);
    }
  }
}
