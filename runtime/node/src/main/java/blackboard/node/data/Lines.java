package blackboard.node.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/** Prints for a command that must go on when nobody reads its output. The oldest lines then go. */
final class Lines implements AutoCloseable {
  private static final int MOST_WAITING = 10_000;
  private static final long LAST_SECONDS = 5;

  private final PrintWriter out;
  private final ThreadPoolExecutor printer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().name("backup-output").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  Lines(PrintWriter out) {
    this.out = out;
  }

  void print(String line) {
    printer.execute(() -> out.println(line));
  }

  @Override
  public void close() {
    printer.shutdown();
    try {
      var _ = printer.awaitTermination(LAST_SECONDS, SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
