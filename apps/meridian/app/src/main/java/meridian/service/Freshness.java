package meridian.service;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The run that a lookup's stale, min_run and wait_ms ask for. */
record Freshness(boolean stale, OptionalLong least, Duration patience) {
  private static final int USUAL_WAIT_MILLIS = 15_000;
  private static final int LONGEST_WAIT_MILLIS = 600_000;

  static Freshness of(HttpCall call, Staleness usual) {
    return new Freshness(
        usual.askedBy(call) == Staleness.OK,
        call.number("min_run", 0, Long.MAX_VALUE),
        Duration.ofMillis(
            call.number("wait_ms", 0, LONGEST_WAIT_MILLIS).orElse(USUAL_WAIT_MILLIS)));
  }

  boolean takesAnyRun() {
    return stale && least.isEmpty();
  }

  CompletableFuture<MirrorView> awaited(HttpCall call, Mirror mirror) {
    if (stale) {
      return call.whileConnected(mirror.atLeast(least.orElse(0), patience));
    }
    CompletableFuture<MirrorView> fresh =
        call.whileConnected(mirror.fresh(patience, Runnable::run));
    return least.isEmpty()
        ? fresh
        : fresh.thenCombine(
            call.whileConnected(mirror.atLeast(least.getAsLong(), patience)),
            (a, b) -> a.version() > b.version() ? a : b);
  }
}
