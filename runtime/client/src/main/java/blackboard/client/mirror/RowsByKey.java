package blackboard.client.mirror;

import blackboard.wire.space.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Some rows for each key. Any thread may read while one writes. The rows lie in the slots and carry
 * their key, so a hit waits for memory twice, and a {@code HashMap}'s four times.
 */
public final class RowsByKey {
  private static final int FEWEST_SLOTS = 16;

  /** Left by a removal, so that readers go on to the keys that were put behind it. */
  private static final Object GONE = new Object();

  private volatile AtomicReferenceArray<@Nullable Object> slots;

  /** The slots that are not null, which are never more than half. */
  private int taken;

  /** It takes so many keys without having to grow. */
  public RowsByKey(int keyCount) {
    slots = slotsFor(keyCount);
  }

  private static AtomicReferenceArray<@Nullable Object> slotsFor(int keyCount) {
    return new AtomicReferenceArray<>(Math.max(FEWEST_SLOTS, Integer.highestOneBit(keyCount) * 4));
  }

  public @Nullable KeyRows<Object> get(Key key) {
    return get(key.high(), key.low());
  }

  @SuppressWarnings("unchecked") // Only put() stores rows.
  @Nullable KeyRows<Object> get(long high, long low) {
    AtomicReferenceArray<@Nullable Object> all = slots;
    int mask = all.length() - 1;
    for (int slot = hash(high, low) & mask; ; slot = (slot + 1) & mask) {
      Object held = all.get(slot);
      if (held == null) return null;
      if (held instanceof KeyRows<?> rows && rows.isAt(high, low)) return (KeyRows<Object>) rows;
    }
  }

  public void put(KeyRows<Object> rows) {
    int slot = slotOf(slots, rows.key());
    if (slots.getAndSet(slot, rows) == null && ++taken > slots.length() / 2) rebuild();
  }

  public @Nullable KeyRows<Object> remove(Key key) {
    KeyRows<Object> rows = get(key);
    if (rows != null) slots.set(slotOf(slots, key), GONE);
    return rows;
  }

  @SuppressWarnings("unchecked")
  public // Only put() stores rows.
  List<KeyRows<Object>> values() {
    AtomicReferenceArray<@Nullable Object> all = slots;
    List<KeyRows<Object>> values = new ArrayList<>();
    for (int slot = 0; slot < all.length(); slot++) {
      if (all.get(slot) instanceof KeyRows<?> rows) values.add((KeyRows<Object>) rows);
    }
    return values;
  }

  private void rebuild() {
    List<KeyRows<Object>> values = values();
    AtomicReferenceArray<@Nullable Object> fresh = slotsFor(values.size());
    values.forEach(rows -> fresh.set(slotOf(fresh, rows.key()), rows));
    taken = values.size();
    slots = fresh;
  }

  /** Where a key is, or else the empty slot at which the search for it ends. */
  private static int slotOf(AtomicReferenceArray<@Nullable Object> all, Key key) {
    int mask = all.length() - 1;
    for (int slot = hash(key.high(), key.low()) & mask; ; slot = (slot + 1) & mask) {
      Object held = all.get(slot);
      if (held == null || (held instanceof KeyRows<?> rows && rows.isAt(key.high(), key.low()))) {
        return slot;
      }
    }
  }

  private static int hash(long high, long low) {
    long mixed = (high ^ low) * 0x9e3779b97f4a7c15L;
    return (int) (((mixed ^ (mixed >>> 32)) * 0xd6e8feb86659fd93L) >>> 32);
  }
}
