package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.FormatLevel;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply.Levels;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 hold replicas, and node 2 is down. Node 3 is down too, and holds nothing. */
class FinalizerTest {
  private static final Levels READY = new Levels(FormatLevel.NEWEST, FormatLevel.FLOOR, List.of());
  private static final Levels SERVING_OLD_CLIENT =
      new Levels(FormatLevel.NEWEST, FormatLevel.FLOOR, List.of("10.0.0.9:5000"));
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          1,
          1,
          List.of(member(1, true), member(2, false), member(3, false)),
          new Placement(1, List.of(1, 2), List.of(), 1, List.of()),
          List.of(),
          0,
          Roll.EMPTY,
          List.of());

  @Test
  void aSilentNodeIsInTheWayOnlyIfItHoldsReplicas() {
    assertThat(Finalizer.obstacles(MAP, Map.of(1, READY, 2, READY), false)).isEmpty();
    assertThat(Finalizer.obstacles(MAP, Map.of(1, READY), true))
        .singleElement()
        .asString()
        .contains("no answer from node 2,");
  }

  @Test
  void anOldNodeIsInTheWayEvenIfItHoldsNothing() {
    var old = new Levels(FormatLevel.FLOOR, FormatLevel.FLOOR, List.of());
    assertThat(Finalizer.obstacles(MAP, Map.of(1, READY, 2, READY, 3, old), true))
        .singleElement()
        .asString()
        .contains("still runs on node 3");
  }

  @Test
  void anOldClientIsInTheWayUnlessItIsToBeShutOut() {
    var answers = Map.of(1, READY, 2, SERVING_OLD_CLIENT);

    assertThat(Finalizer.obstacles(MAP, answers, false))
        .singleElement()
        .asString()
        .contains("10.0.0.9:5000");
    assertThat(Finalizer.obstacles(MAP, answers, true)).isEmpty();
  }

  private static Member member(int id, boolean up) {
    return new Member(id, new Member.Profile("node" + id + ":1", "", "", "", 1, 1), id, up, false);
  }
}
