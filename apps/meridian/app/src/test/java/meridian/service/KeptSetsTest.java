package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import meridian.index.ReachPage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptSetsTest {
  private static final int SIZE = 10_000;

  private final Charge charge = new Account(1 << 30).open(Use.PINS);
  @TempDir private Path folder;

  private static KeptSets.Name name(long run) {
    return new KeptSets.Name(1, "1-1-1", "depots", run);
  }

  private static ReachPage part(long run, long from, long to, OptionalLong next) {
    return new ReachPage(
        LongStream.range(from, to).toArray(),
        LongStream.range(from, to).map(vertex -> vertex * run).toArray(),
        next);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 400_000, 2_000_000})
  void theLastEightSetsAreKeptInAnyRoom(long room) {
    try (var sets = new KeptSets(charge, room, folder)) {
      for (long run = 1; run <= 30; run++) {
        sets.begin(name(run), part(run, 0, SIZE, OptionalLong.of(-7)), 10);
        sets.begin(name(-run), part(run, 0, 10, OptionalLong.empty()), 10);
        long oldest = Math.max(1, run - 7);
        assertThat(sets.page(name(oldest), 10, 10, 5000).orElseThrow())
            .usingRecursiveComparison()
            .isEqualTo(part(oldest, 10, 5010, OptionalLong.of(5010)));
        assertThat(sets.page(name(oldest), 5010, 5010, 5000).orElseThrow())
            .usingRecursiveComparison()
            .isEqualTo(part(oldest, 5010, SIZE, OptionalLong.of(-7)));
        assertThat(charge.bytes()).isLessThan(room + 10_000);
      }
      assertThat(sets.page(name(1), 10, 10, 5)).isEmpty();
      assertThat(sets.page(name(30), 10, 11, 5)).isEmpty();
    }
    assertThat(charge.bytes()).isZero();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aSetThatCannotBeKeptIsNotBegun() {
    try (var sets = new KeptSets(charge, 0, folder.resolve("missing"))) {
      assertThatThrownBy(() -> sets.begin(name(1), part(1, 0, SIZE, OptionalLong.empty()), 10))
          .hasMessageContainingAll("missing", "-Xmx");
    }
  }
}
