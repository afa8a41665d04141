package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanTest {
  private static final int ROWS = 35_000;

  record Row(int id) {}

  private long nanos;
  private long fetchedNanos;

  /** A snapshot that lasts a minute from its last page. */
  private CompletableFuture<Page<Row>> fetch(int most, Optional<String> cursor) {
    if (nanos - fetchedNanos > Duration.ofMinutes(1).toNanos()) {
      return failedFuture(new IllegalStateException("expired"));
    }
    fetchedNanos = nanos;
    int from = cursor.map(Integer::parseInt).orElse(0);
    int end = Math.min(ROWS, from + most);
    return completedFuture(
        new Page<>(
            1,
            IntStream.range(from, end).mapToObj(Row::new).toList(),
            Optional.of("" + end).filter(_ -> end < ROWS)));
  }

  @Test
  void aPartEndsWithItsPage() {
    var scan = new Scan<Row>(fetch(3, Optional.empty()), this::fetch);
    assertThat(scan.next(500)).hasSize(3);
    assertThat(scan.next(500)).hasSize(500).startsWith(new Row(3));
  }

  @Test
  void aSteadyReaderGetsEveryTupleHoweverLongAPageTakes() {
    int count = 0;
    for (var rows =
            new Scan<Row>(fetch(Scan.PAGE, Optional.empty()), this::fetch, () -> nanos)
                .stream().iterator();
        rows.hasNext();
        count++) {
      assertThat(rows.next().id).isEqualTo(count);
      nanos += Duration.ofMillis(9).toNanos();
    }
    assertThat(count).isEqualTo(ROWS);
  }
}
