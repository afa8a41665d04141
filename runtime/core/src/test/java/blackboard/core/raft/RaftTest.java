package blackboard.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.AskVote;
import blackboard.core.raft.Stage.Letter;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftTest {
  private final Stage stage = new Stage(3);
  private final Stage.Node first = stage.node(1);

  RaftTest() {
    stage.campaign(1, 2, 3);
    stage.pass(1, 2, 3);
  }

  @Test
  void anEntryCommitsOnlyOnceAMajorityHasSyncedIt() {
    stage.node(2).diskStalled = true;
    first.write("a");
    stage.pass(1, 2);
    assertThat(first.committed()).isEmpty();
    stage.node(2).diskStalled = false;
    stage.pass(1, 2);
    assertThat(stage.node(2).committed()).containsExactly("a");
  }

  @Test
  void theLeaderSendsWithoutWaitingForItsOwnDisk() {
    first.diskStalled = true;
    first.write("a");
    stage.talk(1, 2, 3);
    assertThat(first.committed()).containsExactly("a");
  }

  @Test
  void aFollowerThatSaysNothingIsSentOnlyAWindowOfEntries() {
    for (int i = 0; i < 100; i++) {
      first.write("x".repeat(100));
      stage.talk(1, 2);
    }
    int sent =
        stage.take(letter -> letter.to() == 3).stream()
            .mapToInt(letter -> ((Append) letter.message()).entries().size())
            .sum();
    assertThat(sent).isBetween(2, 10);
    stage.pass(1, 2, 3);
    assertThat(stage.node(3).committed()).hasSize(100);
  }

  @Test
  void aGroupAtRestSendsNothing() {
    for (int id = 1; id <= 3; id++) {
      stage.node(id).fireTimers();
    }
    assertThat(stage.take(letter -> true)).isEmpty();
  }

  @Test
  void aReplicaThatWasCutOffDoesNotDeposeTheLeader() {
    long term = first.raft.term();
    stage.campaign(3);
    stage.pass(3);
    stage.pass(1, 2, 3);
    assertThat(first.raft.term()).isEqualTo(term);
    assertThat(stage.node(3).raft.leader()).isEqualTo(1);
  }

  @Test
  void aLeaderThatHearsFromNobodyResigns() {
    first.write("a");
    for (int i = 0; i < 10; i++) {
      stage.pass(1);
    }
    assertThat(first.raft.leader()).isZero();
  }

  @Test
  void aDeposedLeaderCanConfirmNoReadAndLosesItsUncommittedEntries() {
    first.write("lost");
    stage.loseAll();
    stage.campaign(2, 3);
    stage.node(2).write("kept");
    stage.talk(2, 3);
    long round = first.raft.requestRound();
    stage.exchange(letter -> letter.from() == 1);
    assertThat(first.raft.confirmedRound()).isLessThan(round);
    stage.pass(1, 2, 3);
    assertThat(first.committed()).containsExactly("kept");
  }

  @Test
  void readsThatArriveTogetherShareOneRound() {
    long round = first.raft.requestRound();
    assertThat(first.raft.requestRound()).isEqualTo(round);
    List<Letter> questions = stage.take(letter -> true);
    assertThat(questions).hasSize(2);
    assertThat(first.raft.confirmedRound()).isLessThan(round);
    stage.deliver(questions.getFirst());
    stage.talk(1, 2, 3);
    assertThat(first.raft.confirmedRound()).isEqualTo(round);
  }

  @Test
  void twoWhoStandAtOnceDoNotSplitTheVote() {
    long term = first.raft.term();
    for (int id : List.of(2, 3)) {
      stage.node(id).raft.peerLost(1);
      stage.node(id).fireTimers();
    }
    stage.talk(2, 3);
    assertThat(stage.node(3).raft.leader()).isEqualTo(2);
    assertThat(stage.node(3).raft.term()).isEqualTo(term + 1);
  }

  @Test
  void aVoteThatWasLostWithItsLinkIsAskedForAgainAtOnce() {
    stage.node(3).raft.peerLost(1);
    stage.node(2).raft.peerLost(1);
    stage.node(2).fireTimers();
    stage.exchange(
        letter -> letter.to() != 1 && !(letter.message() instanceof AskVote ask && !ask.trial()));
    stage.loseAll();
    assertThat(stage.node(3).raft.leader()).isZero();

    stage.node(2).raft.peerFound(3);
    stage.talk(2, 3);
    assertThat(stage.node(3).raft.leader()).isEqualTo(2);
  }

  @Test
  void aLeaderCommitsWhatItHasBeforeItHandsOver() {
    first.write("a");
    assertThat(first.raft.transferLead(3)).isTrue();
    stage.talk(1, 2, 3);
    assertThat(stage.node(3).raft.isEstablished()).isTrue();
    assertThat(first.committed()).containsExactly("a");
  }

  @Test
  void aSuccessorThatHadGivenUpOnItsLeaderIsToldAgainAtOnce() {
    stage.node(3).raft.peerLost(1);
    first.raft.transferLead(3);
    stage.talk(1, 2, 3);
    first.raft.peerFound(3);
    stage.talk(1, 2, 3);
    assertThat(stage.node(3).raft.isEstablished()).isTrue();
  }

  @Test
  void aLostWordToTakeOverIsRepeatedAtTheNextTick() {
    first.raft.transferLead(3);
    stage.loseAll();
    first.fireTimers();
    stage.talk(1, 2, 3);
    assertThat(stage.node(3).raft.isEstablished()).isTrue();
  }

  @Test
  void aHandoverThatGetsNoAnswerIsGivenUp() {
    first.raft.transferLead(3);
    stage.pass(1, 2);
    stage.pass(1, 2);
    first.write("a");
    stage.talk(1, 2);
    assertThat(first.committed()).containsExactly("a");
  }

  @Test
  void theNextLeaderFinishesAMove() {
    first.write("a");
    stage.join(4);
    first.raft.place(1, List.of(2, 3, 4));
    stage.talk(1, 2, 3);
    stage.loseAll();
    stage.campaign(2, 3);
    stage.pass(2, 3, 4);
    assertThat(stage.node(4).raft.members().voters()).containsExactly(2, 3, 4);
    assertThat(stage.node(4).committed()).containsExactly("a");
  }

  @Test
  void aLeaderThatLeavesHandsOverToAnOldVoterBeforeTheNewcomer() {
    stage.join(4);
    first.raft.place(1, List.of(4, 2, 3));
    stage.pass(1, 2, 3, 4);
    assertThat(stage.node(2).raft.isEstablished()).isTrue();
    assertThat(stage.node(2).raft.members().voters()).containsExactly(2, 3, 4);
  }

  @Test
  void aLeaderThatLeavesPassesOverAVoterThatHasJustReturned() {
    first.raft.peerFound(2);
    first.raft.place(1, List.of(2, 3));
    stage.talk(1, 2, 3);
    assertThat(stage.node(3).raft.isEstablished()).isTrue();
  }

  @Test
  void aLeaderWithAnOldMapDoesNotUndoAMove() {
    stage.join(4);
    stage.node(2).raft.place(1, List.of(1, 2, 3));
    first.raft.place(2, List.of(2, 3, 4));
    stage.pass(1, 2, 3, 4);
    assertThat(stage.node(2).raft.isEstablished()).isTrue();
    assertThat(stage.node(2).raft.members().voters()).containsExactly(2, 3, 4);
  }

  @Test
  void aVoteLeavesOnlyOnceItIsDurable() {
    stage.node(3).diskStalled = true;
    stage.deliver(new Letter(2, 3, new AskVote(9, false, stage.node(2).bootId(), 9, 8, 0, 0)));
    assertThat(stage.take(letter -> letter.from() == 3)).isEmpty();
    stage.node(3).diskStalled = false;
    assertThat(stage.take(letter -> letter.from() == 3)).hasSize(1);
  }
}
