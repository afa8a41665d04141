package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.mesh.Handshake;
import blackboard.core.mesh.Peers;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for a named token through detours, outages and losses. */
class NamedTokensTest {
  record Box(long id) {}

  private static final Program STORE =
      rules -> rules.bag(Box.class, rules.hashed(Long.class), Box::id);
  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);

  private final Script script = AcceptedLossTest.unaudited(3, 1, STORE);
  private final SimNode node = script.cluster.node(3);
  private final byte[] kept = add("kept");
  private final byte[] revoked = add("revoked");

  @Test
  void aDetourLendsNoneOfItsNodesRightsAndEndsWithItsToken() {
    byte[] drop =
        Codec.of(ControlRequest.class).encode(new ControlRequest.DropSpace(1, script.spec.id()));
    List<String> heard =
        knock(
            revoked,
            onward(),
            ping(),
            ENVELOPES.encode(new Envelope.ToLeader(1, script.clusterId(), Group.CONTROL, drop)));
    assertThat(heard).containsExactlyInAnyOrder("Answer", "Denied");

    revoke();
    assertThat(heard).endsWith("closed");
  }

  @Test
  void aTokensHolderCannotPoseAsANodeNorLogInAgain() {
    var peer = script.cluster.node(2).status().orElseThrow().self();
    long session = Speaks.drawSession(script.world.dice().fork());
    byte[] toNear =
        new Handshake.Hello(script.clusterId(), peer, 3, Peers.UNKNOWN, session).frame();
    byte[] toFar = new Handshake.Hello(script.clusterId(), peer, 1, Peers.UNKNOWN, session).frame();

    assertThat(knock(kept, toNear)).containsExactly("closed");
    assertThat(knock(kept, onward(), toNear)).containsExactly("closed");
    assertThat(knock(kept, onward(), toFar)).containsExactly("closed");
    assertThat(knock(kept, onward(), revoked, ping())).containsExactly("closed");
    assertThat(knock(toNear)).contains("Handshake");
  }

  @Test
  void aLoneSurvivorJudgesByItsDiskAfterAPowerCut() {
    revoke();
    script.cluster.nodes().forEach(SimNode::cutPower);
    node.start();
    script.runFor(20 * SECONDS);

    assertThat(knock(kept, ping())).containsExactly("Answer");
    assertThat(knock(revoked, ping())).containsExactly("Barred", "closed");
  }

  @Test
  void aNodeThatSleptThroughARevocationNeverAcceptsTheToken() {
    node.kill();
    revoke();
    node.start();

    List<List<String>> attempts = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      attempts.add(send(revoked, ping()));
      script.runFor(SECONDS / 1000);
    }
    assertThat(attempts.stream().flatMap(List::stream)).contains("Barred").doesNotContain("Answer");
  }

  @Test
  void aNodeThatHasNotHeardOfATokenDoesNotCallItRevoked() {
    Runnable heal = script.isolate(node);
    byte[] late = add("late");
    assertThat(knock(late, ping())).containsExactly("closed");

    heal.run();
    script.runFor(10 * SECONDS);
    assertThat(knock(late, ping())).containsExactly("Answer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsRemovedBehindACutIsListedUntilItsLeasesHaveEnded(boolean restarts) {
    var _ = script.isolate(node);
    script.runFor(60 * SECONDS);
    script.await(script.clients.change(new ControlRequest.Remove(3, List.of(3), false)));
    script.runFor(60 * SECONDS);
    revoke();
    assertThat(leaderMap().member(3)).isEmpty();
    List<String> open = knock(revoked, ping());

    for (int minutes = 10; minutes <= 130; minutes += 10) {
      if (restarts) {
        node.kill();
        node.start();
      }
      script.runFor(600 * SECONDS);
      if (minutes <= 120) assertThat(leaderMap().roll().departures()).hasSize(1);
      assertThat(leasesForAnHour()).as("minute " + minutes).isEqualTo(minutes <= 50);
      assertThat(knock(revoked, ping())).containsExactly(minutes <= 50 ? "Answer" : "closed");
    }
    assertThat(open).as("a lapse is no revocation").containsExactly("Answer", "closed");
    script.runFor(300 * SECONDS);
    assertThat(leaderMap().roll().departures()).isEmpty();
  }

  @Test
  void aNodesLeaseReturnsWithItsCluster() {
    script.cluster.nodes().forEach(SimNode::kill);
    script.runFor(7200 * SECONDS);
    node.start();
    script.runFor(60 * SECONDS);
    assertThat(knock(kept, ping())).containsExactly("closed");
    script.cluster.node(1).start();
    script.runFor(10 * SECONDS);
    assertThat(knock(kept, ping())).containsExactly("Answer");
    script.runFor(4000 * SECONDS);
    assertThat(knock(kept, ping())).containsExactly("Answer");
  }

  private ClusterMap leaderMap() {
    return script.cluster.map().orElseThrow();
  }

  /** A new service gets its lease only once the node has saved it. */
  private boolean leasesForAnHour() {
    var beat = new NodeRequest.ServiceBeat(7, Long.MAX_VALUE, 3_600_000);
    script.await(script.clients.operator().node(node.address(), beat));
    script.runFor(SECONDS);
    return ((NodeReply.OwnersDigest)
            script.await(script.clients.operator().node(node.address(), beat)))
        .isLeased();
  }

  @Test
  void anAcceptedLossKeepsWhatTheSurvivorHadSaved() {
    revoke();
    node.kill();
    byte[] lost = add("lost");
    AcceptedLossTest.loseAllBut(script, node);

    assertThat(knock(kept, ping())).containsExactly("Answer");
    assertThat(knock(revoked, ping())).containsExactly("Barred", "closed");
    assertThat(knock(lost, ping())).containsExactly("Barred", "closed");
  }

  @Test
  void aReaderMayAskWhatASpaceRunsButForgoNothing() {
    assertThat(knock(kept, ping(), forgo(0))).hasSize(2).doesNotContain("Denied", "closed");
    assertThat(knock(kept, ping(), forgo(2))).contains("Denied");
  }

  private byte[] forgo(int revision) {
    byte[] body = Codec.of(Request.class).encode(new Request.Forgo(revision, ""));
    return ENVELOPES.encode(
        new Envelope.ToLeader(1, script.clusterId(), script.partition(0), body));
  }

  /** Gives the frame that logs in with a new token. */
  private byte[] add(String name) {
    String secret = Token.digest(name);
    var grant = new Grant(name, Role.READ, List.of(), Token.digest(secret));
    var done =
        (ControlReply.Done)
            script.await(
                script.clients.change(new ControlRequest.AddToken(name.hashCode(), grant)));
    script.runFor(2 * SECONDS);
    return ENVELOPES.encode(
        new Envelope.Login(new Token(script.clusterId(), done.mapVersion(), secret).text()));
  }

  private void revoke() {
    script.await(script.clients.change(new ControlRequest.RevokeToken(2, "revoked")));
    script.runFor(2 * SECONDS);
  }

  private byte[] ping() {
    byte[] body = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(Long.MAX_VALUE));
    return ENVELOPES.encode(new Envelope.ToNode(Speaks.CALL, script.clusterId(), body));
  }

  private byte[] onward() {
    return ENVELOPES.encode(new Envelope.Onward(script.clusterId(), 1));
  }

  private List<String> knock(byte[]... frames) {
    List<String> heard = send(frames);
    script.runFor(SECONDS);
    return heard;
  }

  /** The list goes on growing by the kind of each frame that comes back. */
  private List<String> send(byte[]... frames) {
    List<String> heard = new ArrayList<>();
    Network.Connection connection =
        script.clients.process.connect(
            node.address(),
            new Network.Receiver() {
              @Override
              public void frame(Network.Connection from, ByteBuffer frame) {
                heard.add(
                    Handshake.isHandshake(frame)
                        ? "Handshake"
                        : ENVELOPES.decode(frame).getClass().getSimpleName());
              }

              @Override
              public void closed(Network.Connection from, String reason) {
                heard.add("closed");
              }
            });
    for (byte[] frame : frames) connection.send(frame);
    return heard;
  }
}
