package blackboard.core.progress;

import static blackboard.core.progress.Conversation.busy;
import static blackboard.core.progress.Conversation.quiet;
import static blackboard.core.progress.Conversation.silent;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InRunsTest {
  private final Conversation talk = new Conversation(true, 1);

  @BeforeEach
  void theFirstRunNeedsNoAsking() {
    assertThat(talk.hears(quiet())).isEqualTo("run 0, stage 0");
  }

  @Test
  void aRunOpensEachStageThatHasTasksAndThenEnds() {
    assertThat(talk.hears(busy())).isEqualTo("run 0, stage 0");
    assertThat(talk.hears(quiet().withChunkInFlight())).isEqualTo("run 0, stage 0");
    assertThat(talk.hears(quiet().withTasksOfStage(3))).isEqualTo("run 0, stage 3");
    assertThat(talk.hears(silent())).isEqualTo("run 0, stage 3");
    assertThat(talk.hears(quiet())).isEqualTo("before run 1");
    assertThat(talk.hears(quiet())).isEqualTo("before run 1");
    assertThat(talk.hears(quiet().withWaitingWrites())).isEqualTo("run 1, stage 0");
    assertThat(talk.hears(quiet().withWaitingWrites())).isEqualTo("run 2, stage 0");
  }

  @Test
  void aStageOpensWhileItsChunksAreOnTheirWayAndNamesEachOnce() {
    var due = new Due(1, 2, 5);
    assertThat(talk.hears(quiet().owing(due).havingDeferredTo(2))).isEqualTo("run 0, stage 2");
    assertThat(talk.probe.opening()).contains(List.of(due));

    assertThat(talk.hears(quiet().owing(due).withTasksOfStage(3))).isEqualTo("run 0, stage 3");
    assertThat(talk.probe.opening()).contains(List.of());
  }

  @Test
  void aStageThatADeposedCoordinatorOpenedIsWorkedOutFromNewAnswers() {
    var due = new Due(1, 2, 5);
    talk.standing = talk.standing.hear(0, talk.standing.first().atStage(1));

    assertThat(talk.hears(quiet())).isEqualTo("run 0, stage 1");
    assertThat(talk.probe.question()).isNotEqualTo(Signal.NO_QUESTION);
    assertThat(talk.probe.opening()).isEmpty();

    talk.hears(busy().owing(due));
    assertThat(talk.probe)
        .isEqualTo(new Signal.Probe(Signal.NO_QUESTION, false, Optional.of(List.of(due))));
    talk.hears(quiet().havingDeferredTo(2));
    assertThat(talk.probe.opening()).contains(List.of(due));
  }

  @Test
  void aFreshReadWaitsForARunThatBeginsAfterItAndForAllToReportItsEnd() {
    Goal goal = talk.coordinator.fresh(talk.standing);

    assertThat(talk.hears(quiet())).isEqualTo("run 1, stage 0");
    assertThat(talk.hears(quiet())).isEqualTo("before run 2");
    assertThat(talk.frontier.hasReached(goal)).isFalse();
    talk.hears(silent());
    assertThat(talk.frontier.hasReached(goal)).isFalse();
    talk.hears(quiet());
    assertThat(talk.frontier.hasReached(goal)).isTrue();
  }

  @Test
  void aTornRunIsNeverAnnouncedNorByTheNextCoordinator() {
    Goal goal = talk.coordinator.fresh(talk.standing);
    talk.hears(quiet());
    assertThat(talk.hears(quiet())).isEqualTo("before run 2");
    talk.failOver();
    assertThat(talk.hears(quiet().havingTorn(1))).isEqualTo("run 2, stage 0");
    assertThat(talk.frontier.readable().version()).isZero();
    talk.failOver();

    assertThat(talk.hears(quiet().havingTorn(1))).isEqualTo("before run 3");
    talk.failOver();
    assertThat(talk.frontier.hasReached(goal)).isFalse();
    talk.hears(quiet().havingTorn(1));
    assertThat(talk.frontier.readable().version()).isEqualTo(2);
    assertThat(talk.coordinator.cleanSince()).isEqualTo(2);
  }

  @Test
  void aRunKeepsItsCountOfParkedTasksThroughTheNextRunAndAFailover() {
    assertThat(talk.hears(quiet().withParked(0, 2).withWaitingWrites()))
        .isEqualTo("run 1, stage 0");
    talk.failOver();

    talk.hears(busy().withParked(2, 0));
    assertThat(talk.frontier.readable()).isEqualTo(new Ending(0, 2));
  }

  @Test
  void resumingAPausedRuleIsARevisionInTheMiddleOfARun() {
    assertThat(talk.hears(quiet().withPausedRule())).isEqualTo("run 0, stage 0");
    talk.newestRevision = 2;

    assertThat(talk.hears(quiet().withPausedRule())).isEqualTo("run 0, stage 0, draining");
    assertThat(talk.hears(quiet().withChunkInFlight())).isEqualTo("run 0, stage 0, draining");
    assertThat(talk.hears(quiet().withPausedRule())).isEqualTo("run 0, stage 0");
    assertThat(talk.standing.first().revision()).isEqualTo(2);
  }

  @Test
  void silentPartitionsAreAskedAgainButAnIdleSpaceIsNot() {
    talk.hears(silent());
    talk.nowMillis += 1000;
    talk.hears(silent());
    assertThat(talk.probe.again()).isTrue();

    assertThat(talk.hears(quiet())).isEqualTo("before run 1");
    talk.hears(quiet());
    talk.nowMillis += 1000;
    talk.hears(quiet());
    assertThat(talk.probe.again()).isFalse();
  }
}
