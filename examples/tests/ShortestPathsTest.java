import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.client.Space;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShortestPathsTest {
  private static final ShortestPaths.Origin DEPOT = new ShortestPaths.Origin(0, Long.MAX_VALUE);
  private static final ShortestPaths.Origin NEARBY = new ShortestPaths.Origin(1, 12);

  private final Cluster cluster = Cluster.shared();
  private final Space space = cluster.deploy("ShortestPaths");

  @AfterEach
  void drop() {
    cluster.ok("drop", "--space", "shortestpaths");
  }

  @Test
  void aCutOffCycleOfZerosIsUnreachableAndARemovedOriginLeavesNothing() {
    var roads = new Roads(space, 5);
    roads.set(0, 1, 5);
    for (int v = 1; v <= 4; v++) {
      roads.set(v, v % 4 + 1, 0);
      roads.set(v % 4 + 1, v, 0);
    }
    roads.add(DEPOT, 0);
    for (long weight : List.of(5L, 9L, 2L, ShortestPaths.NEVER, 0L)) {
      roads.set(0, 1, weight);
      roads.check();
      assertThat(space.count(Match.of(ShortestPaths.Label.class)))
          .isEqualTo(weight == ShortestPaths.NEVER ? 1 : 5);
    }
    roads.remove(DEPOT, 0);
    roads.check();
    assertThat(space.count(Match.of(ShortestPaths.Heard.class))).isZero();
  }

  @Test
  void randomChangesMatchDijkstraWhileANodeDies() {
    var random = new Random(7);
    int count = 120;
    var roads = new Roads(space, count);
    roads.add(DEPOT, 0);
    for (int round = 0; round < 60; round++) {
      for (int i = round == 0 ? 400 : random.nextInt(40); i > 0; i--) {
        int from = random.nextInt(count);
        int to = (from + List.of(0, 1, count - 1, 31, count - 31).get(random.nextInt(5))) % count;
        roads.set(from, to, random.nextInt(4) == 0 ? ShortestPaths.NEVER : random.nextInt(6));
      }
      var origin = random.nextBoolean() ? DEPOT : NEARBY;
      if (random.nextBoolean()) {
        roads.add(origin, 30 * random.nextInt(4));
      } else {
        roads.remove(origin, 30 * random.nextInt(4));
      }
      roads.send();
      if (round == 30) {
        cluster.kill(1);
      }
      if (round % 3 != 1) {
        roads.check();
      }
    }
    cluster.restart();
    roads.check();
  }

  @Test
  void aHubTellsAllItsSpokes() {
    int spokes = 20_000;
    var roads = new Roads(space, spokes + 2);
    for (int spoke = 2; spoke < spokes + 2; spoke++) {
      roads.set(1, spoke, spoke % 7);
      roads.set(spoke, 1, spoke % 5);
    }
    roads.set(0, 500, 100);
    roads.add(DEPOT, 0);
    for (long weight : List.of(10L, 50L, ShortestPaths.NEVER)) {
      roads.set(0, 1, weight);
      roads.check();
    }
  }
}
