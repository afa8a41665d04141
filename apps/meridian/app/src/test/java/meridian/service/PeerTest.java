package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Address;
import blackboard.net.Fatal;
import blackboard.net.Listener;
import blackboard.net.NioNetwork;
import blackboard.wire.FormatLevel;
import blackboard.wire.Network;
import java.nio.ByteBuffer;
import java.util.Optional;
import meridian.rules.Outpost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerTest {
  /** It knows only the last release's version, and goes on saying which run it has. */
  private static final class OldService implements Network.Receiver {
    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {
      if (Talk.CODEC.decode(frame) instanceof Talk.Hello hello
          && hello.version() == Talk.versionAt(FormatLevel.FLOOR)) {
        from.send(Talk.CODEC.encode(new Talk.Shown(7)));
      } else {
        from.close();
      }
    }

    @Override
    public void closed(Network.Connection broken, String reason) {}
  }

  @Test
  void aServiceOfTheLastReleaseIsDownOnceTheUpgradeIsFinalized() throws Exception {
    try (var network = NioNetwork.start("peers", Optional.empty(), Fatal::failed)) {
      Listener listener = network.bind(new Address("127.0.0.1", 0));
      var outpost = new Outpost(1, 0, 2, "", "127.0.0.1:" + listener.address().port(), 1);
      var peer = new Peer(outpost, network, 2, () -> {});
      network.execute(() -> {
        listener.accept(new OldService());
        peer.tick(true, Talk.versionAt(FormatLevel.FLOOR));
      });
      while (!peer.isUp()) {
        Thread.sleep(5);
      }

      // One tick is too few for its silence to count.
      network.execute(() -> peer.tick(true, Talk.versionAt(FormatLevel.NEWEST)));

      while (peer.isUp()) {
        Thread.sleep(5);
      }
      assertThat(peer.hasReached(7)).isFalse();
    }
  }
}
