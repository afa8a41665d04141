package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchingSelectTest {
  private static final long REQUEST_NANOS = 20_000;

  private final List<Long> naps = new ArrayList<>();
  private long nanos;
  private final BatchingSelect select = new BatchingSelect(() -> nanos, naps::add);

  private int round(int sockets, boolean hasTasks) throws Exception {
    int choice = select.calculateStrategy(() -> sockets, hasTasks);
    nanos += sockets * REQUEST_NANOS;
    return choice;
  }

  @Test
  void aFewClientsNeverWaitForANap() throws Exception {
    for (int i = 0; i < 100; i++) round(i % 3, false);
    assertThat(round(0, false)).isEqualTo(SelectStrategy.SELECT);
    assertThat(naps).isEmpty();
  }

  @Test
  void afterManyItNapsOnceAndNoLongerThanItWorked() throws Exception {
    for (int sockets : new int[] {5, 0, 0, 1000, 0}) round(sockets, false);
    assertThat(round(0, false)).isEqualTo(SelectStrategy.SELECT);
    assertThat(naps).containsExactly(5 * REQUEST_NANOS, BatchingSelect.LONGEST_NAP_NANOS);
    assertThat(select.busyNanos()).isEqualTo(1005 * REQUEST_NANOS);
  }

  @Test
  void onAFullMachineItNapsLongerButStillOnlyAfterMany() throws Exception {
    select.isThrifty = true;
    for (int sockets : new int[] {2, 0, 5, 0, 0, 1000, 0}) round(sockets, false);
    assertThat(naps).containsExactly(20 * REQUEST_NANOS, 4 * BatchingSelect.LONGEST_NAP_NANOS);
  }

  @Test
  void itNeitherNapsNorSleepsWhileATaskWaits() throws Exception {
    round(10, false);
    assertThat(round(0, true)).isZero();
    assertThat(naps).isEmpty();
  }
}
