package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A service that has been granted a lease is listed somewhere until that has ended. */
class ServiceLeasesTest {
  record Box(long id) {}

  private static final Program STORE =
      rules -> rules.bag(Box.class, rules.hashed(Long.class), Box::id);
  private static final long SERVICE = 7;
  private static final long LEASE_MILLIS = 120_000;

  private final Script script = new Script(3, 1, STORE);
  private final SimNode grantor = script.cluster.node(1);

  @Test
  void aLeaseOutlivesAPowerCutRightAfterItsGrant() {
    lease();
    script.cluster.nodes().forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);

    script.runFor(100 * SECONDS);
    assertThat(listedAt(grantor)).containsExactly(SERVICE);
    script.runFor(200 * SECONDS);
    assertThat(listedAt(grantor)).isEmpty();
  }

  @Test
  void aNodeThatLostItsDiskCopiesTheListFromTheOthers() {
    lease();
    SimNode emptied = script.cluster.node(2);
    emptied.kill();
    emptied.disk.restore(Map.of());
    emptied.start();
    script.runFor(20 * SECONDS);

    assertThat(listedAt(emptied)).containsExactly(SERVICE);
  }

  @Test
  void aServiceThatWasNotListedNeedsTheNewestMap() {
    long before = version();
    var grant = new Grant("new", Role.READ, List.of(), Token.digest("new"));
    script.await(script.clients.change(new ControlRequest.AddToken(1, grant)));
    script.runFor(2 * SECONDS);

    for (int i = 0; i < 10; i++) {
      assertThat(isLeased(before)).isFalse();
      script.runFor(SECONDS / 4);
    }
    lease();
  }

  private void lease() {
    script.runFor(5 * SECONDS);
    for (int beats = 0; !isLeased(version()); beats++) {
      assertThat(beats).isLessThan(10_000);
    }
  }

  private long version() {
    return script.cluster.map().orElseThrow().version();
  }

  private boolean isLeased(long have) {
    var beat = new NodeRequest.ServiceBeat(SERVICE, have, LEASE_MILLIS);
    return ((NodeReply.OwnersDigest) ask(grantor, beat)).isLeased();
  }

  private List<Long> listedAt(SimNode node) {
    var all = (NodeReply.Services) ask(node, new NodeRequest.GetServices());
    return all.services().stream().map(NodeReply.Service::id).toList();
  }

  private NodeReply ask(SimNode node, NodeRequest request) {
    return script.await(script.clients.operator().node(node.address(), request));
  }
}
