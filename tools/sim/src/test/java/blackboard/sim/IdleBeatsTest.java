package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Limits;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.PeerMessage;
import blackboard.core.mesh.Peers;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.Network.Connection;
import blackboard.wire.control.Incarnation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link between two nodes that share no group. */
class IdleBeatsTest {
  private static final PeerMessage KNOCK = new PeerMessage.Knock(false, false);

  private final World world = World.of(3, _ -> {});
  private boolean isLargeCluster = true;
  private long heapBytes = 1L << 30;
  private FormatLevel level = FormatLevel.NEWEST;
  private int otherLinks;
  private boolean isSecondNeeded;

  @Test
  void anIdleLinkBeatsSlowlyUntilTheUpgradeIsFinalized() {
    level = FormatLevel.FLOOR;
    Links _ = link();
    long before = world.network().frameCount();
    world.timeline().runFor(6 * SECONDS);
    assertThat(world.network().frameCount() - before).isBetween(28L, 32L);
  }

  @Test
  void thenItFallsQuiet() {
    Links links = link();
    world.timeline().runFor(5 * SECONDS);
    long before = world.network().frameCount();
    assertThat(world.timeline().runUntil(() -> !links.isLively(2), 15 * SECONDS)).isFalse();
    assertThat(world.network().frameCount() - before).isBetween(4L, 8L);
  }

  @Test
  void noMixOfFramesMakesALivingPeerSeemLate() {
    Links links = link();
    for (int i = 0; i < 1000; i++) {
      links.send(2, world.dice().chance(0.1) ? new PeerMessage.Reconnected() : KNOCK);
      long pauseNanos = world.dice().spread(MILLIS, 8 * SECONDS);
      assertThat(world.timeline().runUntil(() -> !links.isLively(2), pauseNanos)).isFalse();
    }
  }

  @Test
  void aQuietPeerThatDiesIsDoubtedSoonAfterAnyFrame() {
    Links links = link();
    world.timeline().runFor(7 * SECONDS);
    Runnable _ = world.network().cut(List.of(SimNode.addressOf(2)), List.of(SimNode.addressOf(1)));
    links.send(2, KNOCK);
    assertThat(world.timeline().runUntil(() -> !links.isLively(2), 250 * MILLIS)).isTrue();
  }

  @Test
  void aQuietPeerIsGivenUpSoonOnceAGroupNeedsIt() {
    Links links = link();
    world.timeline().runFor(4 * SECONDS);
    Runnable _ = world.network().cut(List.of(SimNode.addressOf(2)), List.of(SimNode.addressOf(1)));
    isSecondNeeded = true;
    assertThat(world.timeline().runUntil(() -> !links.reachable(2), 1250 * MILLIS)).isTrue();
  }

  @Test
  void anothersDoubtCountsOnlyUntilThePeerHasAnswered() {
    Links links = link();
    world.timeline().runFor(5 * SECONDS);
    links.doubt(2);
    assertThat(links.isLively(2)).isFalse();
    assertThat(world.timeline().runUntil(() -> links.isLively(2), 20 * MILLIS)).isTrue();
  }

  @Test
  void aQuietLinkThatLosesLargeFramesIsGivenUpForGood() {
    Links links = link();
    world.timeline().runFor(5 * SECONDS);
    Runnable _ = world.network().narrow(SimNode.addressOf(1), SimNode.addressOf(2));
    links.send(2, new PeerMessage.Post(Group.CONTROL, Group.CONTROL, 1, 0, 0, new byte[10_000]));
    world.timeline().runFor(5 * SECONDS);
    assertThat(world.timeline().runUntil(() -> links.reachable(2), 30 * SECONDS)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 4000, 5000, 6000})
  void aPeerThatIsSentAFrameIsSoonDoubtedOnlyIfItIsSilent(int idleMillis) {
    Links links = link();
    world.timeline().runFor(idleMillis * MILLIS);
    assertThat(isDoubtedWithin(links, 1000)).isFalse();

    world.timeline().runFor(idleMillis * MILLIS);
    Runnable _ = world.network().cut(List.of(SimNode.addressOf(2)), List.of(SimNode.addressOf(1)));
    assertThat(isDoubtedWithin(links, 2 * HostTimings.LOOSE_BEAT_MILLIS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450})
  void alsoBeforeFinalize(int idleMillis) {
    level = FormatLevel.FLOOR;
    aPeerThatIsSentAFrameIsSoonDoubtedOnlyIfItIsSilent(idleMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1024, 0, 1050",
    "false, 1024, 60, 1850",
    "true, 1024, 0, 1250",
    "true, 64, 0, 5000"
  })
  void aPeerThatDiesAsAGroupComesToNeedItGetsItsIdlePromiseOnlyOnce(
      boolean isLarge, long heapMiB, int links, long mostMillis) {
    isLargeCluster = isLarge;
    heapBytes = heapMiB << 20;
    otherLinks = links;
    Links first = link();
    isSecondNeeded = true;
    // The peer has yet to hear of the group, and keeps to its slow beat.
    assertThat(world.timeline().runUntil(() -> !first.reachable(2), 6 * SECONDS)).isFalse();

    Runnable _ = world.network().cut(List.of(SimNode.addressOf(2)), List.of(SimNode.addressOf(1)));
    assertThat(world.timeline().runUntil(() -> !first.reachable(2), mostMillis * MILLIS)).isTrue();
  }

  private boolean isDoubtedWithin(Links links, int millis) {
    links.send(2, new PeerMessage.Reconnected());
    return world.timeline().runUntil(() -> !links.isLively(2), millis * MILLIS);
  }

  /** Returns the first node's end. */
  private Links link() {
    world.weather().keepClocksTrue();
    var second = new End(2);
    second.start();
    for (int node = 3; node < 3 + otherLinks; node++) {
      new End(node).start();
      second.links.send(node, new PeerMessage.Reconnected());
    }
    var first = new End(1);
    first.start();
    first.links.send(2, new PeerMessage.Reconnected());
    world.timeline().runFor(2 * SECONDS);
    return first.links;
  }

  private record Cluster(int self, boolean isLargeCluster, FormatLevel level) implements Peers {
    @Override
    public Incarnation incarnation() {
      return new Incarnation(self, 0, SimNode.addressOf(self), List.of(), 0);
    }

    @Override
    public Optional<String> address(int node) {
      return Optional.of(SimNode.addressOf(node));
    }

    @Override
    public void note(String event) {}
  }

  private final class End implements Links.Listener, Network.Receiver {
    private final SimProcess process;
    private final Links links;

    End(int id) {
      process =
          new SimProcess(
              SimNode.addressOf(id),
              world,
              failure -> {
                throw failure;
              });
      links =
          new Links(
              1,
              id,
              process.address(),
              new Loop(process),
              world.dice(),
              Limits.forHeap(heapBytes),
              new Cluster(id, isLargeCluster, level),
              this);
    }

    void start() {
      world.network().listen(process, this);
      tick();
    }

    private void tick() {
      process.schedule(links.beatMillis(), this::tick);
      links.tick(links.beatMillis());
    }

    @Override
    public void frame(Connection from, ByteBuffer frame) {
      assertThat(links.frame(from, frame)).isTrue();
    }

    @Override
    public void closed(Connection connection, String reason) {
      links.closed(connection);
    }

    @Override
    public void flushSoon() {
      process.execute(links::flush);
    }

    @Override
    public boolean needs(int node) {
      return isSecondNeeded && node == 2;
    }

    @Override
    public boolean canDoWithout(int node) {
      return false;
    }

    @Override
    public boolean knowsOfACut() {
      return false;
    }

    @Override
    public void receive(int from, PeerMessage message) {}

    @Override
    public void lost(int node) {}

    @Override
    public void found(int node) {}

    @Override
    public void greeted(int node) {}

    @Override
    public void roomChanged() {}

    @Override
    public void pushBackIfFull(Connection from) {}
  }
}
