package blackboard.node.data;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.web.Metrics;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.PrintWriter;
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
   * @param lagMillis how far behind the target was just before
   */
  record Line(String at, long version, long bytes, boolean whole, long lagMillis) {}

  private final Labels space;
  private final PrintWriter out;
  private final PrintWriter err;

  /** Until the first point, the lag counts from the start. */
  private long coveredNanos = System.nanoTime();

  private String lastSetback = "";
  private long setbackNanos;
  private long savedBytes;
  private long bases;
  private long setbacks;

  FollowerReport(String space, PrintWriter out, PrintWriter err) {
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
        .ifPresent(line -> out.println(JsonMapper.shared().writeValueAsString(line)));
  }

  private synchronized long noteCovered(long untilNanos, Optional<Point> step) {
    long lagMillis = (System.nanoTime() - coveredNanos) / 1_000_000;
    coveredNanos = untilNanos;
    savedBytes += step.map(it -> it.rows().bytes()).orElse(0L);
    return lagMillis;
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
    double lagSeconds;
    synchronized (this) {
      setbacks++;
      if (what.equals(lastSetback) && System.nanoTime() - setbackNanos < REPEAT_NANOS) return;
      lastSetback = what;
      setbackNanos = System.nanoTime();
      lagSeconds = lagSeconds();
    }
    tell("%s (%.0f s behind)".formatted(what, lagSeconds));
  }

  private void tell(String what) {
    err.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + what);
  }

  private double lagSeconds() {
    return (System.nanoTime() - coveredNanos) / 1e9;
  }

  synchronized Metrics metrics() {
    var metrics = new Metrics();
    metrics.gauge(
        "blackboard_backup_lag_seconds",
        "The target has every write that is older than this.",
        space,
        lagSeconds());
    metrics.counter(
        "blackboard_backup_saved_bytes", "The rows of steps and bases.", space, savedBytes);
    metrics.counter(
        "blackboard_backup_bases", "How often the whole state was saved.", space, bases);
    metrics.counter(
        "blackboard_backup_setbacks", "Failures that the follower outlasted.", space, setbacks);
    return metrics;
  }
}
