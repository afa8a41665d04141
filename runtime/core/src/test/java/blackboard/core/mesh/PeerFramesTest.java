package blackboard.core.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.Damage;
import blackboard.core.log.Entry;
import blackboard.core.mesh.PeerMessage.ForReplica;
import blackboard.core.mesh.PeerMessage.Post;
import blackboard.core.raft.Members;
import blackboard.core.raft.Message;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Output;
import blackboard.wire.control.Incarnation;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerFramesTest {
  private static final Group GROUP = new Group(3, 17);

  @Test
  void aBatchComesBackWholeAndADamagedOneIsReadOrRefused() {
    var entries = List.of(new Entry(4, 0, new byte[9]), new Entry(5, 1, new byte[3000]));
    var post = new Post(GROUP, new Group(3, 2), 7, 1, 20, new byte[2500]);
    List<PeerMessage> messages =
        List.of(
            new ForReplica(GROUP, new Message.Append(5, 10, 4, 9, 2, 3, true, false, entries)),
            post,
            new PeerMessage.Relayed(9, post),
            new PeerMessage.Relayed(9, new PeerMessage.Hint(GROUP, 2)),
            new ForReplica(GROUP, new Message.ImageOffer(5, 1, 10, 4, Members.NONE)),
            new ForReplica(GROUP, new Message.ImagePiece(1, 0, false, new byte[20])),
            new PeerMessage.Enveloped(new Envelope.ToLeader(1, 7, GROUP, new byte[5])));
    var batch = new PeerFrame();
    messages.forEach(batch::add);
    var frame = new Output();
    for (byte[] part : batch.take()) {
      frame.raw(part);
    }
    assertThat(PeerFrame.read(ByteBuffer.wrap(frame.toArray())))
        .usingRecursiveComparison()
        .isEqualTo(messages);
    Damage.assertSurvives(frame.toArray(), bytes -> PeerFrame.read(ByteBuffer.wrap(bytes)));
  }

  @Test
  void aDamagedHelloIsReadOrRefused() {
    Damage.assertSurvives(
        new Handshake.Hello(-1, new Incarnation(2, 0, "a:1", List.of(5L), 3), 3, 0, 4).frame(),
        bytes -> Handshake.read(ByteBuffer.wrap(bytes)));
  }
}
