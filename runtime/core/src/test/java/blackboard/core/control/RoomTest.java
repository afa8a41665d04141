package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Placement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Placement by the sizes of partitions and nodes. */
class RoomTest {
  private static Map<Integer, Integer> megabytes(PaperCluster cluster) {
    return cluster.sumByNode(cluster.megabytes, Placement::replicas);
  }

  private static ControlReply.Moves moves(PaperCluster cluster) {
    return (ControlReply.Moves) cluster.ask(new ControlRequest.GetMoves());
  }

  @Test
  void bigPartitionsThatShareNodesMoveApart() {
    var cluster = new PaperCluster(300);
    cluster.capacityMegabytes = _ -> 43;
    cluster.create("s", 300);
    cluster.megabytes = partition -> partition % 100 < 3 ? 14 : 2;
    assertThat(megabytes(cluster).values()).contains(42);
    cluster.pass(60);
    assertThat(megabytes(cluster).values()).allMatch(held -> held <= 18);
    assertThat(cluster.finishedMoves).isLessThan(150);
    assertThat(cluster.staysStill(60)).isTrue();
  }

  @Test
  void theFirstNodeToReportASurgeGivesNothingToThoseThatHaveYetTo() {
    var cluster = new PaperCluster(6);
    cluster.create("s", 6);
    cluster.pass(60);
    cluster.reports = node -> node == 1;
    cluster.megabytes = _ -> 300;
    cluster.pass(6);
    cluster.reports = _ -> true;
    cluster.pass(60);
    assertThat(cluster.finishedMoves).isZero();
  }

  @Test
  void aSmallNodeIsGivenOnlyWhatItHasRoomFor() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 24);
    cluster.megabytes = _ -> 10;
    cluster.capacityMegabytes = node -> node == 4 ? 100 : 1000;
    cluster.grow(4);
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsEntry(4, 30);
    assertThat(cluster.finishedMoves).isEqualTo(3);
  }

  @Test
  void aLargeNodeRelievesCrowdedOnesOfMoreThanItsShare() {
    var cluster = new PaperCluster(6);
    cluster.create("s", 24);
    cluster.megabytes = _ -> 50;
    cluster.capacityMegabytes = node -> node == 7 ? 10_000 : 1000;
    cluster.grow(7);
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsEntry(7, 1200);
    assertThat(cluster.staysStill(600)).isTrue();
  }

  @Test
  void aNodeThatIsFullForAnotherReasonShedsUntilItIsNotAndIsThenLeftAlone() {
    var cluster = new PaperCluster(6);
    cluster.create("s", 12);
    cluster.megabytes = _ -> 10;
    cluster.isFull = node -> node == 2 && megabytes(cluster).get(2) > 40;
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsEntry(2, 40);
    assertThat(cluster.staysStill(500)).isTrue();
    cluster.isFull = _ -> false;
    cluster.pass(200);
    assertThat(megabytes(cluster).values()).containsOnly(60);
  }

  @Test
  void aDrainWaitsForRoomAndSaysSo() {
    var cluster = new PaperCluster(4);
    cluster.create("s", 12);
    cluster.megabytes = _ -> 100;
    cluster.pass(10);
    cluster.ask(new ControlRequest.Drain(cluster.token(), List.of(4), true));
    cluster.pass(60);
    assertThat(megabytes(cluster).values()).hasSize(4).allMatch(held -> held <= 1000);
    assertThat(moves(cluster).homeless()).isNotEmpty();
    cluster.grow(5);
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsOnlyKeys(1, 2, 3, 5);
    assertThat(moves(cluster).homeless()).isEmpty();
  }

  @Test
  void aNodeThatDoesNotReportIsGivenNothingAndOnlyDelaysTheBalancingOfTheOthers() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 20);
    cluster.reports = node -> node != 4;
    cluster.grow(5);
    cluster.pass(10);
    assertThat(cluster.sumByNode(_ -> 1, Placement::replicas))
        .containsEntry(4, 0)
        .hasEntrySatisfying(5, held -> assertThat(held).isGreaterThanOrEqualTo(10));
    assertThat(moves(cluster).planned()).isTrue();
    cluster.reports = _ -> true;
    cluster.pass(20);
    assertThat(cluster.sumByNode(_ -> 1, Placement::replicas).values()).containsOnly(12);
  }

  @Test
  void aNodeThatJoinsWhileARepairWaitsIsGivenOnlyWhatItHasRoomFor() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 3);
    cluster.megabytes = _ -> 50;
    cluster.capacityMegabytes = node -> node == 4 ? 70 : 1000;
    cluster.dead.add(3);
    cluster.pass(61);
    cluster.grow(4);
    assertThat(megabytes(cluster)).containsEntry(4, 50);
    assertThat(moves(cluster).homeless()).hasSize(2);
  }

  @Test
  void aNewControlLeaderGoesOnWithADrainOnlyAsFarAsThereIsRoom() {
    var cluster = new PaperCluster(3);
    cluster.create("s", 3);
    cluster.megabytes = _ -> 50;
    cluster.capacityMegabytes = node -> node == 4 ? 70 : 1000;
    cluster.grow(4);
    cluster.ask(new ControlRequest.Drain(cluster.token(), List.of(1), true));
    cluster.machine.follow();
    cluster.machine.lead(cluster);
    // The small node is heard from first, and knows no sizes.
    cluster.reports = node -> node == 4;
    cluster.pass(6);
    cluster.reports = _ -> true;
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsEntry(4, 50).containsEntry(1, 100);
  }

  /** Node 4 joins and is given replicas, and its disk fills before it has their copies. */
  private static PaperCluster withFullNewcomer(Consumer<PaperCluster> before) {
    var cluster = new PaperCluster(3);
    cluster.create("s", 12);
    cluster.megabytes = _ -> 10;
    cluster.takesCopies = node -> node != 4;
    before.accept(cluster);
    cluster.grow(4);
    assertThat(megabytes(cluster).get(4)).isPositive();
    cluster.isFull = node -> node == 4;
    cluster.pass(10);
    return cluster;
  }

  @Test
  void aMoveToANodeThatFillsIsTurnedToOneWithRoom() {
    var cluster = withFullNewcomer(_ -> {});
    assertThat(cluster.partitions()).allMatch(it -> it.settled() && !it.holds(4));
    assertThat(cluster.staysStill(60)).isTrue();
  }

  @Test
  void nodesThatJoinAFullClusterAreNotFilledInTurn() {
    var cluster = new PaperCluster(9);
    cluster.capacityMegabytes = _ -> 240;
    cluster.create("s", 24);
    cluster.megabytes = _ -> 30;
    cluster.isFull = node -> node <= 9;
    cluster.pass(10);
    cluster.movesFinish = false;
    cluster.grow(12);
    cluster.pass(60);
    assertThat(List.of(10, 11, 12))
        .allSatisfy(node -> assertThat(megabytes(cluster).get(node)).isBetween(100, 200));
  }

  @Test
  void aDrainOntoANodeThatFillsIsTakenBackAndSaysWhy() {
    var cluster = withFullNewcomer(_ -> {});
    cluster.isFull = _ -> false;
    cluster.ask(new ControlRequest.Drain(cluster.token(), List.of(3), true));
    cluster.pass(10);
    assertThat(megabytes(cluster).get(4)).isPositive();
    cluster.isFull = node -> node == 4;
    cluster.pass(10);
    assertThat(cluster.partitions()).allMatch(it -> it.settled() && !it.holds(4));
    assertThat(moves(cluster).homeless()).isNotEmpty();
    assertThat(cluster.staysStill(60)).isTrue();
  }

  @Test
  void aRepairOntoANodeThatFillsGoesToTheNextThatJoins() {
    var cluster =
        withFullNewcomer(it -> {
          it.dead.add(3);
          it.pass(60);
        });
    assertThat(moves(cluster).homeless()).isNotEmpty();
    cluster.grow(5);
    assertThat(cluster.partitions()).allMatch(it -> it.settled() && it.holds(5) && !it.holds(4));
  }

  @Test
  void aNewSpaceKeepsOffAFullNodeUnlessWhatFilledItHasBeenDropped() {
    var cluster = new PaperCluster(5);
    cluster.create("s", 10);
    cluster.megabytes = _ -> 100;
    cluster.movesFinish = false;
    cluster.isFull = node -> node == 5;
    cluster.pass(6);
    cluster.ask(cluster.creation("t", 10));
    assertThat(cluster.map().space("t").orElseThrow().partitions())
        .allMatch(it -> it.replicas().size() == 3 && !it.holds(5));
    cluster.ask(new ControlRequest.DropSpace(cluster.token(), 1));
    cluster.ask(cluster.creation("u", 10));
    assertThat(cluster.map().space("u").orElseThrow().partitions()).anyMatch(it -> it.holds(5));
  }

  @Test
  void aNewSpaceTakesAFullNodeOnlyToKeepItsReplicasApart() {
    for (var cluster :
        List.of(
            new PaperCluster(6, n -> "h" + n, n -> "z" + "abcabb".charAt(n - 1)),
            new PaperCluster(6, n -> "h" + "abcabb".charAt(n - 1), _ -> ""))) {
      cluster.create("s", 10);
      cluster.megabytes = _ -> 100;
      cluster.movesFinish = false;
      cluster.isFull = node -> node == 3 || node == 6;
      cluster.pass(6);
      cluster.ask(cluster.creation("t", 10));
      assertThat(cluster.map().space("t").orElseThrow().partitions())
          .hasSize(10)
          .allMatch(it -> it.holds(3) && it.holds(1) != it.holds(4) && it.holds(2) != it.holds(5))
          .noneMatch(it -> it.holds(6));
    }
  }

  @Test
  void aDrainedNodeStaysAMemberUntilItKnowsOrIsDown() {
    var cluster = new PaperCluster(5);
    cluster.create("s", 12);
    cluster.reports = node -> node < 4;
    cluster.ask(new ControlRequest.Drain(cluster.token(), List.of(4, 5), true));
    cluster.pass(60);
    assertThat(megabytes(cluster)).containsKeys(4, 5);
    cluster.reports = _ -> true;
    cluster.dead.add(5);
    cluster.pass(15);
    assertThat(cluster.map().members()).hasSize(3);
  }

  @Test
  void everyMixOfSizesAndWorkComesToRest() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      int[] capacities = random.ints(13, 100, 1500).toArray();
      int[] sizes = random.ints(30, 0, 11).map(root -> root * root).toArray();
      int[] work = random.ints(30, -500, 1000).map(each -> Math.max(0, each)).toArray();
      var cluster = new PaperCluster(5, node -> "h" + node % 5, _ -> "");
      cluster.capacityMegabytes = node -> capacities[node];
      cluster.cores = node -> 1 + capacities[node] / 100;
      cluster.create("s", 30);
      cluster.megabytes = partition -> sizes[partition];
      cluster.work = partition -> work[partition];
      cluster.grow(12);
      cluster.pass(1200);
      assertThat(cluster.staysStill(300)).as("seed %d", seed).isTrue();
      assertThat(megabytes(cluster))
          .as("seed %d", seed)
          .allSatisfy((node, held) -> assertThat(held).isLessThanOrEqualTo(capacities[node]));
    }
  }
}
