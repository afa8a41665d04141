package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import blackboard.wire.codec.Output;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that committed tasks set last, as the records that they set, so that a hot row is
 * encoded once a batch. The store lacks them until {@link #storeAll}, which the engine calls before
 * anything but a task looks at a table.
 */
public final class DecodedRows {
  private static final int SLOT_BITS = 6;
  private static final int SLOTS = 1 << SLOT_BITS;

  private final Store store;
  private final Output buffer = new Output();
  private final @Nullable TupleType[] types = new TupleType[SLOTS];
  private final long[] highs = new long[SLOTS];
  private final long[] lows = new long[SLOTS];
  private final @Nullable Object[] rows = new Object[SLOTS];

  /** A bit for each slot that holds a row. */
  private long used;

  DecodedRows(Store store) {
    this.store = store;
  }

  @Nullable Object get(TupleType type, long high, long low) {
    int slot = slot(type, high);
    return holds(slot, type, high, low) ? rows[slot] : null;
  }

  void put(TupleType type, long high, long low, Object row) {
    int slot = slot(type, high);
    if (!holds(slot, type, high, low)) {
      store(slot);
      used |= 1L << slot;
      types[slot] = type;
      highs[slot] = high;
      lows[slot] = low;
    }
    rows[slot] = row;
  }

  /** Stores a key's row, if it is here. */
  void store(TupleType type, long high) {
    store(slot(type, high));
  }

  void storeAll() {
    while (used != 0) {
      store(Long.numberOfTrailingZeros(used));
    }
  }

  private void store(int slot) {
    if ((used & 1L << slot) != 0) {
      used &= ~(1L << slot);
      TupleType type = Objects.requireNonNull(types[slot]);
      buffer.reset();
      type.codec().write(Objects.requireNonNull(rows[slot]), buffer);
      store.putCopy(
          Trees.tuples(type.id()), highs[slot], lows[slot], 0, buffer.array(), 0, buffer.size());
    }
  }

  private boolean holds(int slot, TupleType type, long high, long low) {
    return (used & 1L << slot) != 0
        && highs[slot] == high
        && lows[slot] == low
        && types[slot] == type;
  }

  private static int slot(TupleType type, long high) {
    return (int) (((high + type.id()) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }
}
