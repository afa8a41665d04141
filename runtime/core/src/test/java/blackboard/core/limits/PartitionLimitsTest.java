package blackboard.core.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PartitionLimitsTest {
  @Test
  void theQueuesFitInsideOneAnotherAtEverySize() {
    for (long bytes = 16; bytes <= 32 << 20; bytes += 1 + bytes / 8) {
      var limits = new PartitionLimits(bytes);
      assertThat(
              new long[] {
                1,
                limits.imagePieceBytes(),
                limits.batchBytes(),
                limits.channelBytes(),
                limits.queueBytes(),
                limits.inboxBytes()
              })
          .as("%s", limits)
          .isSorted();
      assertThat(limits.unappliedBytes()).isLessThan(limits.batchBytes());
      assertThat(limits.gatheredCallBytes()).isLessThan(limits.queueBytes());
      assertThat(limits.batchBytes()).isLessThan(limits.batchEventBytes());
    }
  }

  @Test
  void aQueueTooSmallToDivideIsRefused() {
    assertThatThrownBy(() -> new PartitionLimits(15)).hasMessageContaining("16 bytes, not 15");
  }
}
