package blackboard.core.verbs;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import java.util.function.LongConsumer;

/**
 * Finds the rows of a {@link ReplyLog} by their requests' hashes. A follower keeps one up to date,
 * since a new leader would otherwise read millions of rows before its first answer.
 *
 * <p>It may name rows that are gone, but lacks none before {@link #nextRow}.
 */
public final class ReplyIndex {
  private static final int LEAST_SLOTS = 16;
  private static final int SLOTS_PER_ROW = 2;
  private static final long HASH_BITS = 0xffff_ffff_0000_0000L;

  /** An open hash table. A slot has half of a hash, and how far its row is past the base. */
  private long[] slots = {};

  private int usedSlots;
  private long baseRow;
  private long nextRow = ReplyLog.FIRST_ROW + 1;

  /** Of the last row that was read. An empty log numbers its rows afresh, and this shows it. */
  private long lastFingerprint;

  /** About what an index of a store takes, on whichever replica has it. */
  public static long bytesFor(Store store) {
    return store.rowCount(Trees.SESSIONS) * SLOTS_PER_ROW * Long.BYTES;
  }

  /** The number of the log's next row. */
  long nextRow() {
    return nextRow;
  }

  /** Reads up to so many of the rows that the log has gained. */
  public void catchUp(Store store, long mostRows) {
    byte[] last = usedSlots == 0 ? null : ReplyLog.bytesAt(store, nextRow - 1);
    if (last == null || ReplyLog.fingerprintOf(last) != lastFingerprint || isOversized(store)) {
      clear();
    }
    long[] left = {mostRows};
    store.scanAt(
        Trees.SESSIONS,
        ReplyLog.KEY,
        ReplyLog.KEY,
        nextRow,
        row -> {
          if (!ReplyLog.holds(row)) {
            return false;
          }
          add(ReplyLog.hashOf(row.bytes()), row.row(), store);
          lastFingerprint = ReplyLog.fingerprintOf(row.bytes());
          return --left[0] > 0;
        });
  }

  /** Whether it is far larger than what is left of the log needs. */
  boolean isOversized(Store store) {
    return slots.length > LEAST_SLOTS * (store.rowCount(Trees.SESSIONS) + 1);
  }

  private void clear() {
    slots = new long[0];
    usedSlots = 0;
    nextRow = ReplyLog.FIRST_ROW + 1;
  }

  /** Takes a row that the store has, and that is later than all others here. */
  void add(long hash, long row, Store store) {
    if (usedSlots >= slots.length / 4 * 3) {
      resize(row, store);
    }
    put(hash, row);
    nextRow = row + 1;
  }

  /**
   * A slot's hash gives its place, so this reads no rows, and goes through both tables in order.
   */
  private void resize(long row, Store store) {
    Row first = store.firstAt(Trees.SESSIONS, ReplyLog.KEY, ReplyLog.KEY, ReplyLog.FIRST_ROW);
    long firstRow = first == null ? row : first.row();
    long[] old = slots;
    long oldBase = baseRow;
    long rows = Math.max(store.rowCount(Trees.SESSIONS), Math.min(usedSlots, row - firstRow));
    slots = new long[Math.toIntExact(LEAST_SLOTS + SLOTS_PER_ROW * rows)];
    usedSlots = 0;
    baseRow = firstRow - 1;
    for (long slot : old) {
      if (slot != 0 && oldBase + (slot & ~HASH_BITS) >= firstRow) {
        put(slot, oldBase + (slot & ~HASH_BITS));
      }
    }
  }

  private void put(long hash, long row) {
    int at = home(hash);
    while (slots[at] != 0) {
      at = next(at);
    }
    slots[at] = (hash & HASH_BITS) | (row - baseRow);
    usedSlots++;
  }

  /** Names the rows that may have a hash, in no order. */
  void forEachRow(long hash, LongConsumer visitor) {
    for (int at = home(hash); usedSlots > 0 && slots[at] != 0; at = next(at)) {
      if (((slots[at] ^ hash) & HASH_BITS) == 0) {
        visitor.accept(baseRow + (slots[at] & ~HASH_BITS));
      }
    }
  }

  private int home(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int next(int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }
}
