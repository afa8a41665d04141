package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.limits.Limits;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  static final List<Histogram> EMPTY =
      LongStream.range(0, COUNT).mapToObj(id -> new Histogram(id, new long[500])).toList();

  private final IntSummaryStatistics callBytes = new IntSummaryStatistics();
  private final Script script =
      new Script(1, 1, new Histograms(), Limits.forHeap(1L << 30), new Interception(this::measure));

  private Optional<Reply> measure(Request request) {
    callBytes.accept(Codec.of(Request.class).encode(request).length);
    return Optional.empty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteIsCutByItsRealSize(boolean keyed) {
    for (int attempt = 0; attempt < (keyed ? 2 : 1); attempt++) {
      script.await((keyed ? script.space.once("k") : script.space).write(EMPTY));
    }

    assertThat(script.await(script.space.count(Match.of(Histogram.class)))).isEqualTo(COUNT);
    assertThat(callBytes.getMax()).isLessThan(2 << 20);
  }

  @Test
  void aRepeatKeepsTheCutOfAFirstAttemptFromBeforeTheUpgradeWasFinalized() {
    var upgraded = new Script(1, 1, new Histograms(), FormatLevel.FLOOR);
    upgraded.await(upgraded.space.once("k").write(EMPTY));
    upgraded.finalizeUpgrade();
    upgraded.await(upgraded.space.once("k").write(EMPTY));

    assertThat(upgraded.await(upgraded.space.count(Match.of(Histogram.class)))).isEqualTo(COUNT);
  }
}
