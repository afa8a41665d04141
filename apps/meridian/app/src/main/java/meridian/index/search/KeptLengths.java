package meridian.index.search;

import com.carrotsearch.hppc.BitMixer;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import meridian.rules.Names;

/**
 * The lengths of the arcs that one run's lookups have measured, as far as they fit. Any thread may
 * use it. Two that race find the same, so neither waits.
 */
public final class KeptLengths {
  static final double UNKNOWN = Double.NaN;

  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final int FIRST_ENTRIES = 1 << 10;
  private static final int GROWTH = 8;
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 128);
  private static final int MOST_ENTRIES = Integer.highestOneBit((int) (MOST_BYTES / ENTRY_BYTES));

  /** A hash table that only gains entries. It holds keys and lengths inverted, so 0 is none. */
  private record Table(AtomicLongArray slots, AtomicInteger room) {
    Table(int entries) {
      this(new AtomicLongArray(2 * entries), new AtomicInteger(entries / 2));
    }

    /** The slot that has this key, or else the free one that would get it. */
    int find(long key) {
      int mask = slots.length() - 2;
      int slot = (int) BitMixer.mix64(key) & mask;
      for (long held = slots.get(slot); held != 0 && held != ~key; held = slots.get(slot)) {
        slot = (slot + 2) & mask;
      }
      return slot;
    }
  }

  /** Any number of old runs may be in use, so the collector may take it. */
  private volatile SoftReference<Table> kept = new SoftReference<>(new Table(FIRST_ENTRIES));

  /** A cell that has arcs has far fewer than 2^20 vertices. */
  static long key(long cell, int from, int to) {
    return (long) Names.number(cell) << 40 | (long) from << 20 | to;
  }

  double get(long key) {
    Table table = kept.get();
    if (table == null) {
      return UNKNOWN;
    }
    int slot = table.find(key);
    return table.slots.get(slot) == ~key
        ? Double.longBitsToDouble(~table.slots.get(slot + 1))
        : UNKNOWN;
  }

  /** A full table gives way to an empty one, which is larger if it may be. */
  void put(long key, double metres) {
    Table table = kept.get();
    int room = table == null ? 0 : table.room.decrementAndGet();
    if (table != null && room > 0) {
      int slot = table.find(key);
      if (table.slots.compareAndSet(slot, 0, ~key)) {
        table.slots.setRelease(slot + 1, ~Double.doubleToRawLongBits(metres));
      }
    } else if (room == 0) {
      int entries = table == null ? FIRST_ENTRIES : GROWTH * table.slots.length() / 2;
      kept = new SoftReference<>(new Table(Math.min(entries, MOST_ENTRIES)));
    }
  }
}
