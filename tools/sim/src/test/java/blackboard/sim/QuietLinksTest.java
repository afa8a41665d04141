package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** In a large cluster, the links to relays cost little while they wait. */
class QuietLinksTest {
  private static final int NODES = 64;

  private final Script script =
      new Script(3, NODES, 12, new Pyramid(), new Tuning(1000, 30_000, 3_600_000, 5000, 3, 8));

  @Test
  void aNodeWithoutReplicasSendsFewFrames() {
    String spare = SimNode.addressOf(spareAmongOpenLinks().id());
    var frames = new AtomicInteger();
    script.world.network().tap((from, _, _) -> frames.addAndGet(from.equals(spare) ? 1 : 0));

    script.runFor(10 * SECONDS);

    // With 14 links that beat every 400 ms, and one every 50, it was 560.
    assertThat(frames.get()).isLessThan(130);
  }

  @Test
  void followersBeatPromptlyOnlyToTheirLeader() {
    Group group = script.partition(5);
    script.runFor(5 * SECONDS);
    int leader = script.leader(group).id();
    List<Integer> followers = new ArrayList<>(script.placement(group).replicas());
    followers.remove(Integer.valueOf(leader));

    assertThat(framesASecond(followers.get(0), followers.get(1))).isLessThan(8);
    assertThat(framesASecond(followers.get(0), leader)).isGreaterThan(18);
    assertThat(framesASecond(leader, followers.get(0))).isGreaterThan(18);

    script.leader(group).kill();
    script.runFor(SECONDS);
    assertThat(framesASecond(followers.get(0), followers.get(1))).isGreaterThan(18);
    assertThat(framesASecond(followers.get(1), followers.get(0))).isGreaterThan(18);
  }

  private int framesASecond(int sender, int receiver) {
    var frames = new AtomicInteger();
    List<String> ends = List.of(SimNode.addressOf(sender), SimNode.addressOf(receiver));
    script
        .world
        .network()
        .tap((from, to, _) -> frames.addAndGet(ends.equals(List.of(from, to)) ? 1 : 0));
    script.runFor(SECONDS);
    return frames.get();
  }

  @Test
  void allOfADeadRelaysNeighboursSoonAskAfterIt() {
    SimNode dead = spareAmongOpenLinks();
    dead.cutPower();
    Set<String> askers = new HashSet<>();
    script
        .world
        .network()
        .tap((from, to, frame) -> {
          if (to.equals(SimNode.addressOf(dead.id())) && frame.remaining() < 16) {
            askers.add(from);
          }
        });

    script.runFor((HostTimings.QUIET_TURN_MILLIS + 400) * MILLIS);

    // The first in its row and the first in its column to miss a beat need not ask.
    assertThat(askers.size()).isGreaterThanOrEqualTo(10);
  }

  private SimNode spareAmongOpenLinks() {
    long[] _ = new SteadyWrites(script).freshnessMillis(5 * SECONDS);
    script.runFor(HostTimings.STANDBY_KNOCK_MILLIS * MILLIS);
    Set<Integer> holders = new HashSet<>();
    script.cluster.map().orElseThrow().forEachGroup((_, at) -> holders.addAll(at.replicas()));
    return script.cluster.nodes().reversed().stream()
        .filter(node -> !holders.contains(node.id()))
        .findFirst()
        .orElseThrow();
  }
}
