package blackboard.core.mesh;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeReply.Verdict;
import java.nio.ByteBuffer;

/** The frames that open a connection between nodes and show that it still works. */
public sealed interface Handshake {
  /** Changes with any change to what nodes say to each other. */
  int VERSION = 4;

  /** Opens every hello. No client's frame starts with it. */
  int MAGIC = 0xFFBB_BB01;

  /**
   * The first frame from the node that connects.
   *
   * @param toSince the incarnation that it means to reach, or {@link Peers#UNKNOWN}
   * @param session drawn afresh by each process
   */
  record Hello(long cluster, Incarnation from, int to, long toSince, long session)
      implements Handshake {}

  /**
   * The answer to a hello, repeated at every beat. Nothing else travels in that direction.
   *
   * @param nextMillis when the next will follow
   * @param deaf whether the sender has given up waiting for the receiver's beats. A leader that
   *     hears its followers and is not heard would otherwise keep its callers waiting.
   * @param full why the sender has no room for more tuples, or empty
   * @param echoNanos when the receiver's last beat was sent, plus the time since it arrived; or 0
   * @param isQuiet whether a frame will bring the next forward; see {@link BeatPlan}
   */
  record Beat(
      long session,
      int nextMillis,
      boolean deaf,
      String full,
      long sentNanos,
      long echoNanos,
      Vitals vitals,
      @Since(8) boolean isQuiet)
      implements Handshake {}

  /**
   * A beat that also says how far its sender has read the connection.
   *
   * @param frames the whole frames since the hello
   * @param bytes a count that rises during a long frame too
   * @param pushesBack whether the sender has stopped reading on purpose
   */
  @Since(5)
  record Receipt(Beat beat, long frames, long bytes, boolean pushesBack) implements Handshake {}

  /**
   * A frame from the node that connects, which is answered with a beat at once. A large one shows
   * that such frames pass.
   */
  @Since(5)
  record Proof(byte[] padding) implements Handshake {}

  record Refusal(String reason) implements Handshake {}

  /** Refuses a node that is no member, which must stop acting as one. */
  record Dismissal(Verdict verdict) implements Handshake {}

  static boolean isHandshake(ByteBuffer frame) {
    return frame.remaining() >= 8 && frame.duplicate().getInt() == MAGIC;
  }

  static Handshake read(ByteBuffer frame) {
    if (!isHandshake(frame)) {
      throw new MalformedException("it does not speak Blackboard's peer protocol");
    }
    ByteBuffer rest = frame.duplicate().position(frame.position() + Integer.BYTES);
    int version = rest.getInt();
    if (version != VERSION) {
      throw new MalformedException(
          "one node speaks peer protocol %d and the other %d; run one release on both"
              .formatted(version, VERSION));
    }
    return Codec.of(Handshake.class).decode(rest);
  }

  default byte[] frame() {
    byte[] body = Codec.of(Handshake.class).encode(this);
    return ByteBuffer.allocate(8 + body.length).putInt(MAGIC).putInt(VERSION).put(body).array();
  }
}
