package meridian.index.search;

import blackboard.client.BlackboardException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The memory in which searches cross open cells. Each needs arrays of those cells' size, and any
 * number may run at once. They share an eighth of the heap; past that they go on one at a time.
 */
public final class SearchRoom {
  public static final SearchRoom OF_PROCESS =
      new SearchRoom(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(10));

  private static final long LEAST_STEP_BYTES = 64 << 10;

  private final long sharedBytes;
  private final long mostBytesOfOne;
  private final Duration patience;
  private final AtomicLong lentBytes = new AtomicLong();

  /** Its holder never waits for room, so the line always moves. */
  private final ReentrantLock turn = new ReentrantLock(true);

  SearchRoom(long heapBytes, Duration patience) {
    this.sharedBytes = heapBytes / 8;
    this.mostBytesOfOne = heapBytes / 2;
    this.patience = patience;
  }

  /** One that may not wait gets a {@link LongSearchException} instead. */
  public Loan lend(boolean mayWait) {
    return new Loan(mayWait);
  }

  /** What one search has taken. Only the thread that began it may use it. */
  public final class Loan implements AutoCloseable {
    private final boolean mayWait;
    private long usedBytes;
    private long sharedPart;
    private boolean hasTurn;

    private Loan(boolean mayWait) {
      this.mayWait = mayWait;
    }

    /** Must come before the memory is used. */
    void take(long bytes) {
      usedBytes += bytes;
      if (usedBytes > mostBytesOfOne) {
        throw new BlackboardException.Refused(
            BlackboardException.Reason.UNAVAILABLE,
            "this search of the graph's open cells needs over half of the service's heap; raise -Xmx");
      }
      if (usedBytes > sharedPart && !hasTurn && !share()) {
        awaitTurn();
        hasTurn = !share();
        if (!hasTurn) {
          turn.unlock();
        }
      }
    }

    private boolean share() {
      long more = Math.max(LEAST_STEP_BYTES, usedBytes - sharedPart);
      if (lentBytes.addAndGet(more) > sharedBytes) {
        lentBytes.addAndGet(-more);
        return false;
      }
      sharedPart += more;
      return true;
    }

    private void awaitTurn() {
      if (!mayWait) {
        throw new LongSearchException();
      }
      try {
        if (!turn.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS)) {
          throw new BlackboardException.Refused(
              BlackboardException.Reason.BUSY,
              "long searches have taken all the memory that is for them; retry soon");
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException();
      }
    }

    @Override
    public void close() {
      lentBytes.addAndGet(-sharedPart);
      if (hasTurn) {
        turn.unlock();
      }
    }
  }
}
