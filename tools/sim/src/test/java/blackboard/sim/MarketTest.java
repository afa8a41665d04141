package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.check.Verdict;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A campaign draws this workload too seldom for its short run to be sure of reaching a crowd. */
class MarketTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noEnabledTaskSleepsInACrowd(long seed) {
    Verdict verdict = Storm.run(seed, new Market(new Dice(seed)));
    assertThat(verdict.passed()).as("%s", verdict).isTrue();
  }
}
