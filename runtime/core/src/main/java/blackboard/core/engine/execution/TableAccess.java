package blackboard.core.engine.execution;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.OpenRow;
import blackboard.program.TupleType;
import blackboard.program.parts.Parts;
import blackboard.wire.space.Patch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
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

  private @Nullable Set<Long> removed;

  /** The row that the task set, if it is to stay decoded. Then there is no other change. */
  @Nullable Object decoded;

  private boolean staysDecoded;

  /** Row 0 as the slot last read it. */
  private @Nullable Object value;

  private boolean valueKnown;

  /** The rows that the task has in place. What it does to them lies over {@link #changes}. */
  private @Nullable NavigableMap<Long, OpenRow> openRows;

  private final List<Store.RowPatch> patches = new ArrayList<>(0);

  /** Sees one changed row, with no parcel if it was removed. */
  interface Changes {
    void changed(TableAccess table, long row, @Nullable ParcelView parcel);
  }

  TableAccess(Attempt attempt, Store store, TupleType type, long high, long low) {
    super(store, type, high, low, attempt);
    this.attempt = attempt;
  }

  /** Starts afresh for another task. */
  void moveTo(
      Store newStore, TupleType newType, long newHigh, long newLow, boolean mayStayDecoded) {
    staysDecoded = mayStayDecoded;
    decoded = null;
    store = newStore;
    type = newType;
    high = newHigh;
    low = newLow;
    hasOnlyChange = false;
    changes = null;
    removed = null;
    if (openRows != null) {
      openRows = null;
      patches.clear();
    }
    valueKnown = false;
  }

  void forEachChange(Changes visitor) {
    if (changes != null) {
      changes.forEach((row, parcel) -> visitor.changed(this, row, parcel.orElse(null)));
    } else if (hasOnlyChange) {
      visitor.changed(this, onlyChange.row, onlyChange);
    }
  }

  /** Stores what {@link #closeRows} left as patches, and returns whether there was any. */
  boolean storePatches() {
    if (attempt.wasHelped && patches.size() > 1) {
      store.patchAtOnce(
          tree(), high, low, patches, parts -> Parts.runUnchecked(parts, attempt.crew()));
      return true;
    }
    for (int i = 0; i < patches.size(); i++) {
      store.patch(tree(), high, low, patches.get(i).row(), patches.get(i).bytes());
    }
    return !patches.isEmpty();
  }

  /**
   * Comes after the body, and before anything is stored, which may move the rows' bytes. A row that
   * cannot go to the store as a patch becomes a whole change.
   */
  void closeRows(boolean mayPatch) {
    if (openRows != null) {
      openRows.forEach((row, open) -> close(row, open, mayPatch));
    }
  }

  private void close(long row, OpenRow open, boolean mayPatch) {
    if (!open.isChanged()) {
      return;
    }
    var parcel = new ParcelView();
    boolean placed = isPlacedWithoutArrays(row, open, parcel);
    if (mayPatch && placed && changeOf(row) == null && liesAsOpened(row, open)) {
      addPatch(row, open);
      return;
    }
    parcel.type = type.id();
    parcel.array = open.toBytes();
    parcel.length = parcel.array.length;
    if (!placed) {
      Object tuple = type.codec().decode(parcel.array);
      parcel.place(type, tuple);
      if (!isAt(parcel, row)) {
        throw new IllegalArgumentException(
            "a change in place would move a %s to another key or row".formatted(type.name()));
      }
    }
    changeMap().put(row, Optional.of(parcel));
  }

  private void addPatch(long row, OpenRow open) {

    if (attempt.wasHelped) {
      int place = patches.size();
      patches.add(new Store.RowPatch(row, Patch.empty()));
      attempt.patchWriters.add(() -> patches.set(place, new Store.RowPatch(row, open.patch())));
    } else {
      patches.add(new Store.RowPatch(row, open.patch()));
    }
  }

  private boolean isPlacedWithoutArrays(long row, OpenRow open, ParcelView parcel) {
    try {
      parcel.place(type, open.outline());
      return isAt(parcel, row);
    } catch (RuntimeException _) {
      // Its key or row is computed from an array.
      return false;
    }
  }

  private boolean isAt(ParcelView parcel, long row) {
    return parcel.high == high && parcel.low == low && parcel.row == row;
  }

  @Override
  public InPlace<Object> inPlace() {
    return inPlace(0);
  }

  @Override
  public InPlace<Object> inPlace(long row) {
    if (openRows == null) {
      openRows = new TreeMap<>();
    }
    return openRows.computeIfAbsent(row, this::open);
  }

  /**
   * A row that was encoded anew may differ from the stored one, if an earlier program wrote that.
   */
  private boolean liesAsOpened(long row, OpenRow open) {
    var in = attempt.input;
    return open.isStored()
        || (store.read(tree(), high, low, row, in)
            && open.wasOpenedOn(in.array(), in.position(), in.remaining()));
  }

  private OpenRow open(long row) {
    Runnable count = attempt.outputs::count;
    noteSeen(row);
    if (changeOf(row) == null
        && decoded == null
        && attempt.decodedRows.get(type, high, low) == null
        && store.read(tree(), high, low, row, attempt.input)) {
      var in = attempt.input;
      in.warm();
      var open = new OpenRow(type, in.array(), in.position(), in.remaining(), count);
      if (!open.hasStrayPacked()) {
        open.noteStored();
        return open;
      }
    }
    Object tuple = decoded != null ? decoded : tuple(row);
    if (tuple == null) {
      throw new NoSuchElementException("there is no %s in row %d".formatted(type.name(), row));
    }
    Optional<ParcelView> changed = changeOf(row);
    byte[] bytes = changed != null ? changed.orElseThrow().bytes() : type.codec().encode(tuple);
    return new OpenRow(type, bytes, 0, bytes.length, count);
  }

  /** A row that was changed in place, as it is now. */
  private byte @Nullable [] patched(long row) {
    OpenRow open = openRows == null ? null : openRows.get(row);
    return open != null && open.isChanged() ? open.toBytes() : null;
  }

  private void endInPlace(long row) {
    OpenRow open = openRows == null ? null : openRows.remove(row);
    if (open != null) {
      open.end();
    }
  }

  @SuppressWarnings("NullableOptional") // Unchanged, removed and stored are three cases.
  private @Nullable Optional<ParcelView> changeOf(long row) {
    return (changes == null && !hasOnlyChange) ? null : changeMap().get(row);
  }

  @Override
  @Nullable Object tuple(long row) {
    byte[] patched = patched(row);
    if (patched != null) {
      return type.codec().decode(patched);
    }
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
    Row first = firstWholeFrom(from);
    byte[] patched = first == null ? null : patched(first.row());
    return first == null || patched == null ? first : new Row(high, low, first.row(), patched);
  }

  private @Nullable Row firstWholeFrom(long from) {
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
    // A row with arrays is not decoded for this, since the task may want it in place.
    boolean asStored = !staysDecoded && changes == null && !hasOnlyChange && !valueKnown;
    return (asStored && attempt.decodedRows.get(type, high, low) == null)
        ? store.contains(tree(), high, low, 0)
        : value() != null;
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
      endInPlace(0);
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
    endInPlace(row);
    changeMap().put(row, Optional.empty());
    if (attempt.seen != null) {
      if (removed == null) removed = new HashSet<>();
      removed.add(row);
    }
  }

  private void pack(Object row, ParcelView parcel) {
    attempt.outputs.pack(type, row, parcel);
    checkKey(row, parcel);
    valueKnown = false;
    endInPlace(parcel.row);
  }

  /** Whether a rolled-back task has removed a row, even if it has put one there since. */
  boolean hasRemoved(long row) {
    return removed != null && removed.contains(row);
  }

  /** A row as it was before the task. */
  byte @Nullable [] storedBytes(long row) {
    return store.get(tree(), high, low, row);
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
    if (!valueKnown || openRows != null) {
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
