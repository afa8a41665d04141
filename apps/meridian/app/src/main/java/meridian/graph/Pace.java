package meridian.graph;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Tells how far a long step has come, every few seconds. Any thread may use it. */
public final class Pace {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final Consumer<String> progress;
  private final String step;
  private final long total;
  private final AtomicLong done = new AtomicLong();
  private final AtomicLong toldNanos = new AtomicLong(System.nanoTime());

  public Pace(Consumer<String> progress, String step, long total) {
    this.progress = progress;
    this.step = step;
    this.total = Math.max(1, total);
  }

  public void advance(long count) {
    long now = done.addAndGet(count);
    if (isDue()) {
      progress.accept(step + ": " + Math.min(100, now * 100 / total) + "%");
    }
  }

  /** Tells of something else, if nothing has been told lately. */
  public void mention(String event) {
    if (isDue()) {
      progress.accept(event);
    }
  }

  private boolean isDue() {
    long told = toldNanos.get();
    long now = System.nanoTime();
    return now - told >= INTERVAL_NANOS && toldNanos.compareAndSet(told, now);
  }
}
