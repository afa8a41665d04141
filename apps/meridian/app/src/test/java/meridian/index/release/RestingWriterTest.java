package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Saved;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestingWriterTest {
  @ParameterizedTest
  @CsvSource({"10, 30", "5000, 500"})
  void aBatchKeepsItsPlaceUntilItsRestIsOver(long savingMillis, long restMillis) {
    var saving = new CompletableFuture<Saved>();
    var resting = new CompletableFuture<Boolean>();
    var nanos = new AtomicLong(77);
    List<Duration> rests = new ArrayList<>();
    var writer =
        new RestingWriter(
            _ -> saving,
            nanos::get,
            rest -> {
              rests.add(rest);
              return resting;
            });
    var saved = new Saved(new long[0]);

    CompletableFuture<Saved> written = writer.write(List.of());
    nanos.addAndGet(Duration.ofMillis(savingMillis).toNanos());
    saving.complete(saved);

    assertThat(rests).containsExactly(Duration.ofMillis(restMillis));
    assertThat(written).isNotDone();
    resting.complete(true);
    assertThat(written).isCompletedWithValue(saved);
  }
}
