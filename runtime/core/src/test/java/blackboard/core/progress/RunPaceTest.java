package blackboard.core.progress;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunPaceTest {
  private final RunPace pace = new RunPace();

  @ParameterizedTest
  @CsvSource({"10, 22", "50, 150", "100, 400", "400, 400", "500, 300", "900, 200"})
  void theWaitFollowsTheLastRun(long tookMillis, long apartMillis) {
    pace.allow(400);
    pace.runBegins(1, 1000);
    pace.noteEnded(1, 1000 + tookMillis);
    pace.betweenRuns(true);
    assertThat(pace.nextRunMillis()).isEqualTo(1000 + apartMillis);
  }

  @Test
  void runsThatOverlapAreTimedToo() {
    pace.allow(400);
    pace.runBegins(1, 0);
    pace.runBegins(2, 400);
    pace.noteEnded(0, 450);
    assertThat(pace.nextRunMillis()).isEqualTo(800);
    pace.noteEnded(1, 500);
    assertThat(pace.nextRunMillis()).isEqualTo(700);
  }
}
