package blackboard.node.data;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.web.Metrics;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tells how a continuous backup goes: its points on stdout, its setbacks on stderr, and metrics.
 */
final class FollowerReport implements Follower.Listener {
  private static final long REPEAT_NANOS = 10_000_000_000L;

  /**
   * A saved point.
   *
   * @param at the earliest instant for which a restore chooses it
   * @param lagMillis how far behind the target was just before, or else since the start
   */
  record Line(String at, long version, long bytes, boolean whole, long lagMillis) {}

  private final Labels space;
  private final Lines out;
  private final Lines err;
  private final Lag lag = new Lag();
  private final long startNanos = System.nanoTime();

  private volatile boolean isRestorable = true;
  private String lastSetback = "";
  private long setbackNanos;
  private long savedBytes;
  private long bases;
  private long setbacks;

  FollowerReport(String space, Lines out, Lines err) {
    this.space = Labels.of("space", space);
    this.out = out;
    this.err = err;
  }

  @Override
  public void covered(long untilNanos, Optional<Point> saved) {
    long lagMillis = noteCovered(untilNanos, saved.filter(it -> it.since().isPresent()));
    saved
        .map(it ->
            new Line(
                it.instant().toString(),
                it.version(),
                it.rows().bytes(),
                it.since().isEmpty(),
                lagMillis))
        .ifPresent(line -> out.print(JsonMapper.shared().writeValueAsString(line)));
  }

  private synchronized long noteCovered(long untilNanos, Optional<Point> step) {
    double seconds = lag.seconds();
    long lagMillis =
        Double.isFinite(seconds)
            ? (long) (seconds * 1000)
            : (System.nanoTime() - startNanos) / 1_000_000;
    lag.covered(untilNanos);
    savedBytes += step.map(it -> it.rows().bytes()).orElse(0L);
    return lagMillis;
  }

  @Override
  public void resumed(long untilNanos) {
    lag.covered(untilNanos);
  }

  @Override
  public void foundRestorable(boolean isSo) {
    isRestorable = isSo;
  }

  @Override
  public void addedBase(Point base) {
    synchronized (this) {
      bases++;
      savedBytes += base.rows().bytes();
    }
    tell(
        "saved the whole state of %s, in %,d bytes".formatted(base.instant(), base.rows().bytes()));
  }

  @Override
  public void setback(String what) {
    synchronized (this) {
      setbacks++;
      if (what.equals(lastSetback) && System.nanoTime() - setbackNanos < REPEAT_NANOS) return;
      lastSetback = what;
      setbackNanos = System.nanoTime();
    }
    double seconds = lag.seconds();
    tell(Double.isFinite(seconds) ? "%s (%.0f s behind)".formatted(what, seconds) : what);
  }

  private void tell(String what) {
    err.print(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + what);
  }

  synchronized Metrics metrics() {
    var metrics = new Metrics();
    metrics.gauge(
        "blackboard_backup_lag_seconds",
        "The target has every write that is older than this.",
        space,
        isRestorable ? lag.seconds() : Double.POSITIVE_INFINITY);
    metrics.counter(
        "blackboard_backup_saved_bytes", "The rows of steps and bases.", space, savedBytes);
    metrics.counter(
        "blackboard_backup_bases", "How often the whole state was saved.", space, bases);
    metrics.counter(
        "blackboard_backup_setbacks", "Failures that the follower outlasted.", space, setbacks);
    return metrics;
  }
}
