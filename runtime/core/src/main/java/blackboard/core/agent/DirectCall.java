package blackboard.core.agent;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/** One call made as a client would, to an address whose node may be unknown. */
public final class DirectCall implements Network.Receiver {
  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);

  private final Consumer<Optional<byte[]>> then;
  private boolean over;

  private DirectCall(Consumer<Optional<byte[]>> then) {
    this.then = then;
  }

  /** Hands on the answer's body, or nothing after any other reply, a failure or the timeout. */
  public static void make(
      Network network,
      String address,
      Envelope.ToNode request,
      long timeoutMillis,
      Consumer<Optional<byte[]>> then) {
    DirectCall call = new DirectCall(then);
    Network.Connection connection = network.connect(address, call);
    connection.send(
        ENVELOPES.encode(new Envelope.ToNode(Speaks.CALL, request.cluster(), request.body())));
    network.schedule(timeoutMillis, () -> call.finish(connection, Optional.empty()));
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    finish(from, bodyOf(frame));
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
