package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static blackboard.wire.FormatLevel.FLOOR;
import static blackboard.wire.FormatLevel.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Outcome;
import blackboard.core.host.Outcome.Answered;
import blackboard.core.host.Outcome.Failed;
import blackboard.core.mesh.Handshake;
import blackboard.sim.HostCluster.Member;
import blackboard.wire.Envelope;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.Incarnation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hosts with real storage and a toy machine, on the simulator's network and disks. */
class HostTest {
  private final HostCluster cluster = new HostCluster(1, 4, _ -> {});
  private final Timeline timeline = cluster.world.timeline();
  private final Group group = cluster.found(List.of(1, 2, 3));
  private long lastNumber;

  HostTest() {
    write(1);
    cluster.await(() -> cluster.isWhole(group), 1000);
  }

  static LongStream seeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneHistorySurvivesFaultsAndMoves(long seed) {
    new HostStorm(seed, _ -> {}).run();
  }

  @BeforeEach
  void startAtTheLowestLevel() {
    cluster.level = FLOOR;
  }

  @Test
  void theFirstFounderLeads() {
    assertThat(cluster.leader(group)).isEqualTo(1);
  }

  @Test
  void writesResumeAtOnceWhenTheLeaderIsKilled() {
    cluster.node(1).kill();
    assertThat(cluster.call(4, group, 99, 300)).isInstanceOf(Answered.class);
  }

  @Test
  void writesResumeWithinTwoSecondsWhenTheLeaderFallsSilent() {
    cluster.node(1).losePower();
    assertThat(cluster.call(4, group, 99, 2000)).isInstanceOf(Answered.class);
  }

  @Test
  void aPauseOfEveryNodeCausesNoElection() {
    long term = status(1).term();
    cluster.nodes.forEach(node -> node.process.pause());
    timeline.runFor(10 * SECONDS);
    cluster.nodes.forEach(node -> node.process.resume());
    timeline.runFor(3 * SECONDS);
    assertThat(status(1).term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatKeepsBeingStarvedIsGivenMoreTime() {
    long term = status(1).term();
    for (int i = 0; i < 20; i++) {
      Member leader = cluster.node(cluster.leader(group));
      leader.process.pause();
      timeline.runFor(1500 * MILLIS);
      leader.process.resume();
      timeline.runFor(1000 * MILLIS);
    }
    assertThat(status(1).term() - term).isLessThan(10);
  }

  @Test
  void groupsAtRestAddNoWork() {
    // With a leader on a second node, every pair of the three already has a link.
    cluster.found(List.of(2, 3, 1));
    long withTwo = eventsAtRest();
    for (int i = 0; i < 100; i++) {
      cluster.found(List.of(1, 2, 3));
    }
    assertThat(eventsAtRest()).isLessThan(withTwo * 11 / 10);
  }

  @Test
  void aRefusalNamesTheReplicasThatAreDown() {
    cluster.node(2).kill();
    cluster.node(3).kill();
    assertThat(cluster.call(1, group, 99, 3000))
        .isEqualTo(new Failed("1 of 3 replicas reachable; reconnect or restart node 2 or node 3"));
    assertThat(status(1).waitingFor()).containsExactly(2, 3);
  }

  @Test
  void aReplicaThatTheLogHasLeftBehindCatchesUpAndCanLead() {
    cluster.node(3).kill();
    write(1500);
    assertThat(cluster.node(1).storage.group(group).firstIndex()).isGreaterThan(100);
    cluster.node(3).start();
    assertThat(cluster.await(() -> cluster.isWhole(group), 5000)).isTrue();
    cluster.node(1).process.execute(() -> cluster.node(1).host.transfer(group, 3));
    assertThat(cluster.await(() -> cluster.leader(group) == 3, 500)).isTrue();
    write(1);
  }

  @Test
  void anOldDiskThatIsKilledWhileCatchingUpStaysUnsureAndAnswersNobody() {
    Member restored = cluster.node(2);
    Map<String, byte[]> old = restored.disk.copy();
    cluster.node(3).kill();
    write(5);
    restored.kill();
    restored.disk.restore(old);
    restored.start();
    timeline.runFor(100 * MILLIS);
    restored.kill();
    restored.start();
    assertThat(restored.storage.doubt()).as("its new witness matches").isEmpty();

    cluster.node(1).kill();
    cluster.node(3).start();
    assertThat(cluster.call(3, group, 99, 5000)).isInstanceOf(Failed.class);
    assertThat(status(3).reason()).contains("restart node 1", "cluster remove");
    Envelope read = new Envelope.ToReplica(1, 7, group, ListMachine.encode(0));
    assertThat(knock(restored, opening(NEWEST), Codec.of(Envelope.class).encode(read)))
        .singleElement()
        .isInstanceOf(Envelope.Redirect.class);

    cluster.node(1).start();
    assertThat(cluster.await(() -> cluster.isWhole(group), 5000)).isTrue();
  }

  @Test
  void aRedirectSaysWhetherTheCallMayStillTakeEffect() {
    byte[] write =
        Codec.of(Envelope.class).encode(new Envelope.ToLeader(1, 7, group, ListMachine.encode(99)));
    assertThat(knock(cluster.node(2), opening(NEWEST), write))
        .containsExactly(new Envelope.Redirect(1, 1, "", false));

    cluster.node(2).kill();
    cluster.node(3).kill();
    List<Object> heard = knock(cluster.node(1), opening(NEWEST), write);
    timeline.runFor(10 * SECONDS);
    assertThat(heard).singleElement().hasFieldOrPropertyWithValue("wasAdmitted", true);
  }

  @Test
  void aGroupOfOneSurvivesAPowerCut() {
    Group alone = cluster.found(List.of(4));
    assertThat(cluster.call(4, alone, 7, 1000)).isInstanceOf(Answered.class);
    cluster.node(4).losePower();
    cluster.node(4).start();
    Outcome length = cluster.call(4, alone, 0, 1000);
    assertThat(ListMachine.decode(((Answered) length).body())).isEqualTo(1);
  }

  @Test
  void aGroupFormsThoughItsFirstFounderIsDead() {
    Group late = cluster.found(List.of(4, 2, 3));
    cluster.node(4).kill();
    assertThat(cluster.call(2, late, 7, 2000)).isInstanceOf(Answered.class);
  }

  @Test
  void badBytesCloseOnlyTheirConnection() {
    Envelope senseless = new Envelope.ToLeader(1, 7, group, new byte[1]);
    assertThat(knock(cluster.node(1), new byte[] {99, 1, 2})).containsExactly("closed");
    assertThat(knock(cluster.node(1), opening(NEWEST), Codec.of(Envelope.class).encode(senseless)))
        .containsExactly("closed");
    byte[] hello = hello(7, 4, 1, NEWEST, "node4:1").frame();
    assertThat(knock(cluster.node(1), hello, new byte[] {9, 0, 0, 0, 1})).contains("closed");
    write(1);
  }

  @Test
  void aNodeOfAnotherClusterIsRefused() {
    assertThat(knock(cluster.node(1), hello(8, 2, 1, NEWEST, "far:1").frame()))
        .contains(new Handshake.Refusal("the node at node1:1 belongs to another cluster"));
  }

  @Test
  void whatFollowsARefusedHelloIsNotTakenForAClientsCall() {
    byte[] call =
        Codec.of(Envelope.class).encode(new Envelope.ToLeader(1, 7, new Group(9, 9), new byte[1]));
    assertThat(knock(cluster.node(1), hello(7, 2, 3, NEWEST, "node2:1").frame(), call))
        .containsExactly(new Handshake.Refusal("the node at node1:1 is node 1"));
  }

  @Test
  void onceTheLevelHasRisenProcessesOfTheEarlierReleaseAreShutOut() {
    byte[] write =
        Codec.of(Envelope.class).encode(new Envelope.ToLeader(1, 7, group, ListMachine.encode(99)));
    cluster.node(4).kill();
    cluster.level = FLOOR;
    List<Object> oldClient = knock(cluster.node(2), opening(FLOOR), write);
    List<Object> oldNode = knock(cluster.node(2), hello(7, 4, 2, FLOOR, "node4:1").frame());
    assertThat(cluster.node(2).host.oldClients()).hasSize(1);
    assertThat(oldNode).hasOnlyElementsOfType(Handshake.Receipt.class);

    cluster.level = NEWEST;
    cluster.node(2).host.reviewPeers();
    timeline.runFor(100 * MILLIS);

    String why = Speaks.refusal(FLOOR, NEWEST);
    assertThat(oldClient).endsWith("closed");
    assertThat(oldNode).endsWith("closed");
    assertThat(knock(cluster.node(1), opening(FLOOR), write))
        .containsExactly(new Envelope.Barred(7, why), new Envelope.Barred(7, why));
    assertThat(knock(cluster.node(1), hello(7, 4, 1, FLOOR, "node4:1").frame()))
        .containsExactly(new Handshake.Refusal(why));
    cluster.node(4).start();
    write(1);
  }

  private GroupStatus status(int node) {
    return cluster.node(node).status(group).orElseThrow();
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(cluster.call(4, group, ++lastNumber, 2000)).isInstanceOf(Answered.class);
    }
  }

  private long eventsAtRest() {
    timeline.runFor(60 * SECONDS);
    long before = timeline.eventCount();
    timeline.runFor(60 * SECONDS);
    return timeline.eventCount() - before;
  }

  /** Sends frames on a new connection, and gives all that comes back. */
  private List<Object> knock(Member node, byte[]... frames) {
    List<Object> heard = new ArrayList<>();
    Network.Receiver receiver =
        new Network.Receiver() {
          @Override
          public void frame(Network.Connection from, ByteBuffer frame) {
            Object said =
                Handshake.isHandshake(frame)
                    ? Handshake.read(frame)
                    : Codec.of(Envelope.class).decode(frame);
            boolean answersOpening = said instanceof Envelope.Answer answer && answer.call() < 0;
            if (!answersOpening) heard.add(said);
          }

          @Override
          public void closed(Network.Connection connection, String reason) {
            heard.add("closed");
          }
        };
    Network.Connection connection =
        new SimProcess("visitor:1", cluster.world, _ -> {}).connect(node.address(), receiver);
    for (byte[] frame : frames) {
      connection.send(frame);
    }
    timeline.runFor(500 * MILLIS);
    return heard;
  }

  private static byte[] opening(FormatLevel speaks) {
    return Codec.of(Envelope.class).encode(new Envelope.ToNode(-speaks.number(), 7, new byte[1]));
  }

  private static Handshake hello(
      long cluster, int from, int to, FormatLevel speaks, String address) {
    long session = (long) -speaks.number() << (Long.SIZE - Byte.SIZE);
    var self = new Incarnation(from, 0, address, List.of(), 0);
    return new Handshake.Hello(cluster, self, to, 0, session);
  }
}
