package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A node takes calls only up to some size, so a large write must be cut, even if it is all zeros.
 */
class ZeroRowsTest {
  record Histogram(long id, long[] counts) {}

  record Histograms() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Histogram.class, rules.hashed(Long.class), Histogram::id);
    }
  }

  private static final int COUNT = 4000;
  private static final List<Histogram> EMPTY =
      LongStream.range(0, COUNT).mapToObj(id -> new Histogram(id, new long[500])).toList();

  private final IntSummaryStatistics callBytes = new IntSummaryStatistics();
  private final Script script =
      new Script(1, 1, new Histograms(), Limits.forHeap(1L << 30), (_, it) -> measured(it));

  private Machine measured(Machine machine) {
    return !(machine instanceof Partition)
        ? machine
        : PlantedBugsTest.replace(
            Machine.class,
            machine,
            "call",
            call -> {
              callBytes.accept(((byte[]) call[1]).length);
              machine.call((Caller) call[0], (byte[]) call[1]);
            });
  }

  @Test
  void aWriteIsCutByItsRealSize() {
    script.await(script.space.write(EMPTY));

    assertThat(script.await(script.space.count(Match.of(Histogram.class)))).isEqualTo(COUNT);
    assertThat(callBytes.getMax()).isLessThan(2 << 20);
  }
}
