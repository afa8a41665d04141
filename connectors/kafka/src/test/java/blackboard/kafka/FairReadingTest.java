package blackboard.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.node.command.CommandException;
import org.junit.jupiter.api.Test;

class FairReadingTest {
  private int attempts;

  private Runnable failing(int times, Throwable cause) {
    return () -> {
      if (attempts++ < times) throw new Refused(Reason.INVALID, "it failed").causedBy(cause);
    };
  }

  @Test
  void aPassingLackOfMemoryRefusesNothing() {
    FairReading.run(100, failing(1, new OutOfMemoryError()));
    assertThat(attempts).isEqualTo(2);
  }

  @Test
  void aTextThatIsTooLargeForTheHeapStopsTheReader() {
    assertThatThrownBy(() -> FairReading.run(Integer.MAX_VALUE, failing(2, new OutOfMemoryError())))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("-Xmx");
  }

  @Test
  void aSmallRecordThatExhaustsAnEmptyHeapIsRefused() {
    assertThatThrownBy(() -> FairReading.run(100, failing(2, new OutOfMemoryError())))
        .isInstanceOf(Refused.class);
  }

  @Test
  void anyOtherRefusalStandsAtOnce() {
    assertThatThrownBy(() -> FairReading.run(100, failing(1, new StackOverflowError())))
        .isInstanceOf(Refused.class);
  }
}
