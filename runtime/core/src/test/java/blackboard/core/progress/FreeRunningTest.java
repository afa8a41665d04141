package blackboard.core.progress;

import static blackboard.core.progress.Conversation.busy;
import static blackboard.core.progress.Conversation.quiet;
import static blackboard.core.progress.Conversation.silent;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FreeRunningTest {
  private final Conversation talk = new Conversation(false, 1);

  @Test
  void aVersionIsLeftWhenWantedAndClosedWhenItsChunksHaveArrived() {
    assertThat(talk.hears(busy())).isEqualTo("version 0, closed -1");
    Goal goal = talk.coordinator.fresh(talk.standing);

    assertThat(talk.hears(busy())).isEqualTo("version 1, closed -1");
    assertThat(talk.hears(busy().withLateChunk())).isEqualTo("version 1, closed -1");
    assertThat(talk.hears(busy().withParked(3, 5))).isEqualTo("version 1, closed 0");
    talk.hears(silent());
    assertThat(talk.frontier.hasReached(goal)).isFalse();
    talk.hears(busy().withParked(3, 7));
    assertThat(talk.frontier.readable()).isEqualTo(new Ending(0, 3));
  }

  @ParameterizedTest
  @EnumSource(names = {"FOR_BACKLOG", "FOR_LATE_CHUNKS"})
  void aPartitionThatHoldsUpTheNextVersionIsAskedAgain(Cuts.Waiting how) {
    talk.hears(busy());
    Goal _ = talk.coordinator.fresh(talk.standing);
    assertThat(talk.hears(busy().waiting(how))).isEqualTo("version 0, closed -1");
    assertThat(talk.dueMillis).isLessThan(1000);

    // The report that it waits no more is lost.
    talk.nowMillis = talk.dueMillis;
    talk.hears(busy().waiting(how));
    assertThat(talk.probe.again()).isTrue();
    assertThat(talk.hears(busy())).isEqualTo("version 1, closed -1");
  }

  @Test
  void onlyAnswersToALaterQuestionEndAnAwait() {
    Goal first = talk.coordinator.end(talk.standing);
    talk.endAwaited = true;
    talk.hears(quiet());
    assertThat(talk.frontier.hasReached(first)).isFalse();

    Goal second = talk.coordinator.end(talk.standing);
    talk.hears(silent());
    talk.hears(quiet());
    assertThat(talk.frontier.hasReached(first)).isTrue();
    assertThat(talk.frontier.hasReached(second)).isFalse();

    talk.hears(quiet().withChunkInFlight());
    assertThat(talk.frontier.hasReached(second)).isFalse();
    talk.hears(quiet().withPausedRule());
    assertThat(talk.frontier.hasReached(second)).isFalse();
    talk.hears(quiet());
    assertThat(talk.frontier.hasReached(second)).isTrue();
  }

  @Test
  void aSlowDrainGetsEverMoreTimeButASilentPartitionDoesNot() {
    talk.hears(quiet());
    talk.newestRevision = 2;
    for (int seconds = 4; seconds <= 256; seconds *= 2) {
      assertThat(secondsOfNextDrain(busy())).isEqualTo(seconds);
    }
    for (int i = 0; i < 3; i++) {
      assertThat(secondsOfNextDrain(silent())).isEqualTo(32);
    }
    assertThat(secondsOfNextDrain(busy())).isEqualTo(512);
  }

  private int secondsOfNextDrain(Conversation.Said meanwhile) {
    talk.nowMillis += 1000;
    talk.hears(busy());
    assertThat(talk.hears(busy())).endsWith("draining");
    int seconds = 0;
    do {
      talk.nowMillis += 1000;
    } while (++seconds < 9999 && talk.hears(meanwhile).endsWith("draining"));
    return seconds;
  }

  @Test
  void aNewLeaderNeverRepeatsAQuestion() {
    talk.endAwaited = true;
    talk.coordinator.end(talk.standing);
    talk.hears(silent());
    long asked = talk.probe.question();

    talk.failOver();
    talk.coordinator.end(talk.standing);
    talk.hears(silent());
    assertThat(talk.probe.question()).isGreaterThan(asked);
  }
}
