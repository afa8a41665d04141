package blackboard.node.data;

import blackboard.backup.Point;
import blackboard.backup.Standby;
import blackboard.web.Metrics;
import io.prometheus.metrics.model.snapshots.Labels;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tells which state a standby has. Its age grows whether the target, the follower or the standby's
 * cluster fails.
 */
final class StandbyReport implements Standby.Progress {
  /** The original's state that a standby has. */
  record Line(String at, long version, boolean promoted) {}

  private final Labels target;
  private final Lines out;
  private final Lag lag = new Lag();

  StandbyReport(String target, Lines out) {
    this.target = Labels.of("target", target);
    this.out = out;
  }

  @Override
  public void sent(Point point, long untilNanos) {
    lag.covered(untilNanos);
    print(point, false);
  }

  void print(Point point, boolean isPromoted) {
    var line = new Line(point.at().toString(), point.version(), isPromoted);
    out.print(JsonMapper.shared().writeValueAsString(line));
  }

  Metrics metrics() {
    var metrics = new Metrics();
    metrics.gauge(
        "blackboard_standby_lag_seconds",
        "The age of the state that the standby has. An idle space is saved once a minute.",
        target,
        lag.seconds());
    return metrics;
  }
}
