package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static Map<Integer, Integer> count(
      PaperCluster cluster, Function<Placement, List<Integer>> nodes) {
    return cluster.sumByNode(_ -> 1, nodes);
  }

  private static int spread(Map<Integer, Integer> counts) {
    IntSummaryStatistics all = counts.values().stream().mapToInt(n -> n).summaryStatistics();
    return all.getMax() - all.getMin();
  }

  private static void assertEvenAndSettled(PaperCluster cluster) {
    assertThat(cluster.partitions()).allMatch(p -> p.settled() && p.replicas().size() == 3);
    assertThat(spread(count(cluster, Placement::replicas))).isLessThanOrEqualTo(1);
    assertThat(spread(count(cluster, p -> List.of(p.leader())))).isLessThanOrEqualTo(1);
  }

  private static long distinctSets(PaperCluster cluster) {
    return cluster.partitions().stream().map(p -> Set.copyOf(p.replicas())).distinct().count();
  }

  private static void drain(PaperCluster cluster, int from, int to) {
    List<Integer> nodes = IntStream.rangeClosed(from, to).boxed().toList();
    cluster.ask(new ControlRequest.Drain(cluster.token(), nodes, true));
  }

  /** Seven nodes need more sets than nodes, lest two of them share too many partitions. */
  @ParameterizedTest
  @CsvSource({"7, 10", "13, 13"})
  void newSpacesAreEvenWithoutAnyMoveAndShareTheirSets(int nodes, int mostSets) {
    var cluster = new PaperCluster(nodes);
    for (int partitions : new int[] {1, 3, 0, 12, 5}) {
      cluster.create("s" + partitions, partitions);
      cluster.pass(10);
      assertThat(spread(count(cluster, p -> List.of(p.leader())))).isLessThanOrEqualTo(1);
    }
    assertEvenAndSettled(cluster);
    assertThat(distinctSets(cluster)).isLessThanOrEqualTo(mostSets);
    assertThat(cluster.map().control().replicas()).hasSize(5);
  }

  /** The most partitions that the loss of two nodes would stop. */
  private static long mostStoppedByTwo(PaperCluster cluster) {
    List<Integer> nodes = cluster.map().members().stream().map(Member::id).toList();
    List<Placement> partitions = cluster.partitions();
    long most = 0;
    for (int one : nodes) {
      for (int other : nodes.subList(0, nodes.indexOf(one))) {
        most =
            Math.max(most, partitions.stream().filter(p -> p.holds(one) && p.holds(other)).count());
      }
    }
    return most;
  }

  @ParameterizedTest
  @CsvSource({
    "5, 20, 6",
    "6, 24, 6",
    "7, 28, 4",
    "8, 32, 4",
    "9, 36, 8",
    "12, 48, 8",
    "12, 12, 2",
    "15, 60, 12"
  })
  void twoNodesShareFewOfANewSpacesPartitions(int nodes, int partitions, int most) {
    var cluster = new PaperCluster(nodes);
    cluster.create("s", partitions);
    assertThat(cluster.staysStill(60)).isTrue();
    assertEvenAndSettled(cluster);
    assertThat(mostStoppedByTwo(cluster)).isEqualTo(most);
  }

  @ParameterizedTest
  @CsvSource({"3, 7", "3, 9", "3, 12", "6, 12", "5, 8"})
  void twoNodesShareUnderAQuarterOnceAClusterHasGrown(int from, int to) {
    var cluster = new PaperCluster(from);
    cluster.create("s", 48);
    for (int nodes = from + 1; nodes <= to; nodes++) {
      cluster.grow(nodes);
    }
    cluster.pass(120);
    assertEvenAndSettled(cluster);
    assertThat(mostStoppedByTwo(cluster)).isLessThan(12);
    assertThat(cluster.staysStill(120)).isTrue();
  }

  @Test
  void fiveReplicasNeedFiveNodesAndComeBackWithThem() {
    var cluster = new PaperCluster(4);
    assertThat(cluster.ask(withReplicas(cluster, 5))).isInstanceOf(ControlReply.Refused.class);
    cluster.grow(7);
    assertThat(cluster.ask(withReplicas(cluster, 4))).isInstanceOf(ControlReply.Refused.class);
    cluster.ask(withReplicas(cluster, 5));
    assertThat(count(cluster, Placement::replicas).values()).containsOnly(10);

    drain(cluster, 5, 7);
    cluster.pass(90);
    assertEvenAndSettled(cluster);
    cluster.grow(5);
    cluster.pass(90);
    assertThat(count(cluster, Placement::replicas).values()).containsOnly(14);
  }

  private static ControlRequest withReplicas(PaperCluster cluster, int replicas) {
    return new ControlRequest.CreateSpace(
        cluster.token(), "s", 14, false, 0, new byte[] {1}, new byte[0], List.of(), replicas);
  }

  @Test
  void oneNodeGivesUpANewcomerThatDies() {
    var cluster = new PaperCluster(1);
    cluster.create("s", 1);
    cluster.movesFinish = false;
    cluster.grow(2);
    cluster.dead.add(2);
    cluster.pass(10);
    cluster.grow(4);
    cluster.movesFinish = true;
    cluster.pass(60);
    assertThat(cluster.partitions().getFirst().replicas()).containsOnly(1, 3, 4);
  }

  @Test
  void oneNodeGrowsToThreeReplicas() {
    var cluster = new PaperCluster(1);
    cluster.create("s", 0);
    assertThat(cluster.partitions()).hasSize(12).allMatch(p -> p.replicas().equals(List.of(1)));
    cluster.grow(3);
    cluster.pass(30);
    assertEvenAndSettled(cluster);
    assertThat(cluster.map().control().replicas()).hasSize(3);
  }

  @Test
  void threeToTwelveToFourMovesLittleMoreThanItMust() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 24);
    cluster.grow(12);
    cluster.pass(60);
    assertEvenAndSettled(cluster);
    assertThat(cluster.finishedMoves).isBetween(54, 60);
    drain(cluster, 5, 12);
    cluster.pass(90);
    assertEvenAndSettled(cluster);
    assertThat(cluster.map().members()).extracting(Member::id).containsExactly(1, 2, 3, 4);
    assertThat(cluster.map().control().replicas()).hasSize(3);
  }

  @Test
  void movesAreThrottledAtEveryNode() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 60);
    cluster.movesFinish = false;
    cluster.grow(6);
    assertThat(count(cluster, p -> p.settled() ? List.of() : p.holders()).values())
        .allMatch(moves -> moves <= PaperCluster.TUNING.movesPerNode())
        .anyMatch(moves -> moves > 0);
  }

  @Test
  void aDeadNodesReplicasAreRebuiltOnlyAfterTheDelay() {
    var cluster = new PaperCluster(5);
    cluster.create("s", 20);
    cluster.dead.add(2);
    cluster.pass(25);
    assertThat(cluster.map().isUp(2)).isFalse();
    assertThat(cluster.finishedMoves).isZero();
    cluster.pass(40);
    assertEvenAndSettled(cluster);
    assertThat(cluster.map().control().holders()).hasSize(3).doesNotContain(2);
    cluster.pass(3600);
    assertThat(cluster.map().member(2)).isEmpty();
  }

  @Test
  void aDeadNodeKeepsItsReplicasWhileThereIsNowhereElse() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 6);
    cluster.dead.add(3);
    cluster.pass(4000);
    assertThat(cluster.partitions()).allMatch(p -> p.replicas().contains(3));
  }

  @Test
  void aMoveWhoseTargetDiesIsTurned() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 12);
    cluster.movesFinish = false;
    cluster.grow(4);
    assertThat(cluster.partitions()).anyMatch(p -> p.holds(4));
    cluster.dead.add(4);
    cluster.movesFinish = true;
    cluster.pass(60);
    assertEvenAndSettled(cluster);
    assertThat(cluster.partitions()).noneMatch(p -> p.holds(4));
  }

  @Test
  void replicasMoveApartWhenHostsAndZonesAppear() {
    var cluster = new PaperCluster(4, n -> "h" + (n - 1) / 2, n -> "z" + (n - 1) / 4);
    cluster.create("s", 24);
    cluster.grow(12);
    cluster.pass(120);
    assertEvenAndSettled(cluster);
    assertThat(cluster.partitions())
        .allMatch(p -> p.replicas().stream().map(n -> (n - 1) / 4).distinct().count() == 3);
  }

  @Test
  void aThousandNodesOutliveTheLossOfWholeHosts() {
    var cluster = new PaperCluster(1000, n -> "h" + n % 30, _ -> "");
    cluster.create("s", 2000);
    assertThat(distinctSets(cluster)).isLessThanOrEqualTo(1000);
    ClusterMap map = cluster.map();
    Tree tree = new Tree(map);
    assertThat(map.members()).allMatch(member -> tree.children(member.id()).size() <= 8);
    IntStream.rangeClosed(1, 1000).filter(n -> n % 30 == 7).forEach(cluster.dead::add);
    cluster.pass(60);
    cluster.grow(1050);
    cluster.pass(30);
    assertThat(cluster.partitions())
        .allMatch(p -> p.settled() && p.replicas().stream().noneMatch(cluster.dead::contains))
        .allMatch(p -> p.replicas().stream().map(n -> n % 30).distinct().count() == 3);
    assertThat(spread(count(cluster, Placement::replicas))).isLessThanOrEqualTo(1);
    int entries = cluster.log.size();
    cluster.pass(30);
    assertThat(cluster.log).hasSize(entries);
  }

  /** Reports each partition's work from whichever node should lead it, for a while. */
  private static Map<Integer, Integer> work(
      PaperCluster cluster, int seconds, IntUnaryOperator of) {
    cluster.work = of;
    cluster.pass(seconds);
    return cluster.sumByNode(of, placement -> List.of(placement.leader()));
  }

  @Test
  void nodesWithMoreCoresLeadMoreOfTheWork() {
    var cluster = new PaperCluster(2);
    cluster.cores = _ -> 16;
    cluster.grow(3);
    cluster.create("s", 12);
    assertThat(work(cluster, 600, _ -> 900).get(3)).isGreaterThanOrEqualTo(7 * 900);
    assertThat(cluster.staysStill(600)).isTrue();
  }

  @Test
  void aSlowNodeLeadsLessOfTheWork() {
    var cluster = new PaperCluster(16);
    cluster.create("s", 64);
    cluster.slowness = node -> node == 5 ? 4 : 1;
    Map<Integer, Integer> byNode = work(cluster, 600, _ -> 100);
    assertThat(byNode.get(5)).isLessThanOrEqualTo(200);
    // From 600, a handover to a node with 400 gains less than the margin.
    assertThat(byNode.values()).allMatch(work -> work <= 600);
    assertThat(cluster.staysStill(600)).isTrue();
  }

  @Test
  void busyPartitionsSpreadOutEvenFromOneSetOfReplicas() {
    var cluster = new PaperCluster(6);
    cluster.create("s", 36);
    IntUnaryOperator hotOnOneNode = partition -> partition % 6 == 0 ? 900 : 0;
    assertThat(work(cluster, 600, hotOnOneNode).values()).allMatch(work -> work <= 900);
    assertThat(spread(count(cluster, Placement::replicas))).isLessThanOrEqualTo(1);
    int entries = cluster.log.size();
    work(cluster, 600, hotOnOneNode);
    assertThat(cluster.log).hasSize(entries);
  }

  @Test
  void neitherABurstNorNoiseMovesAnything() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 12);
    int entries = cluster.log.size();
    work(cluster, 10, partition -> partition % 3 == 0 ? 900 : 0);
    work(cluster, 30, _ -> 0);
    Random random = new Random(1);
    work(cluster, 1800, _ -> 400 + random.nextInt(200));
    assertThat(cluster.log).hasSize(entries);
  }
}
