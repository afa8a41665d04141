package blackboard.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingTest {
  private final Polling polling = new Polling();

  @Test
  void itMustBeAllowed() {
    sleep(1000, 100_000);
    assertThat(polling.pays()).isFalse();
    polling.allow();
    assertThat(polling.pays()).isTrue();
  }

  @Test
  void aFewLongWaitsEndIt() {
    polling.allow();
    sleep(1000, 100_000);
    sleep(1, 5_000_000);
    assertThat(polling.pays()).isTrue();
    sleep(8, 5_000_000);
    assertThat(polling.pays()).isFalse();
  }

  @Test
  void largeMessagesKeepItOff() {
    polling.allow();
    sleep(1000, 100_000);
    for (int i = 0; i < 100; i++) {
      polling.read(4000);
      sleep(20, 100_000);
      assertThat(polling.pays()).isFalse();
    }
  }

  private void sleep(int times, long nanos) {
    for (int i = 0; i < times; i++) {
      polling.read(200);
      polling.slept(nanos);
    }
  }
}
