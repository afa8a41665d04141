package blackboard.core.engine;

import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.program.TupleType;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One key of a table as a task sees it. Its changes stay here until it commits, so user code that
 * fails at any point, even out of stack, has not touched the store.
 */
final class TableAccess extends StoredView implements Slot<Object>, Rows<Object> {
  /** Stands for a row that the task removed; known by its identity. */
  static final byte[] REMOVED = {};

  private final Attempt attempt;

  /** Nearly every task changes one row at a key at most, and needs no map. */
  private byte @Nullable [] onlyChange;

  private long onlyRow;
  private @Nullable TreeMap<Long, byte[]> changes;

  /** Row 0 as the slot last read or set it. */
  private @Nullable Object value;

  private boolean valueKnown;

  /** Sees one changed row, with {@link #REMOVED} for one that was removed. */
  interface Changes {
    void changed(TableAccess table, long row, byte[] bytes);
  }

  TableAccess(Attempt attempt, Store store, TupleType type, Need need) {
    super(store, type, need);
    this.attempt = attempt;
  }

  void forEachChange(Changes visitor) {
    if (changes != null) {
      changes.forEach((row, bytes) -> visitor.changed(this, row, bytes));
    } else if (onlyChange != null) {
      visitor.changed(this, onlyRow, onlyChange);
    }
  }

  @Override
  byte @Nullable [] bytes(long row) {
    byte[] changed = changes != null ? changes.get(row) : row == onlyRow ? onlyChange : null;
    return changed == null ? super.bytes(row) : changed == REMOVED ? null : changed;
  }

  @Override
  @Nullable Row firstFrom(long from) {
    if (changes == null && onlyChange == null) {
      return super.firstFrom(from);
    }
    while (true) {
      Row stored = super.firstFrom(from);
      var changed = changeMap().ceilingEntry(from);
      if (changed == null || (stored != null && stored.row() < changed.getKey())) {
        return stored;
      }
      if (changed.getValue() != REMOVED) {
        return new Row(need.spot().high(), need.spot().low(), changed.getKey(), changed.getValue());
      }
      if (changed.getKey() == Long.MAX_VALUE) {
        return null;
      }
      from = changed.getKey() + 1;
    }
  }

  @Override
  public boolean exists() {
    return value() != null;
  }

  @Override
  public Object get() {
    Object row = value();
    if (row == null) {
      throw new NoSuchElementException("there is no " + type.name() + " in this slot");
    }
    return row;
  }

  @Override
  public Object orElse(Object absent) {
    Object row = value();
    return row == null ? absent : row;
  }

  @Override
  public void set(Object row) {
    put(row);
  }

  @Override
  public void put(Object row) {
    Parcel parcel = attempt.pack(type, row);
    if (parcel.high() != need.spot().high() || parcel.low() != need.spot().low()) {
      throw new IllegalArgumentException(
          "a %s with key %s was stored at another key".formatted(type.name(), type.rawKeyOf(row)));
    }
    change(parcel.row(), parcel.bytes());
  }

  @Override
  public void remove() {
    remove(0);
  }

  @Override
  public void remove(long row) {
    attempt.spend(0);
    change(row, REMOVED);
  }

  private @Nullable Object value() {
    if (!valueKnown) {
      byte[] bytes = bytes(0);
      value = bytes == null ? null : type.codec().decode(bytes);
      valueKnown = true;
    }
    return value;
  }

  private void change(long row, byte[] bytes) {
    valueKnown = false;
    if (changes == null && (onlyChange == null || onlyRow == row)) {
      onlyRow = row;
      onlyChange = bytes;
    } else {
      changeMap().put(row, bytes);
    }
  }

  private NavigableMap<Long, byte[]> changeMap() {
    if (changes == null) {
      var map = new TreeMap<Long, byte[]>();
      if (onlyChange != null) {
        map.put(onlyRow, onlyChange);
      }
      changes = map;
    }
    return changes;
  }
}
