package blackboard.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.space.Push;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InflowTest {
  @Test
  void theRowsOfATierThatIsEightRunsAheadAreMadeOnceEachBeforeTheyAreDue() {
    List<Long> made = new ArrayList<>();
    var inflow =
        new Inflow(
            0, Runnable::run, (_, path) -> made.add(path.getLast().version), new AtomicLong(1000));
    for (long run = 1; run <= 8; run++) {
      inflow.add(new Push(0, run, 0, List.of(List.of())).encode());
    }
    assertThat(made).containsExactly(1L, 2L, 3L, 4L);

    inflow.passed(1);
    inflow.prepareAhead();
    inflow.passed(3);
    inflow.prepareAhead();

    assertThat(made).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }
}
