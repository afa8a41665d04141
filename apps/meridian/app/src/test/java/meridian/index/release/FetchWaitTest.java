package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import meridian.rules.FeedTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchWaitTest {
  private Duration now = Duration.ZERO;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no service fetches, 10000000, 0, 3000",
    "a service fetches for 20 s, 10000000, 20, 24000",
    "a service never finishes, 10000000, 9999, 102000",
    "it never finishes a huge map, 2000000000, 9999, 1800000",
    "the map is small, 20000, 0, 10"
  })
  void aLoaderWaitsUntilTheServicesFallSilentOrHaveHadTimeEnough(
      String situation, long edges, long fetchSeconds, long waitMillis) {
    new FetchWait(() -> note(fetchSeconds), () -> now.toNanos(), time -> now = now.plus(time))
        .await(edges);

    assertThat(now).as(situation).hasMillis(waitMillis);
  }

  /** A service changes it every second, for as long as it fetches. */
  private Optional<FeedTime> note(long fetchSeconds) {
    long second = Math.min(now.toSeconds(), fetchSeconds);
    return second == 0 ? Optional.empty() : Optional.of(new FeedTime(FeedTime.FETCHING, second));
  }
}
