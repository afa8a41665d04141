package meridian.transit.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import meridian.heap.HeapBudget;

/** Decides whether a service has room for a message's reports. Any thread may use it. */
public final class ReportsRoom {
  /** It is not worth finding out what so few replace. */
  private static final long FEW_BYTES = 256 << 10;

  /** The room of a message that is on its way through the cluster. */
  public static final class Claim {
    private final long bytes;
    private volatile long run = Long.MAX_VALUE;

    private Claim(long bytes) {
      this.bytes = bytes;
    }

    /** Says which run has the message, or 0 for none. */
    public void endsAt(long run) {
      this.run = run;
    }
  }

  private final HeapBudget heap;
  private final List<Claim> claims = new ArrayList<>();
  private long timetableBytes;
  private long reportBytes;
  private long run;

  ReportsRoom(HeapBudget heap) {
    this.heap = heap;
  }

  synchronized void note(long run, long timetableBytes, long reportBytes) {
    this.run = run;
    this.timetableBytes = timetableBytes;
    this.reportBytes = reportBytes;
  }

  /** A message that replaces as much as it brings always has room. */
  Optional<Claim> claim(long bytes, LongSupplier replacedBytes) {
    Optional<Claim> quick = bytes <= FEW_BYTES ? tryClaim(bytes) : Optional.empty();
    return quick.or(() -> tryClaim(bytes - replacedBytes.getAsLong()));
  }

  private synchronized Optional<Claim> tryClaim(long growthBytes) {
    var claim = new Claim(growthBytes);
    if (growthBytes <= 0) return Optional.of(claim);
    claims.removeIf(it -> it.run <= run);
    long reports = reportBytes + growthBytes + claims.stream().mapToLong(it -> it.bytes).sum();
    // When reports are read again, the old ones stand beside them.
    if (timetableBytes + reports > heap.assuredTimetableBytes()
        && timetableBytes + 2 * reports > heap.timetablesRoomBytes()) {
      return Optional.empty();
    }
    claims.add(claim);
    return Optional.of(claim);
  }
}
