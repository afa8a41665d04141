package blackboard.node.data;

import blackboard.backup.Point;
import blackboard.web.Metrics;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.time.Instant;

/**
 * The age of a standby's state, which grows whether its target, its follower or its cluster fails.
 */
final class StandbyLag {
  private final Labels target;

  /** Until the first state is whole, the lag counts from the start. */
  private volatile Instant held = Instant.now();

  StandbyLag(String target) {
    this.target = Labels.of("target", target);
  }

  void sent(Point point) {
    held = point.instant();
  }

  Metrics metrics() {
    var metrics = new Metrics();
    metrics.gauge(
        "blackboard_standby_lag_seconds",
        "The age of the state that the standby has. An idle space is saved once a minute.",
        target,
        Duration.between(held, Instant.now()).toMillis() / 1e3);
    return metrics;
  }
}
