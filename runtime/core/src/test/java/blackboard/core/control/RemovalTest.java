package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 is gone, and the control group has no leader. */
class RemovalTest {
  private static final List<Integer> GONE = List.of(2);

  private final ClusterMap map = new PaperCluster(4).map();

  @Test
  void aGroupCaughtPromotingIsJudgedByItsLongestLog() {
    Removal removal =
        plan(
            status(1, replica(true, 34, List.of(4, 1, 2))),
            status(3, replica(false, 35, List.of(4, 1, 2, 3))),
            status(4, replica(true, 35, List.of(4, 1, 2, 3))));
    assertThat(removal)
        .isEqualTo(
            new Removal(
                List.of(new NodeRequest.BestLog(Group.CONTROL, 4, 35)),
                List.of(1, 3, 4),
                List.of(),
                List.of()));
  }

  @Test
  void aVoterThatHasYetToOpenItsReplicaPutsItsGroupOffAndIsNoObstacle() {
    Removal removal = plan(status(1, replica(true, 5, List.of(1, 2, 3))), status(3));
    assertThat(removal).isEqualTo(new Removal(List.of(), List.of(), List.of(), List.of()));
  }

  @Test
  void aVoterThatDoesNotAnswerIsAnObstacle() {
    Removal removal = plan(status(1, replica(true, 5, List.of(1, 2, 3))));
    assertThat(removal.waiting()).isEmpty();
    assertThat(removal.obstacles()).singleElement().asString().contains("also waits for node 3");
  }

  @Test
  void oneSureSurvivorOfThreeIsARisk() {
    Removal removal =
        plan(
            status(1, replica(true, 5, List.of(1, 2, 3))),
            status(3, replica(false, 5, List.of(1, 2, 3))));
    assertThat(removal.risky()).containsExactly(Group.CONTROL);
  }

  @Test
  void theLastOfTwoVotersIsNotFreedWhileANewcomerThatMayKnowMoreIsSilent() {
    Removal removal = plan(status(1, replica(true, 5, List.of(1, 2))));
    assertThat(removal.waiting()).isEmpty();
    assertThat(removal.obstacles()).singleElement().asString().contains("also waits for node 3");
  }

  @Test
  void theLastOfTwoVotersIsARiskIfItWasToBePutOut() {
    Removal removal = plan(status(4, replica(true, 5, List.of(4, 2))), status(1), status(3));
    assertThat(removal.risky()).containsExactly(Group.CONTROL);
  }

  @Test
  void theLastOfTwoVotersIsARiskIfTheOtherMayHavePromotedANewcomerThatIsGoneToo() {
    var health = Health.of(map, List.of(status(1, replica(true, 5, List.of(1, 2)))));
    assertThat(Removal.plan(health, List.of(2, 3)).risky()).containsExactly(Group.CONTROL);
  }

  @Test
  void theLastOfTwoVotersIsARiskOnlyIfANewcomerCannotVouchForItsDisk() {
    List<Integer> voters = List.of(1, 2);
    NodeStatus last = status(1, replica(true, 5, voters));
    assertThat(plan(last, status(3, replica(false, 0, voters))).risky()).hasSize(1);
    assertThat(plan(last, status(3, replica(true, 5, voters))).risky()).isEmpty();
  }

  @Test
  void aNewcomerWhoseLogDoesNotYetNameItSetsNoMarkForTheOthers() {
    List<Integer> voters = List.of(1, 2);
    Removal removal =
        plan(status(1, replica(true, 5, voters)), status(3, replica(false, 9, voters)));
    assertThat(removal.waiting()).containsExactly(new NodeRequest.BestLog(Group.CONTROL, 4, 5));
  }

  @Test
  void afterTheNodesReturnAGroupIsToldAgainOnlyIfItHadBeenAndASurvivorHasTheBestLog() {
    assertThat(resume(5, List.of(Group.CONTROL)).waitingGroups()).containsExactly(Group.CONTROL);
    assertThat(resume(5, List.of(Group.CONTROL)).survivors()).containsExactly(1, 3);
    assertThat(resume(6, List.of(Group.CONTROL)).waiting()).isEmpty();
    assertThat(resume(5, List.of()).waiting()).isEmpty();
  }

  private Removal resume(long returnersLastIndex, List<Group> told) {
    List<Integer> voters = List.of(1, 2, 3);
    List<NodeStatus> statuses =
        List.of(
            status(1, replica(true, 5, voters)),
            status(2, replica(false, returnersLastIndex, voters)),
            status(3, replica(false, 4, voters)));
    return Removal.resume(Health.of(map, statuses), GONE, told);
  }

  private Removal plan(NodeStatus... statuses) {
    return Removal.plan(Health.of(map, List.of(statuses)), GONE);
  }

  private NodeStatus status(int node, NodeStatus.Replica... replicas) {
    var self = new Incarnation(node, 0, "", List.of(), map.version());
    return new NodeStatus(
        map.cluster(),
        self,
        1,
        0,
        null,
        List.of(),
        List.of(replicas),
        NodeStatus.Memory.UNKNOWN,
        NodeStatus.Fitness.UNKNOWN,
        List.of());
  }

  /** Its group is in a move that the map has yet to see finished. */
  private NodeStatus.Replica replica(boolean sure, long lastIndex, List<Integer> voters) {
    long epoch = map.control().settledEpoch() + 1;
    return new NodeStatus.Replica(
        Group.CONTROL,
        4,
        0,
        sure,
        4,
        lastIndex,
        voters,
        List.of(),
        epoch,
        List.of(),
        "",
        true,
        0,
        0,
        0);
  }
}
