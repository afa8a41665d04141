package meridian.index.release;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.rules.FeedTime;

/**
 * A loader's wait for the services to fetch the next map. Carrying traffic over meanwhile would add
 * to that load.
 *
 * @param note reads the row that a fetching service changes every second
 */
record FetchWait(
    Supplier<Optional<FeedTime>> note, LongSupplier nanoClock, Consumer<Duration> sleeper) {
  private static final long SILENCE_MILLIS = 3000;

  /** A small map is fetched at about this pace, so its loader need not wait for that silence. */
  private static final long EDGES_PER_MILLI = 2000;

  /** A service that is slower than this does not hold the release up. */
  private static final long LEAST_EDGES_PER_MILLI = 100;

  private static final Duration LONGEST = Duration.ofMinutes(30);

  /** Returns once the note stands still, or a map of so many edges has had time enough. */
  void await(long edges) {
    Duration silence = Duration.ofMillis(Math.min(SILENCE_MILLIS, edges / EDGES_PER_MILLI));
    long mostMillis = Math.min(LONGEST.toMillis(), edges / LEAST_EDGES_PER_MILLI);
    long endNanos = nanoClock.getAsLong() + Duration.ofMillis(mostMillis).toNanos();
    Optional<FeedTime> latest = note.get();
    Optional<FeedTime> before;
    do {
      before = latest;
      sleeper.accept(silence);
      latest = note.get();
    } while (!latest.equals(before) && endNanos - nanoClock.getAsLong() > 0);
  }
}
