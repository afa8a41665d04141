package blackboard.core.agent;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.control.PaperCluster;
import blackboard.wire.control.ClusterMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GridTest {
  @Test
  void aJoinPastASquareNumberLeavesTheRelaysAsTheyWere() {
    Grid before = new Grid(new PaperCluster(99).map(), 42);
    Grid after = new Grid(new PaperCluster(101).map(), 42);
    assertThat(after.rowAndColumn()).containsAll(before.rowAndColumn());
  }

  @Test
  void aThousandNodesReachEachOtherOverFewLinksAndAroundTheDead() {
    var cluster = new PaperCluster(1000);
    cluster.dead.addAll(List.of(40, 333, 900));
    cluster.pass(20);
    ClusterMap map = cluster.map();
    List<Integer> up = map.members().stream().map(m -> m.id()).filter(map::isUp).toList();
    Map<Integer, Set<Integer>> links = new HashMap<>();
    up.forEach(node -> links.put(node, new HashSet<>()));
    for (int from : up) {
      Grid grid = new Grid(map, from);
      for (int to : up) {
        int relay = grid.relays(to).stream().findFirst().orElse(to);
        links.get(from).add(relay);
        links.get(relay).add(to);
      }
    }
    assertThat(links.values()).allMatch(peers -> peers.size() <= 70);
  }
}
