package blackboard.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** One leader and one writer, on paper. */
class AdmissionTest {
  private static final long MOST_TASKS = 1 << 16;
  private static final int STEP_MILLIS = 10;

  private final Admission admission = new Admission(MOST_TASKS, 0);
  private long millis;
  private long fired;
  private long waiting;
  private long heldBack;
  private long lastRunMillis;

  /** Each run takes so long for its triggers, and the next follows after a pause. */
  private void runs(int count, int perStep, LongUnaryOperator lengthMillis, long pauseMillis) {
    for (int run = 0; run < count; run++) {
      lastRunMillis = lengthMillis.applyAsLong(waiting);
      waiting = 0;
      admission.runAdmitted();
      for (long at = 0; at < lastRunMillis + pauseMillis; at += STEP_MILLIS) {
        fired += at < lastRunMillis ? 1 : 0;
        step(new Admission.Figures(true, fired, 0, 0, 0, 0, 0));
        long triggers = Math.min(perStep, admission.grant(perStep).triggers());
        admission.add((int) triggers);
        waiting += triggers;
        heldBack += perStep - triggers;
      }
    }
  }

  private void step(Admission.Figures figures) {
    millis += STEP_MILLIS;
    admission.advanceTo(millis);
    admission.note(figures);
  }

  @Test
  void runsWhoseLengthFollowsTheirWritesAreKeptShort() {
    runs(30, 5000, triggers -> 10 + triggers / 50, 0);
    assertThat(lastRunMillis).isBetween(800L, 1200L);
  }

  @Test
  void runsThatAreLongWhateverTheyGetSoonTakeAllWrites() {
    runs(10, 1000, _ -> 3000, 0);
    heldBack = 0;
    runs(10, 1000, _ -> 3000, 0);
    assertThat(heldBack).isZero();
  }

  @Test
  void aNewLeaderHoldsNothingBackFromRunsThatItSoonEnds() {
    runs(10, 4000, _ -> 20, 400);
    assertThat(heldBack).isZero();
  }

  @Test
  void aRunThatWaitsForOthersHoldsNothingBack() {
    runs(10, 300, _ -> 300, 0);
    runs(1, 300, _ -> 300, 10_000);
    assertThat(heldBack).isZero();
  }

  @Test
  void tasksThatWaitForSomethingElseAreNoDelay() {
    step(new Admission.Figures(false, 0, 0, MOST_TASKS / 2, 0, 0, 0));
    assertThat(admission.isBehind()).isFalse();
    step(new Admission.Figures(false, 0, MOST_TASKS / 2, MOST_TASKS / 2, 0, 0, 0));
    assertThat(admission.grant(1).triggers()).isZero();
  }

  @Test
  void aWriterIsPutOffForNoLongerThanItsLeaderHasBeenBehind() {
    while (millis < 10_000) step(new Admission.Figures(false, 0, 0, 0, 0, 0, 0));
    var burst = new Admission.Figures(false, 0, MOST_TASKS / 2, MOST_TASKS / 2, 0, 0, 0);
    step(burst);
    assertThat(admission.refuses(1)).isTrue();
    assertThat(admission.retryMillis()).isLessThan(50);
    while (millis < 13_000) step(burst);
    assertThat(admission.retryMillis()).isGreaterThan(2000);
  }

  @Test
  void aReceiverThatHasRoomAgainHoldsNobodyBack() {
    var idle = new Admission.Figures(false, 0, 0, 0, 0, 0, 0);
    admission.hear(1, 500);
    admission.hear(2, 0);
    step(idle);
    assertThat(admission.grant(1).triggers()).isZero();
    admission.hear(1, 0);
    step(idle);
    assertThat(admission.grant(1).triggers()).isPositive();
    assertThat(admission.excessToTell()).isZero();
  }

  @Test
  void aReceiverThatFallsSilentSoonHoldsNobodyBack() {
    var idle = new Admission.Figures(false, 0, 0, 0, 0, 0, 0);
    admission.hear(1, 60_000);
    step(idle);
    assertThat(admission.grant(1).triggers()).isZero();
    assertThat(admission.excessToTell()).isEqualTo(30_000);
    while (millis < 400) step(idle);
    assertThat(admission.grant(1).triggers()).isPositive();
    assertThat(admission.excessToTell()).isZero();
  }
}
