package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.Processor;
import org.junit.jupiter.api.Test;

class SpeedMeterTest {
  /** Or a robbed leader would take an idle follower on a worse machine for a quiet one. */
  @Test
  void aProcessThatHasDoneNothingYetTellsWhatItsHostAdmitsTo() throws InterruptedException {
    var meter = new SpeedMeter(1, () -> 30, Throwable::printStackTrace);
    try {
      Processor first = meter.apply(500);
      while (first.equals(Processor.IDLE)) {
        Thread.sleep(1);
        first = meter.apply(500);
      }
      assertThat(first.stolenPercent()).isGreaterThanOrEqualTo(30);
    } finally {
      meter.stop();
    }
  }
}
