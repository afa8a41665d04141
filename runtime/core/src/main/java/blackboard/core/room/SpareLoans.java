package blackboard.core.room;

import blackboard.wire.memory.Account;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What the rounds of one space's leaders on a node may borrow beyond their own shares. Leaders that
 * find too little get it in turn. Any thread may use it.
 */
final class SpareLoans {
  /** A lent row is copied several times on its way, and other nodes borrow too. */
  private static final int PARTS_OF_FREE = 16;

  /**
   * A loan or an unattended place in the line counts for no longer, so that rounds which wait for a
   * lost partition stop no others.
   */
  private static final long LAPSE_NANOS = 2_000_000_000L;

  private record Amount(long bytes, long sinceNanos) {
    boolean hasLapsed(long nanos) {
      return nanos - sinceNanos >= LAPSE_NANOS;
    }
  }

  private final Account account;
  private final SequencedMap<Long, Amount> loans = new LinkedHashMap<>();
  private final SequencedMap<Integer, Amount> line = new LinkedHashMap<>();
  private long count;
  private long lentBytes;

  SpareLoans(Account account) {
    this.account = account;
  }

  /** What a round may have without passing any that wait. Others may count on the same bytes. */
  synchronized long freeBytes(long nanos) {
    dropLapsed(nanos);
    long wantedBytes = line.values().stream().mapToLong(Amount::bytes).sum();
    return Math.max(0, allBytes() - lentBytes - wantedBytes) / 2;
  }

  /** Whether a leader may take so much now. It is in the line until it {@link #leave}s. */
  synchronized boolean hasTurn(int partition, long bytes, long nanos) {
    line.put(partition, new Amount(bytes, nanos));
    dropLapsed(nanos);
    long mostAheadBytes = Math.max(0, allBytes() - bytes);
    long aheadBytes = lentBytes;
    for (var place : line.entrySet()) {
      if (place.getKey() == partition || aheadBytes > mostAheadBytes) {
        break;
      }
      aheadBytes += place.getValue().bytes;
    }
    return aheadBytes <= mostAheadBytes;
  }

  synchronized void leave(int partition) {
    line.remove(partition);
  }

  /** Returns what gives the bytes back. */
  synchronized Runnable take(long bytes, long nanos) {
    long number = count++;
    loans.put(number, new Amount(bytes, nanos));
    lentBytes += bytes;
    return () -> giveBack(number);
  }

  private synchronized void giveBack(long number) {
    Amount loan = loans.remove(number);
    if (loan != null) {
      lentBytes -= loan.bytes;
    }
  }

  private void dropLapsed(long nanos) {
    while (!loans.isEmpty() && loans.firstEntry().getValue().hasLapsed(nanos)) {
      giveBack(loans.firstEntry().getKey());
    }
    while (!line.isEmpty() && line.firstEntry().getValue().hasLapsed(nanos)) {
      line.pollFirstEntry();
    }
  }

  private long allBytes() {
    return account.freeTupleBytesWithReserve() / PARTS_OF_FREE;
  }
}
