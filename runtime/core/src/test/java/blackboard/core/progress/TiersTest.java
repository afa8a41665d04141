package blackboard.core.progress;

import static blackboard.core.progress.Conversation.busy;
import static blackboard.core.progress.Conversation.quiet;
import static blackboard.core.progress.Conversation.silent;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each line has the report of tier 0, then that of tier 1. */
class TiersTest {
  private final Conversation talk = new Conversation(true, 2);

  @BeforeEach
  void tierZeroBeginsAlone() {
    assertThat(talk.hears(quiet(), quiet())).isEqualTo("run 0, stage 0 | before run 0");
  }

  @Test
  void aTierCannotHaveBeenToldToBeginARunThatTheTierBeforeHasNot() {
    assertThat(talk.standing.mayHaveTold(1, talk.standing.last().atStage(0))).isTrue();

    talk.hears(quiet(), quiet());
    assertThat(talk.hears(quiet(), quiet())).isEqualTo("before run 1 | before run 1");
    assertThat(talk.standing.mayHaveTold(1, talk.standing.last().atStage(0))).isFalse();
  }

  @Test
  void aLaterTierIsToldAllThatWasSentToIt() {
    var first = new Due(0, 2, 1);
    var second = new Due(1, 3, 4);
    assertThat(talk.hears(busy().owing(first), quiet())).isEqualTo("run 0, stage 0 | before run 0");
    assertThat(talk.hears(quiet().owing(second), silent()))
        .isEqualTo("before run 1 | run 0, stage 0");
    assertThat(talk.probes.get(1).opening()).contains(List.of(first, second));

    talk.failOver();
    talk.hears(silent(), busy());
    assertThat(talk.probes.get(1).opening()).isEmpty();
    talk.hears(quiet().owing(second), busy());
    assertThat(talk.probes.get(1).opening()).contains(List.of(second));
  }

  @Test
  void aStageOfALaterTierIsNotToldOfTheNextRunsChunks() {
    var early = new Due(0, 2, 1);
    talk.hears(quiet().withWaitingWrites(), quiet());
    assertThat(talk.hears(busy().owing(early), quiet().withTasksOfStage(1)))
        .isEqualTo("run 1, stage 0 | run 0, stage 1");
    assertThat(talk.probes.get(1).opening()).contains(List.of());

    assertThat(talk.hears(quiet(), quiet())).isEqualTo("before run 2 | run 1, stage 0");
    assertThat(talk.probes.get(1).opening()).contains(List.of(early));
  }

  @Test
  void runsOverlapUntilEachTierHasOneAndAreReadOnlyOnceTheLastHasEndedThem() {
    assertThat(talk.hears(quiet().withParked(0, 1).withWaitingWrites(), quiet()))
        .isEqualTo("run 1, stage 0 | run 0, stage 0");
    assertThat(talk.hears(quiet().withWaitingWrites(), busy()))
        .isEqualTo("before run 2 | run 0, stage 0");
    assertThat(talk.hears(quiet().withWaitingWrites(), busy()))
        .isEqualTo("before run 2 | run 0, stage 0");
    assertThat(talk.frontier.readable()).isEqualTo(Ending.NONE);

    assertThat(talk.hears(quiet().withWaitingWrites(), quiet().withParked(0, 2)))
        .isEqualTo("run 2, stage 0 | run 1, stage 0");
    talk.hears(busy(), quiet());
    assertThat(talk.frontier.readable()).isEqualTo(new Ending(0, 3));
  }

  @Test
  void runsAreCutNoFasterThanTheSlowestLaterTierEndsThem() {
    talk.hears(quiet(), quiet());
    talk.nowMillis += 80;
    assertThat(talk.hears(quiet().withWaitingWrites(), quiet()))
        .isEqualTo("run 1, stage 0 | before run 1");

    talk.nowMillis += 10;
    assertThat(talk.hears(quiet().withWaitingWrites(), quiet()))
        .isEqualTo("before run 2 | run 1, stage 0");
    talk.nowMillis += 90;
    assertThat(talk.hears(quiet().withWaitingWrites(), busy()))
        .isEqualTo("run 2, stage 0 | run 1, stage 0");
  }

  @Test
  void oneStalledRunDoesNotKeepTheNextOnesApart() {
    talk.hears(quiet(), quiet());
    for (long tookMillis : new long[] {80, 80, 1000}) {
      talk.nowMillis += tookMillis;
      talk.hears(quiet().withWaitingWrites(), quiet());
      talk.hears(quiet().withWaitingWrites(), quiet());
    }

    talk.nowMillis += 100;
    assertThat(talk.hears(quiet().withWaitingWrites(), busy()))
        .isEqualTo("run 4, stage 0 | run 3, stage 0");
  }

  @Test
  void anOpeningNamesNothingThatWasSentInALaterRun() {
    var three = new Conversation(true, 3);
    while (!three.hears(quiet(), quiet(), quiet()).startsWith("run 0")) {}
    var early = new Due(0, 3, 1);
    var late = new Due(0, 3, 2);
    three.hears(quiet().owing(early), quiet(), quiet());
    three.hears(quiet().withWaitingWrites(), busy(), quiet());
    assertThat(three.hears(quiet().owing(late), busy(), quiet()))
        .isEqualTo("before run 2 | run 0, stage 0 | before run 0");

    three.hears(quiet(), quiet(), quiet());
    assertThat(three.probes.getLast().opening()).contains(List.of(early));
    assertThat(three.hears(quiet(), quiet(), quiet())).endsWith("before run 2 | run 1, stage 0");
    assertThat(three.probes.getLast().opening()).contains(List.of(late));
  }

  @Test
  void aWriteToALaterTierMakesTheFirstCutARun() {
    talk.hears(quiet(), quiet());
    assertThat(talk.hears(quiet(), quiet())).isEqualTo("before run 1 | before run 1");
    assertThat(talk.hears(quiet(), quiet().withWaitingWrites()))
        .isEqualTo("run 1, stage 0 | before run 1");
    assertThat(talk.hears(quiet(), quiet().withWaitingWrites()))
        .isEqualTo("before run 2 | run 1, stage 0");
  }

  @Test
  void aJointRunWaitsForTheOpenOnesAndStagesAllTiersTogether() {
    assertThat(talk.hears(quiet().wantingToJoin().withWaitingWrites(), quiet()))
        .isEqualTo("before run 1 | run 0, stage 0");
    assertThat(talk.hears(quiet().wantingToJoin().withWaitingWrites(), quiet()))
        .isEqualTo("before run 1 | before run 1");
    assertThat(talk.hears(quiet().wantingToJoin().withWaitingWrites(), quiet()))
        .isEqualTo("run 1, stage 0, joint | run 1, stage 0, joint");
    assertThat(talk.hears(quiet().havingSent(), quiet()))
        .isEqualTo("run 1, stage 0, joint | run 1, stage 0, joint");
    assertThat(talk.hears(quiet(), quiet().withTasksOfStage(4)))
        .isEqualTo("run 1, stage 4, joint | run 1, stage 4, joint");
    assertThat(talk.hears(quiet(), quiet())).isEqualTo("before run 2 | before run 2");
  }

  @Test
  void noRunIsCutWhileAPartitionCannotTellWhetherItIsJoint() {
    talk.hears(quiet(), quiet());
    talk.hears(quiet(), quiet());

    assertThat(talk.hears(busy().withWaitingWrites(), quiet()))
        .isEqualTo("before run 1 | before run 1");
  }

  @Test
  void aTierThatTheNextHasOvertakenEndsItsRunBeforeANewRevision() {
    talk.failOver();
    talk.standing = talk.standing.hear(1, talk.standing.last().atStage(0));
    talk.newestRevision = 2;

    assertThat(talk.hears(quiet(), quiet())).isEqualTo("run 0, stage 0 | run 0, stage 0");
    assertThat(talk.hears(quiet().withParked(0, 3), busy()))
        .isEqualTo("before run 1 | run 0, stage 0");
    assertThat(talk.standing.ending(0).parked()).isEqualTo(3);
  }

  @Test
  void aRulePausedInALaterTierIsResumedWithoutFinishingTheOpenRuns() {
    talk.hears(quiet().withWaitingWrites(), quiet());
    talk.newestRevision = 2;

    assertThat(talk.hears(busy(), quiet().withPausedRule()))
        .isEqualTo("run 1, stage 0, draining | run 0, stage 0, draining");
    assertThat(talk.hears(quiet().havingSent(), quiet().withPausedRule()))
        .isEqualTo("run 1, stage 0, draining | run 0, stage 0, draining");
    assertThat(talk.hears(quiet().havingSent(), quiet().havingReceived().withPausedRule()))
        .isEqualTo("run 1, stage 0 | run 0, stage 0");
  }
}
