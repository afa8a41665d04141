package blackboard.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Eras;
import blackboard.core.raft.Message.Accepted;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.Vote;
import blackboard.core.raft.Stage.Letter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a replica that has forgotten something could lose saved data. */
class RestartRuleTest {
  private static Stage ledByFirst(int voterCount) {
    Stage stage = new Stage(voterCount);
    int[] all = IntStream.rangeClosed(1, voterCount).toArray();
    stage.campaign(all);
    stage.pass(all);
    return stage;
  }

  @Test
  void aForgottenVoteCannotServeTwoLeaders() {
    Stage stage = ledByFirst(5);
    List.of(3, 4, 5).forEach(id -> stage.node(id).raft.peerLost(1));
    stage.node(5).fireTimers();
    stage.exchange(letter -> letter.from() >= 3 && letter.to() >= 3 && !isRealVote(letter));
    List<Letter> votes = stage.take(RestartRuleTest::isRealVote);
    stage.loseAll();

    stage.wipe(3);
    stage.node(1).write("a");
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).lastIndex()).isEqualTo(stage.node(1).lastIndex());
    assertThat(stage.node(1).committed()).isEmpty();

    votes.forEach(stage::deliver);
    assertThat(stage.node(5).raft.leader()).as("won with the forgotten vote").isEqualTo(5);
    assertThat(stage.node(3).sure()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcknowledgementFromBeforeAWipeCommitsNothingThatCanThenBeLost(boolean isOvertaken) {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.exchange(letter -> letter.to() == 2);
    List<Letter> late = stage.take(letter -> letter.message() instanceof Accepted);
    stage.loseAll();

    stage.wipe(2);
    if (isOvertaken) {
      stage.exchange(letter -> letter.from() == 2 || (letter.to() == 2 && !carriesData(letter)));
    }
    stage.loseAll();
    late.forEach(stage::deliver);
    stage.talk(1);
    assertThat(stage.node(1).committed()).isEqualTo(isOvertaken ? List.of() : List.of("a"));

    // The two that lack the entry are a majority, but may not act as one.
    stage.loseAll();
    stage.campaign(3, 2);
    stage.pass(2, 3);
    assertThat(stage.node(3).raft.leader()).isZero();
    stage.pass(1, 2, 3);
    assertThat(stage.node(2).committed()).containsExactly("a");
    assertThat(stage.node(2).sure()).isTrue();
  }

  @Test
  void aWipedLeaderIsNotGivenItsOldVotes() {
    Stage stage = new Stage(3);
    stage.node(1).fireTimers();
    stage.exchange(letter -> !isRealVote(letter));
    List<Letter> oldVotes = stage.take(RestartRuleTest::isRealVote);
    oldVotes.forEach(stage::deliver);
    assertThat(stage.node(1).raft.leader()).isEqualTo(1);
    stage.loseAll();

    Stage.Node wiped = stage.wipe(1);
    wiped.fireTimers();
    stage.loseAll();
    for (int voter : List.of(2, 3)) {
      stage.deliver(new Letter(voter, 1, new Vote(1, true, true, wiped.bootId(), 9, true, false)));
    }
    assertThat(wiped.raft.term()).as("it stands in its old term").isEqualTo(1);
    oldVotes.forEach(stage::deliver);
    stage.talk(1, 2, 3);
    assertThat(wiped.raft.leader()).isZero();
  }

  @Test
  void aNewBootIdMakesTheLeaderSendEverythingAgain() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.pass(1, 2, 3);
    stage.wipe(3);
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).containsExactly("a");
    assertThat(stage.node(3).sure()).isTrue();
  }

  /** It fills the first empty disk before it meets the second. */
  @Test
  void aDeposedLeaderDoesNotGoOnWithThoseWhoHaveForgottenItsSuccessor() {
    Stage stage = ledByFirst(3);
    stage.campaign(2, 3);
    stage.node(2).write("lost");
    stage.pass(2, 3);
    stage.loseAll();

    stage.empty(2);
    stage.empty(3);
    stage.node(1).write("a");
    stage.pass(1, 2);
    stage.pass(1, 2, 3);
    assertThat(stage.node(1).committed()).isEmpty();
    assertThat(List.of(1, 2, 3)).allMatch(id -> stage.node(id).raft.leader() == 0);

    stage.node(3).raft.losses().acceptLossOf(List.of(), 1);
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).containsExactly("a");
    assertThat(Eras.of(stage.node(1).raft.term())).isEqualTo(1);
  }

  @Test
  void anEmptiedDiskIsHarmlessOnceTheOthersHaveCommittedItsNewBootId() {
    Stage stage = ledByFirst(3);
    stage.empty(2);
    stage.node(1).write("a");
    stage.exchange(letter -> letter.to() != 2 || stage.node(1).raft.members().bootIdOf(2) == 0);
    stage.loseAll();
    assertThat(stage.node(2).lastIndex()).isZero();

    stage.empty(3);
    stage.node(1).write("b");
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).containsExactly("a", "b");
  }

  @Test
  void aSupplantedFolderElectsNobodyAndLearnsThatItIsUnsure() {
    Stage stage = ledByFirst(3);
    Stage.Node earlier = supplantThird(stage);
    stage.node(1).write("a");
    stage.pass(1, 3);
    stage.loseAll();

    stage.bringBack(earlier);
    stage.campaign(2, 3);
    stage.pass(2, 3);
    assertThat(stage.node(2).raft.leader()).isZero();
    assertThat(earlier.sure()).isFalse();

    stage.pass(1, 2, 3);
    assertThat(earlier.committed()).containsExactly("a");
    assertThat(earlier.sure()).isTrue();
  }

  /** Its successor may be running too, and electing with the third voter. */
  @Test
  void aSupplantedFolderCommitsNothingUntilTheOthersHaveNamedItAnew() {
    Stage stage = ledByFirst(3);
    Stage.Node earlier = supplantThird(stage);

    stage.bringBack(earlier);
    stage.node(1).write("a");
    stage.pass(1, 3);
    assertThat(earlier.lastIndex()).isEqualTo(stage.node(1).lastIndex());
    assertThat(stage.node(1).committed()).isEmpty();
    assertThat(earlier.sure()).isFalse();

    stage.pass(1, 2, 3);
    assertThat(earlier.committed()).containsExactly("a");
    assertThat(earlier.sure()).isTrue();
  }

  @Test
  void aVoterThatHasAbstainedMakesNoMajorityWithTheFolderThatWasSupplantedMeanwhile() {
    Stage stage = ledByFirst(3);
    Stage.Node earlier = stage.node(3);
    Stage.Node later = stage.wipe(3);
    stage.node(2).isOutgrown = true;
    stage.node(1).write("a");
    stage.pass(1, 3);
    stage.pass(1, 3);
    assertThat(later.committed()).containsExactly("a");
    assertThat(later.sure()).isTrue();

    stage.loseAll();
    stage.bringBack(earlier);
    stage.campaign(2, 3);
    stage.pass(2, 3);
    assertThat(stage.node(2).raft.leader()).isZero();
    assertThat(earlier.raft.leader()).isZero();
  }

  @Test
  void aVoterThatHasWonAForgottenVoteDoesNotAbstainForTheOldLeader() {
    Stage stage = ledByFirst(3);
    stage.campaign(2, 3);
    stage.node(2).write("new");
    stage.pass(2, 3);
    stage.node(2).raft.resign();
    stage.loseAll();

    stage.wipe(3);
    stage.node(2).isOutgrown = true;
    stage.node(1).write("old");
    stage.pass(1, 3);
    assertThat(stage.node(1).committed()).isEmpty();
  }

  @Test
  void aLeaderDoesNotCommitAloneBesideAnAbstainerAndAVoterThatIsGone() {
    Stage stage = ledByFirst(3);
    stage.wipe(3);
    stage.node(2).isOutgrown = true;
    stage.pass(1, 3);
    stage.pass(1, 3);
    assertThat(stage.node(3).sure()).isTrue();

    stage.node(1).write("a");
    stage.node(1).raft.losses().declareGone(3, 0, 0);
    stage.pass(1);
    assertThat(stage.node(1).committed()).isEmpty();
  }

  private static Stage.Node supplantThird(Stage stage) {
    Stage.Node earlier = stage.node(3);
    Stage.Node later = stage.wipe(3);
    stage.pass(1, 2, 3);
    assertThat(later.sure()).isTrue();
    return earlier;
  }

  @Test
  void afterAPowerCutEveryVoterIsNeededOnce() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.talk(1, 3);
    stage.loseAll();
    List.of(1, 2, 3).forEach(id -> stage.node(id).reboot());
    stage.pass(1, 2);
    assertThat(stage.node(1).raft.leader()).isZero();
    assertThat(stage.node(1).raft.silentVoters()).containsExactly(3);

    stage.pass(2, 1, 3);
    assertThat(stage.node(2).committed()).containsExactly("a");
    stage.campaign(2, 3);
    assertThat(stage.node(2).raft.isEstablished()).isTrue();
  }

  @Test
  void anOperatorEndsTheWaitForAVoterThatIsGone() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.pass(1, 2, 3);
    stage.node(2).reboot();
    stage.campaign(3, 2);
    stage.pass(2, 3);
    assertThat(stage.node(3).raft.leader()).isZero();

    List.of(2, 3).forEach(id -> stage.node(id).raft.losses().declareGone(1, 0, 0));
    stage.pass(2, 3);
    assertThat(stage.node(3).raft.members().voters()).containsExactly(2, 3);
    assertThat(stage.node(3).raft.gone()).isEmpty();
    assertThat(stage.node(2).committed()).containsExactly("a");
  }

  @Test
  void aRepeatedWordDoesNotDeposeALeaderWhoseEntriesASurvivorHasYetToTake() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.pass(1, 2);
    stage.loseAll();
    stage.node(3).reboot();
    Stage.Node best = stage.node(2);
    Runnable word =
        () -> {
          long lastTerm = best.term(best.lastIndex());
          for (int id : List.of(2, 3)) {
            stage.node(id).raft.losses().acceptLossOf(List.of(1), lastTerm);
            stage.node(id).raft.losses().declareGone(1, lastTerm, best.lastIndex());
          }
        };
    word.run();
    best.fireTimers();
    stage.exchange(it -> it.to() != 1 && !(it.message() instanceof Message.Append));
    assertThat(best.raft.leader()).isEqualTo(2);

    word.run();
    stage.talk(2, 3);
    assertThat(best.raft.isEstablished()).isTrue();
  }

  @Test
  void aReplicaThatIsCatchingUpDoesNotLeadTheMembersOfLongAgo() {
    Stage stage = ledByFirst(1);
    for (int i = 0; i < 30; i++) {
      stage.node(1).write("x".repeat(100));
    }
    stage.join(2);
    stage.join(3);
    stage.node(1).raft.place(1, List.of(1, 2, 3));
    stage.pass(1, 2, 3);
    stage.campaign(2, 3);
    stage.loseAll();

    Stage.Node wiped = stage.join(1);
    stage.node(2).raft.peerFound(1);
    stage.exchange(letter -> wiped.lastIndex() == 0);
    assertThat(wiped.raft.members().voters()).containsExactly(1);
    stage.campaign(1);
    stage.pass(1);
    assertThat(wiped.raft.leader()).isZero();
  }

  /** The map may never hear that the group has reached the first placement of an era. */
  @Test
  void aNewcomerDoesNotStartAgainForOldEntriesThatItsOwnLeaderSent() {
    Stage stage = ledByFirst(1);
    for (int i = 0; i < 30; i++) {
      stage.node(1).write("x".repeat(100));
    }
    long epoch = Eras.firstTermAfter(0);
    stage.node(1).raft.place(epoch, List.of(1));
    stage.pass(1);

    Losses newcomer = stage.join(2).raft.losses();
    stage.node(1).raft.place(epoch + 1, List.of(1, 2));
    for (int round = 0; round < 20; round++) {
      stage.node(1).fireTimers();
      for (Letter letter : stage.take(_ -> true)) {
        assertThat(letter.to() == 2 && newcomer.isOutlivedBy(letter.message())).isFalse();
        stage.deliver(letter);
      }
    }
    assertThat(stage.node(2).committed()).hasSize(30);
  }

  @Test
  void nodesThatLeftAndCameBackEmptyDoNotElectOneThatMissedTheMove() {
    Stage stage = ledByFirst(3);
    moveAwayBehindTheBackOf(stage, 3, 1, 2);
    stage.campaign(3, 1, 2);
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).raft.leader()).isZero();
  }

  @Test
  void anOperatorsRemovalDoesNotReviveOneThatMissedTheMove() {
    Stage stage = ledByFirst(3);
    moveAwayBehindTheBackOf(stage, 3, 1, 2);
    List.of(2, 3).forEach(id -> stage.node(id).raft.losses().declareGone(1, 0, 0));
    stage.campaign(3, 2);
    stage.pass(2, 3);
    assertThat(stage.node(3).raft.leader()).isZero();
  }

  @Test
  void nodesThatLeftAndCameBackEmptyDoNotFollowALeaderThatMissedTheMove() {
    Stage stage = ledByFirst(3);
    stage.campaign(2, 3);
    moveAwayBehindTheBackOf(stage, 1, 2, 3);
    stage.node(1).raft.place(2, List.of(1, 2, 3));
    stage.node(1).write("a");
    stage.pass(1, 2, 3);
    assertThat(stage.node(1).committed()).isEmpty();
  }

  @Test
  void twoVotersDoNotElectBehindTheBackOfALearnerThatMayHaveBeenPromoted() {
    Stage stage = thirdPromotedUnheardBySecond();
    stage.node(1).write("a");
    stage.pass(1, 3);
    assertThat(stage.node(1).committed()).containsExactly("a");
    assertThat(stage.node(2).raft.members().voters()).containsExactly(1, 2);
    stage.loseAll();

    stage.wipe(1);
    stage.campaign(2, 1);
    stage.pass(1, 2);
    assertThat(stage.node(2).raft.leader()).isZero();

    stage.campaign(3, 1, 2);
    stage.pass(1, 2, 3);
    assertThat(stage.node(2).committed()).containsExactly("a");
  }

  @Test
  void aRemovalFreesAGroupWhoseLatestLogIsALearners() {
    Stage stage = ledByFirst(3);
    stage.campaign(2, 1, 3);
    stage.join(4);
    Raft second = stage.node(2).raft;
    second.place(1, List.of(1, 2, 3, 4));
    for (int i = 0; i < 4; i++) {
      stage.exchange(_ -> second.members().voters().size() == 3);
      stage.node(2).fireTimers();
    }
    assertThat(second.members().voters()).hasSize(4);
    stage.loseAll();
    // Node 1 wins a term without the promotion, reaches only the learner, and is lost.
    List.of(1, 3).forEach(id -> stage.node(id).raft.peerLost(2));
    stage.node(1).fireTimers();
    stage.exchange(
        letter -> letter.to() != 2 && (letter.to() == 4 || !(letter.message() instanceof Append)));
    assertThat(stage.node(4).raft.leader()).isEqualTo(1);
    stage.loseAll();

    List.of(2, 3, 4).forEach(id -> stage.node(id).raft.losses().declareGone(1, 0, 0));
    stage.pass(2, 3, 4);
    stage.pass(2, 3, 4);
    assertThat(stage.node(4).raft.isEstablished()).isTrue();
    assertThat(second.members().voters()).containsExactly(2, 3, 4);
  }

  @Test
  void aCandidateWhoseDiskHangsAdmitsThatItsElectionIsStuck() {
    Stage stage = ledByFirst(3);
    stage.node(2).diskStalled = true;
    stage.campaign(2, 3);
    stage.pass(2);
    assertThat(stage.node(2).raft.isElectionStuck()).isTrue();
  }

  @Test
  void aRemovalLetsNoSurvivorLeadAloneThatMissedAPromotion() {
    Stage stage = thirdPromotedUnheardBySecond();
    long last = stage.node(1).write("a");
    stage.pass(1, 3);
    assertThat(stage.node(1).committed()).containsExactly("a");
    stage.loseAll();

    List.of(2, 3)
        .forEach(
            id -> stage.node(id).raft.losses().declareGone(1, stage.node(1).raft.term(), last));
    stage.pass(2);
    assertThat(stage.node(2).raft.leader()).isZero();
    stage.node(2).reboot();
    stage.pass(2);
    assertThat(stage.node(2).raft.term()).isEqualTo(stage.node(1).raft.term());

    stage.pass(2, 3);
    stage.pass(2, 3);
    assertThat(stage.node(2).committed()).containsExactly("a");
  }

  @Test
  void aSurvivorThatRestartsInTheMiddleOfARemovalStandsOnceItIsToldAgain() {
    Stage stage = ledByFirst(2);
    Stage.Node second = stage.node(2);
    long term = second.raft.term();
    second.raft.losses().declareGone(1, term, second.lastIndex());
    second.reboot();
    stage.pass(2);
    assertThat(second.raft.leader()).isZero();

    second.raft.losses().declareGone(1, term, second.lastIndex());
    stage.pass(2);
    assertThat(second.raft.isEstablished()).isTrue();
  }

  @Test
  void aGoneVoterThatReturnsBeforeAllWereToldIsTakenBackWithWhatItSaved() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("a");
    stage.pass(1, 2);
    stage.node(1).write("b");
    stage.loseAll();
    List.of(1, 2, 3).forEach(id -> stage.node(id).reboot());
    stage.node(3).raft.losses().declareGone(1, 0, 0);

    stage.pass(1, 2, 3);
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).containsExactly("a", "b");
  }

  @Test
  void aGoneVoterThatStillLeadsIsFollowedAgain() {
    Stage stage = ledByFirst(3);
    stage.node(3).raft.losses().declareGone(1, 0, 0);
    stage.node(1).write("a");
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).containsExactly("a");
  }

  @Test
  void aGoneVoterIsNotTakenBackOnceTheGroupHasGoneOnWithoutWhatItSaved() {
    Stage stage = ledByFirst(3);
    stage.node(1).write("lost");
    stage.pass(1, 2);
    stage.loseAll();
    stage.wipe(2);
    List.of(2, 3).forEach(id -> stage.node(id).raft.losses().declareGone(1, 0, 0));
    stage.node(3).fireTimers();
    stage.exchange(letter -> letter.to() != 1 && stage.node(3).raft.commitIndex() < 2);
    stage.loseAll();
    List.of(1, 2, 3).forEach(id -> stage.node(id).reboot());
    assertThat(stage.node(2).raft.members().voters()).contains(1);

    stage.node(1).fireTimers();
    stage.talk(1, 2, 3);
    assertThat(List.of(stage.node(2).raft.gone(), stage.node(3).raft.gone()))
        .containsOnly(List.of(1));
  }

  @Test
  void aLeaderResignsWhenATrialShowsThatAnotherFolderHasItsSeat() {
    Stage stage = ledByFirst(3);
    Stage.Node original = stage.node(1);
    stage.wipe(1);
    stage.campaign(2, 3);
    stage.pass(1, 2, 3);
    stage.loseAll();
    stage.bringBack(original);

    stage.node(3).raft.peerLost(2);
    stage.node(3).fireTimers();
    stage.take(letter -> letter.to() == 1).forEach(stage::deliver);
    assertThat(original.sure()).isFalse();
    assertThat(original.raft.leader()).isZero();
  }

  private static void moveAwayBehindTheBackOf(Stage stage, int stale, int leader, int other) {
    List.of(4, 5, 6).forEach(stage::join);
    stage.node(leader).raft.place(1, List.of(4, 5, 6));
    stage.pass(leader, other, 4, 5, 6);
    assertThat(stage.node(4).raft.members().voters()).containsExactly(4, 5, 6);
    assertThat(stage.node(stale).raft.members().voters()).containsExactly(1, 2, 3);
    stage.loseAll();
    stage.join(leader).raft.fence(1);
    stage.join(other).raft.fence(1);
  }

  private static boolean isRealVote(Letter letter) {
    return letter.message() instanceof Vote vote && !vote.trial();
  }

  private static boolean carriesData(Letter letter) {
    return letter.message() instanceof Append append
        && append.entries().stream().anyMatch(entry -> entry.kind() == Raft.DATA);
  }

  private static Stage thirdPromotedUnheardBySecond() {
    Stage stage = ledByFirst(2);
    stage.join(3);
    Raft first = stage.node(1).raft;
    first.place(1, List.of(1, 2, 3));
    for (int i = 0; i < 4; i++) {
      stage.exchange(letter -> letter.to() != 2 || first.members().voters().size() == 2);
      stage.node(1).fireTimers();
    }
    return stage;
  }
}
