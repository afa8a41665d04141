package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Mirror;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.rules.Meridian;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RivalLoadersTest {
  private static final String SPACE = "roads";

  @Test
  void aFirstLoaderThatWasHeldUpWritesNothingIntoTheSpaceThatAnotherFinished() {
    try (Embedded node = Embedded.start()) {
      Consumer<String> heldUp =
          step -> {
            if (step.equals(Assembly.BUILDING)) {
              loader(node, _ -> {}).load(road(1), List.of(), false);
              loader(node, _ -> {}).load(road(2), List.of(), true);
            }
          };

      assertThatThrownBy(() -> loader(node, heldUp).load(road(1), List.of(), false))
          .hasMessageContaining("taken its work over");

      var space = node.client().space(SPACE, new Meridian());
      try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
        RoadIndex index = RoadIndex.of(mirror.fresh(Duration.ofSeconds(30)).join());
        assertThat(index.route(1, 100, false).time()).isEqualTo(2 * 99);
      }
    }
  }

  private static Loader loader(Embedded node, Consumer<String> progress) {
    return new Loader(node.client(), SPACE, Deployment.withPartitions(3), progress);
  }

  private static Graph road(int weight) {
    EdgeList edges = new EdgeList(200);
    for (int v = 1; v < 100; v++) {
      edges.addBothWays(v - 1, v, weight);
    }
    return edges.toGraph(100);
  }
}
