package blackboard.core.engine;

import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One key of a table as a task sees it. Its changes stay here until it commits, so user code that
 * fails at any point, even out of stack, has not touched the store.
 */
final class TableAccess extends StoredView implements Slot<Object>, Rows<Object> {
  private final Attempt attempt;

  /** Nearly every task stores one row at a key at most, and needs no map. */
  private final ParcelView onlyChange = new ParcelView();

  private boolean hasOnlyChange;

  /** By row; empty for one that was removed. */
  private @Nullable NavigableMap<Long, Optional<ParcelView>> changes;

  /** The row that the task set, if it is to stay decoded. Then there is no other change. */
  @Nullable Object decoded;

  private boolean staysDecoded;

  /** Row 0 as the slot last read it. */
  private @Nullable Object value;

  private boolean valueKnown;

  /** Sees one changed row, with no parcel if it was removed. */
  interface Changes {
    void changed(TableAccess table, long row, @Nullable ParcelView parcel);
  }

  TableAccess(Attempt attempt, Store store, TupleType type, long high, long low) {
    super(store, type, high, low, attempt.input);
    this.attempt = attempt;
  }

  /** Starts afresh for another task. */
  void moveTo(
      Store newStore, TupleType newType, long newHigh, long newLow, boolean mayStayDecoded) {
    staysDecoded = mayStayDecoded && newType.lackedFields() == null;
    decoded = null;
    store = newStore;
    type = newType;
    high = newHigh;
    low = newLow;
    hasOnlyChange = false;
    changes = null;
    valueKnown = false;
  }

  void forEachChange(Changes visitor) {
    if (changes != null) {
      changes.forEach((row, parcel) -> visitor.changed(this, row, parcel.orElse(null)));
    } else if (hasOnlyChange) {
      visitor.changed(this, onlyChange.row, onlyChange);
    }
  }

  @Override
  @Nullable Object tuple(long row) {
    if (changes != null || hasOnlyChange) {
      Optional<ParcelView> changed = changeMap().get(row);
      if (changed != null) {
        return changed.map(p -> type.codec().decode(p.array, p.offset, p.length)).orElse(null);
      }
    }
    Object waiting = row == 0 ? attempt.decodedRows.get(type, high, low) : null;
    return waiting != null ? waiting : super.tuple(row);
  }

  @Override
  @Nullable Row firstFrom(long from) {
    if (changes == null && !hasOnlyChange) {
      return super.firstFrom(from);
    }
    while (true) {
      Row stored = super.firstFrom(from);
      var changed = changeMap().ceilingEntry(from);
      if (changed == null || (stored != null && stored.row() < changed.getKey())) {
        return stored;
      }
      if (changed.getValue().isPresent()) {
        return new Row(high, low, changed.getKey(), changed.getValue().get().bytes());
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
    if (staysDecoded && changes == null && type.recordClass().isInstance(row)) {
      attempt.outputs.count();
      onlyChange.place(type, row);
      checkKey(row, onlyChange);
      decoded = row;
    } else if (changes == null && !hasOnlyChange) {
      pack(row, onlyChange);
      hasOnlyChange = true;
    } else {
      var parcel = new ParcelView();
      pack(row, parcel);
      changeMap().put(parcel.row, Optional.of(parcel));
    }
  }

  @Override
  public void remove() {
    remove(0);
  }

  @Override
  public void remove(long row) {
    attempt.outputs.count();
    decoded = null;
    valueKnown = false;
    changeMap().put(row, Optional.empty());
  }

  private void pack(Object row, ParcelView parcel) {
    attempt.outputs.pack(type, row, parcel);
    checkKey(row, parcel);
    valueKnown = false;
    AddedFields lacked = type.lackedFields();
    if (lacked != null) {
      keep(lacked, parcel);
    }
  }

  /** A program that was rolled back cannot mean to change the fields that it does not know. */
  private void keep(AddedFields lacked, ParcelView parcel) {
    Optional<ParcelView> changed =
        changes == null && !hasOnlyChange ? null : changeMap().get(parcel.row);
    byte[] replaced =
        changed == null
            ? store.get(tree(), high, low, parcel.row)
            : changed.map(ParcelView::bytes).orElse(null);
    if (replaced != null) {
      parcel.replaceBytes(type, lacked.complete(parcel.bytes(), replaced));
    }
  }

  private void checkKey(Object row, ParcelView parcel) {
    if (parcel.high != high || parcel.low != low) {
      throw new IllegalArgumentException(
          "a %s with key %s was stored at another key".formatted(type.name(), type.rawKeyOf(row)));
    }
  }

  private @Nullable Object value() {
    if (decoded != null) {
      return decoded;
    }
    if (!valueKnown) {
      value = tuple(0);
      valueKnown = true;
    }
    return value;
  }

  private NavigableMap<Long, Optional<ParcelView>> changeMap() {
    if (changes == null) {
      var map = new TreeMap<Long, Optional<ParcelView>>();
      if (hasOnlyChange) {
        map.put(onlyChange.row, Optional.of(onlyChange));
      }
      changes = map;
    }
    return changes;
  }
}
