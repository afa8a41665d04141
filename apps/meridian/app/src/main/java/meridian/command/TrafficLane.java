package meridian.command;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.graph.BadInputException;

/** Sends rows in order, one request at a time, while one reader fills the next request. */
final class TrafficLane {
  private final int mostRows;
  private final CompletableFuture<Void> sending;
  private TrafficPart next = new TrafficPart();
  private boolean ended;

  /**
   * A request takes all the rows that have come since the last, so a slow feed waits for nothing.
   */
  TrafficLane(int mostRows, Consumer<TrafficPart> sender) {
    this.mostRows = mostRows;
    sending =
        CompletableFuture.runAsync(
            () -> sendAll(sender), Thread.ofPlatform().daemon().name("send-traffic")::start);
  }

  /**
   * Waits while a whole request is waiting, and throws if one has failed.
   *
   * @param header a line that the row needs above it, or nothing
   */
  synchronized void add(long line, String header, Consumer<StringBuilder> row) {
    while (next.size() == mostRows && !ended) {
      await();
    }
    if (ended) {
      throw new CancellationException();
    }
    next.add(line, header, row);
    if (next.size() == 1) {
      notifyAll();
    }
  }

  /** Takes no more rows, and says how the sending of the others ends. */
  CompletableFuture<Void> finish() {
    end();
    return sending;
  }

  private synchronized void end() {
    ended = true;
    notifyAll();
  }

  private void sendAll(Consumer<TrafficPart> sender) {
    try {
      for (TrafficPart part = take(); part.size() > 0; part = take()) {
        sender.accept(part);
      }
    } finally {
      end();
    }
  }

  private synchronized TrafficPart take() {
    while (next.size() == 0 && !ended) {
      await();
    }
    TrafficPart full = next;
    next = new TrafficPart();
    notifyAll();
    return full;
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
  private void await() {
    try {
      wait();
    } catch (InterruptedException _) {
      throw new BadInputException("interrupted");
    }
  }
}
