package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AutoscalerTest {
  private final Autoscaler autoscaler = new Autoscaler(new Autoscaler.Policy(3, 12, 0.6, 1000));
  private final List<Integer> sizes = new ArrayList<>(List.of(3));

  /** How many nodes' whole capacity the tuples would fill. */
  private double data;

  private int replicas = 3;

  /** Offers some cores' worth of work to one-core nodes, for a number of readings. */
  private void offer(double cores, long backlog, int readings) {
    for (int i = 0; i < readings; i++) {
      int nodes = sizes.getLast();
      int work = (int) (1000 * Math.min(1, cores / nodes));
      var share = new NodeLoad.GroupSize(new Group(1, 0), (long) (1000 * data / nodes));
      var holdings =
          new NodeLoad.Holdings(1000, false, false, false, List.of(share), NodeLoad.Spare.NONE);
      List<NodeLoad> loads =
          IntStream.range(0, nodes)
              .mapToObj(n -> new NodeLoad(n, 1, work, backlog, List.of(), holdings))
              .toList();
      int wanted = autoscaler.read(nodes, 100, replicas, loads);
      if (wanted != nodes) {
        sizes.add(wanted);
      }
    }
  }

  @Test
  void idlenessLeavesASpaceItsFiveReplicas() {
    replicas = 5;
    sizes.add(7);
    offer(0.1, 0, 100);
    assertThat(sizes).endsWith(7, 5);
  }

  @Test
  void aMoveThatWaitsForRoomOrALeaderDoesNotStopTheReadings() {
    var partition = new Group(1, 0);
    var moving = new Placement(2, List.of(1), List.of(), 1, List.of());
    var spec = new SpaceSpec(1, "s", 1, false, 0, 1, "", new byte[0], List.of());
    var member = new Member(1, new Member.Profile("n:1", "", "", "", 1, 1), 1, true, false);
    var spaces = List.of(new ClusterMap.Space(spec, List.of(moving)));
    var map = new ClusterMap(1, 1, 1, List.of(member), moving, spaces, 1, Roll.EMPTY, List.of());
    var moves = new ControlReply.Moves(map, true, List.of());
    assertThat(Autoscaler.isChanging(moves, List::of)).isTrue();
    assertThat(Autoscaler.isChanging(moves, () -> List.of(partition))).isFalse();
    var homeless = new ControlReply.Moves(map, true, List.of(partition));
    assertThat(Autoscaler.isChanging(homeless, List::of)).isFalse();
  }

  @Test
  void growsToFitTheWorkAndThenStays() {
    offer(5, 0, 1000);
    assertThat(sizes).containsExactly(3, 5, 9);
  }

  @Test
  void aBacklogGrowsItToTheLimitAndIdlenessShrinksItBack() {
    offer(0.1, 5000, 100);
    assertThat(sizes).isSorted().endsWith(12);
    offer(0.1, 0, 100);
    assertThat(sizes).endsWith(12, 9, 6, 4, 3);
  }

  @Test
  void anIdleClusterKeepsRoomForItsData() {
    data = 2.7;
    offer(0, 0, 1000);
    assertThat(sizes).containsExactly(3, 6);
    data = 1;
    offer(0, 0, 1000);
    assertThat(sizes).endsWith(6, 4);
  }

  @Test
  void shrinkingKeepsTheZonesEven() {
    List<Member> nodes =
        IntStream.range(0, 9)
            .mapToObj(n ->
                new Member(n, new Member.Profile("", "", "", "z" + n / 3, 1, 1), n, true, false))
            .toList();
    assertThat(Autoscaler.spare(nodes, 4)).extracting(Member::id).containsExactly(8, 5, 2, 7);
  }

  @Test
  void shrinkingKeepsTheHostsEven() {
    List<Member> nodes =
        IntStream.range(0, 6)
            .mapToObj(n ->
                new Member(n, new Member.Profile("", "", "h" + n / 2, "", 1, 1), n, true, false))
            .toList();
    assertThat(Autoscaler.spare(nodes, 3)).extracting(Member::id).containsExactly(5, 3, 1);
  }

  @Test
  void shortBurstsChangeNothing() {
    for (int i = 0; i < 20; i++) {
      offer(9, 5000, 2);
      offer(1, 0, 2);
    }
    assertThat(sizes).containsExactly(3);
  }

  @Test
  void nodesThatHaveNotReportedAreNotTakenForIdle() {
    for (int i = 0; i < 100; i++) {
      assertThat(autoscaler.read(8, 100, 3, List.of())).isEqualTo(8);
    }
  }
}
