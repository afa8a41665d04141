package meridian.command;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.graph.BadInputException;

/** Sends rows in order, one request at a time, while one reader fills the next request. */
final class TrafficLane {
  /** The rows of one request, as the service is to read them. */
  static final class Part {
    private final StringBuilder text = new StringBuilder();
    private final IntArrayList starts = IntArrayList.from(0);
    private final LongArrayList lines = new LongArrayList();
    private String header = "";

    int size() {
      return lines.size();
    }

    /** A row's line in the user's file. */
    long line(int row) {
      return lines.get(row);
    }

    String body(int first, int end) {
      return header + text.substring(starts.get(first), starts.get(end));
    }
  }

  private final int leastRows;
  private final int mostRows;
  private final CompletableFuture<Void> sending;
  private Part next = new Part();
  private boolean ended;

  /** A request sets out once it has {@code leastRows}, with all that have come by then. */
  TrafficLane(int leastRows, int mostRows, Consumer<Part> sender) {
    this.leastRows = leastRows;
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
    row.accept(next.text);
    next.starts.add(next.text.length());
    next.lines.add(line);
    if (!header.isEmpty()) {
      next.header = header;
    }
    if (next.size() == leastRows) {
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

  private void sendAll(Consumer<Part> sender) {
    try {
      for (Part part = take(); part.size() > 0; part = take()) {
        sender.accept(part);
      }
    } finally {
      end();
    }
  }

  private synchronized Part take() {
    while (next.size() < leastRows && !ended) {
      await();
    }
    Part full = next;
    next = new Part();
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
