package blackboard.core.engine;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The order of a merged bag's tuples at a key where some are parked in rows of their own. Those lie
 * in their order, and are younger than the waiting tuples unless both have been dated. That happens
 * when a tuple starts to wait after them. The dates are times of arrival, which a backup and a
 * cancelled take keep.
 */
public record ParkedArrivals(Store store, Spot spot) {
  private static final Codec<Long> MILLIS = Codec.of(Long.class);

  /** Their rows lie below this. */
  private static final long END_ROW = Long.MIN_VALUE / 2;

  /** The row after the last of them. */
  long nextRow() {
    return after(Trees.parked(spot.type()));
  }

  /** Notes that a row has just got a tuple, which came after them all. */
  public void dateBefore(long waitingRow, LongSupplier nowMillis) {
    long end = nextRow();
    if (end == Long.MIN_VALUE) {
      return;
    }
    long now = nowMillis.getAsLong();
    long undated = Math.min(end, after(Trees.arrived(spot.type())));
    OptionalLong last = undated == Long.MIN_VALUE ? OptionalLong.empty() : dateOf(undated - 1);
    long millis = last.isPresent() ? Math.max(now, last.getAsLong() + 1) : now;
    var rows = new ArrayList<Long>();
    scan(Trees.parked(spot.type()), undated, row -> row.row() < end && rows.add(row.row()));
    rows.forEach(row -> date(row, millis));
    date(waitingRow, rows.isEmpty() ? millis : millis + 1);
  }

  /**
   * Lets one arrive again at its home row, with its place among the others. If its merge fails once
   * more it returns to its own row.
   */
  public void retry(long row, long home, long nowMillis, Runnable remove, Runnable arrive) {
    int tuples = Trees.tuples(spot.type());
    int parked = Trees.parked(spot.type());
    OptionalLong date = dateOf(row);
    remove.run();
    long end = nextRow();
    if (end != Long.MIN_VALUE && !store.contains(tuples, spot.high(), spot.low(), home)) {
      date(home, date.orElse(nowMillis));
    }
    arrive.run();
    Row again = store.firstAt(parked, spot.high(), spot.low(), end);
    if (again != null && again.row() < END_ROW && Tuples.isFailedMerge(again.bytes())) {
      byte[] tuple = store.get(tuples, spot.high(), spot.low(), again.row());
      Tuples.remove(store, spot.type(), spot.high(), spot.low(), again.row());
      store.put(tuples, spot.high(), spot.low(), row, Objects.requireNonNull(tuple));
      store.put(parked, spot.high(), spot.low(), row, again.bytes());
      date.ifPresent(millis -> date(row, millis));
    }
  }

  /**
   * Visits all tuples at the key, each after those that came before it to its row.
   *
   * @param nextNumber the partition's
   */
  public void forEachInOrder(long nextNumber, Consumer<Row> visitor) {
    int tuples = Trees.tuples(spot.type());
    var waitingRows = new ArrayList<Long>();
    scan(tuples, Long.MIN_VALUE, row -> isOne(row, nextNumber) || waitingRows.add(row.row()));
    waitingRows.sort(Comparator.comparingLong(row -> dateOf(row).orElse(Long.MIN_VALUE)));
    var waiting = new ArrayDeque<>(waitingRows);
    long undated = after(Trees.arrived(spot.type()));
    scan(
        tuples,
        Long.MIN_VALUE,
        row -> {
          if (isOne(row, nextNumber)) {
            long other = row.row() < undated ? Long.MIN_VALUE : Long.MAX_VALUE;
            visitUntil(dateOf(row.row()).orElse(other), waiting, visitor);
            visitor.accept(row);
          }
          return row.row() < END_ROW;
        });
    visitUntil(Long.MAX_VALUE, waiting, visitor);
  }

  /** Whether the key has none. */
  public boolean isEmpty() {
    Row first = store.firstAt(Trees.parked(spot.type()), spot.high(), spot.low(), Long.MIN_VALUE);
    return first == null || first.row() >= END_ROW;
  }

  private void visitUntil(long millis, ArrayDeque<Long> rows, Consumer<Row> visitor) {
    while (!rows.isEmpty() && dateOf(rows.element()).orElse(Long.MIN_VALUE) <= millis) {
      Row row = store.firstAt(Trees.tuples(spot.type()), spot.high(), spot.low(), rows.remove());
      visitor.accept(Objects.requireNonNull(row));
    }
  }

  /** A program's rows may be as low, and the program that gave them may be gone. */
  private boolean isOne(Row row, long nextNumber) {
    byte[] failure = store.get(Trees.parked(spot.type()), row.high(), row.low(), row.row());
    return failure != null
        && row.row() < END_ROW
        && (row.row() < Long.MIN_VALUE + nextNumber
            || Tuples.isFailedMerge(failure)
            || dateOf(row.row()).isPresent());
  }

  /** The row after the last that a tree has among theirs. A store cannot be read backwards. */
  private long after(int tree) {
    long from = Long.MIN_VALUE;
    long to = END_ROW;
    // The first look is at all rows, since most keys have none.
    for (long look = from; from < to; look = from + (to - from) / 2) {
      Row found = store.firstAt(tree, spot.high(), spot.low(), look);
      if (found == null || found.row() >= to) {
        to = look;
      } else {
        from = found.row() + 1;
      }
    }
    return from;
  }

  private OptionalLong dateOf(long row) {
    byte[] noted = store.get(Trees.arrived(spot.type()), spot.high(), spot.low(), row);
    return noted == null ? OptionalLong.empty() : OptionalLong.of(MILLIS.decode(noted));
  }

  private void date(long row, long millis) {
    store.put(Trees.arrived(spot.type()), spot.high(), spot.low(), row, MILLIS.encode(millis));
  }

  private void scan(int tree, long from, Store.Visitor visitor) {
    store.scanAt(tree, spot.high(), spot.low(), from, visitor);
  }
}
