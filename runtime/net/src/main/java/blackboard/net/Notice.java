package blackboard.net;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Logs a condition that may last, such as overload, at most once in ten seconds. */
public final class Notice {
  private static final long GAP_NANOS = 10_000_000_000L;

  private final Consumer<String> log;
  private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());

  public Notice(Consumer<String> log) {
    this.log = log;
  }

  public void give(String message) {
    long now = System.nanoTime();
    long next = nextNanos.get();
    if (now - next >= 0 && nextNanos.compareAndSet(next, now + GAP_NANOS)) log.accept(message);
  }
}
