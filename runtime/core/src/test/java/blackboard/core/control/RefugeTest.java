package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.Placement;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of 96 partitions at work on 24 nodes in three zones, half are large. */
class RefugeTest {
  private final PaperCluster cluster = new PaperCluster(24, n -> "h" + n, n -> "z" + n % 3);
  private final List<Placement> before;
  private final List<Integer> triple;

  RefugeTest() {
    cluster.work = _ -> 100;
    cluster.megabytes = partition -> partition % 16 < 8 ? 10 : 400;
    cluster.capacityMegabytes = _ -> 20_000;
    cluster.create("s", 96);
    cluster.pass(60);
    before = cluster.partitions();
    triple = before.getFirst().replicas();
  }

  private void rob(List<Integer> nodes) {
    cluster.stolenPercent = node -> nodes.contains(node) ? 37 : 3;
  }

  private static List<Set<Integer>> sets(List<Placement> placements) {
    return placements.stream().map(it -> Set.copyOf(it.replicas())).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void smallPartitionsGetAQuietMajorityAndLeaderAndGoHomeMuchLater(int victims) {
    List<Integer> robbed = triple.subList(0, victims);
    rob(robbed);
    cluster.pass(40);

    List<Placement> now = cluster.partitions();
    for (int i = 0; i < now.size(); i++) {
      if (cluster.megabytes.applyAsInt(i) == 10 && before.get(i).replicas().containsAll(robbed)) {
        assertThat(now.get(i).replicas()).filteredOn(robbed::contains).hasSize(1);
        assertThat(now.get(i).leader()).isNotIn(robbed);
        assertThat(now.get(i).replicas()).map(n -> n % 3).doesNotHaveDuplicates();
      } else {
        assertThat(sets(now).get(i)).isEqualTo(sets(before).get(i));
      }
    }
    cluster.pass(900);
    rob(List.of());
    cluster.pass(300);
    assertThat(sets(cluster.partitions())).isEqualTo(sets(now));
    cluster.pass(400);
    assertThat(sets(cluster.partitions())).isEqualTo(sets(before));
  }

  @Test
  void nothingMovesForOneRobbedNodeOrForAll() {
    rob(triple.subList(0, 1));
    assertThat(cluster.staysStill(120)).isTrue();
    cluster.stolenPercent = node -> triple.contains(node) ? 40 : 20;
    assertThat(cluster.staysStill(120)).isTrue();
  }

  @Test
  void aLargeClusterBearsMoreAndPrefersNodesThatRunTheSpace() {
    var large = new PaperCluster(90, n -> "h" + n, _ -> "");
    large.work = _ -> 100;
    large.create("s", 6);
    large.pass(60);
    List<Integer> robbed = large.partitions().getFirst().replicas();
    var warm = large.partitions().stream().flatMap(it -> it.replicas().stream()).toList();
    large.stolenPercent = node -> robbed.contains(node) ? 30 : 0;
    assertThat(large.staysStill(60)).isTrue();
    large.stolenPercent = node -> robbed.contains(node) ? 40 : 0;
    large.pass(30);
    assertThat(large.partitions().getFirst().replicas())
        .isSubsetOf(warm)
        .filteredOn(robbed::contains)
        .hasSize(1);
  }

  @Test
  void nothingMovesInAnIdleSpace() {
    cluster.work = _ -> 0;
    cluster.pass(60);
    rob(triple);
    assertThat(cluster.staysStill(120)).isTrue();
  }

  @Test
  void nothingFleesWhileARepairIsUnderWay() {
    cluster.movesFinish = false;
    cluster.dead.add(before.get(1).leader());
    cluster.pass(45);
    rob(triple);
    cluster.pass(30);
    assertThat(cluster.partitions().getFirst()).isEqualTo(before.getFirst());
    cluster.movesFinish = true;
    cluster.pass(60);
    assertThat(cluster.partitions().getFirst().replicas()).filteredOn(triple::contains).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void afterAnyTheftsAllAreHomeAndNoLargePartitionHasMoved(int seed) {
    var dice = new Random(seed);
    for (int minute = 0; minute < 15; minute++) {
      rob(IntStream.rangeClosed(1, 24).filter(_ -> dice.nextInt(4) == 0).boxed().toList());
      cluster.pass(60);
      List<Placement> now = cluster.partitions();
      assertThat(IntStream.range(0, 96).filter(it -> cluster.megabytes.applyAsInt(it) > 10))
          .allMatch(it -> now.get(it).epoch() == before.get(it).epoch());
    }
    rob(List.of());
    cluster.pass(900);
    assertThat(sets(cluster.partitions())).isEqualTo(sets(before));
  }
}
