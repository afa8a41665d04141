package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.Mirror;
import blackboard.client.Space;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Knows how lately a mirror was seen to be up to date. A service that comes back from a cut or a
 * pause still shows the map of that time, whose cell numbers may since have gone to another. A row
 * that it wrote in those names would change some other road. Any thread may use it.
 */
final class Currency {
  /** Far less than the 11 minutes for which a replaced map keeps its cell numbers. */
  static final Duration TRUSTED = Duration.ofMinutes(1);

  private static final Duration RENEWED = Duration.ofSeconds(10);
  private static final Duration CATCHING_UP = Duration.ofSeconds(15);

  private final LongSupplier nanos;
  private final Supplier<CompletableFuture<?>> catchUp;
  private volatile long confirmedNanos;
  private CompletableFuture<?> lastCheck = completedFuture(true);

  /**
   * The mirror must be up to date now.
   *
   * @param catchUp ends once the mirror has every run that had finished when it was called
   */
  Currency(LongSupplier nanos, Supplier<CompletableFuture<?>> catchUp) {
    this.nanos = nanos;
    this.catchUp = catchUp;
    confirmedNanos = nanos.getAsLong();
  }

  /** Only a confirmed leader names the last run, and it does so even while no run can end. */
  static Currency of(Space space, Mirror mirror) {
    return new Currency(
        System::nanoTime,
        () ->
            space
                .async()
                .latestVersion(0, Duration.ZERO)
                .thenCompose(last -> mirror.atLeast(last.version(), CATCHING_UP)));
  }

  /** Checks ahead of need, so that no write waits while all is well. */
  void renew() {
    renewAfter(RENEWED);
  }

  void renewAfter(Duration age) {
    if (isOlder(confirmedNanos, age)) {
      var _ = check();
    }
  }

  /** The mirror is known to have every run that had finished so long ago. */
  Duration age() {
    return Duration.ofNanos(nanos.getAsLong() - confirmedNanos);
  }

  /** Ends once the mirror has every run that has finished by now. */
  CompletableFuture<?> caughtUp() {
    return catchUp.get();
  }

  /** Runs some work once the mirror can be trusted, which is nearly always at once. */
  <T> CompletableFuture<T> whenTrusted(Supplier<CompletableFuture<T>> work) {
    return isOlder(confirmedNanos, TRUSTED)
        ? check().thenComposeAsync(_ -> whenTrusted(work), Thread::startVirtualThread)
        : work.get();
  }

  /** A check counts from its beginning, since the pause may have come in its middle. */
  private synchronized CompletableFuture<?> check() {
    if (lastCheck.isDone()) {
      long begun = nanos.getAsLong();
      lastCheck = catchUp.get().thenRun(() -> confirmedNanos = begun);
    }
    return lastCheck;
  }

  private boolean isOlder(long thenNanos, Duration age) {
    return nanos.getAsLong() - thenNanos > age.toNanos();
  }
}
