package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The order of a merged bag's tuples at a key where some are parked in rows of their own. Those lie
 * in their order, and are younger than the waiting tuples unless both have been dated. That happens
 * when a tuple starts to wait after them. The dates are times of arrival, which a backup and a
 * cancelled take keep. There may be very many parked at once, so only the last gets the date, and
 * those before it share that.
 */
public record ParkedArrivals(Store store, Spot spot) {

  /** Their rows lie below this. */
  private static final long END_ROW = Long.MIN_VALUE / 2;

  /** The row after the last of them. */
  long nextRow() {
    return after(Trees.parked(spot.type()), END_ROW);
  }

  /** Notes that a row has just got a tuple, which came after them all. */
  public void dateBefore(long waitingRow, LongSupplier nowMillis) {
    long end = nextRow();
    if (end == Long.MIN_VALUE) {
      return;
    }
    long now = nowMillis.getAsLong();
    long undated = firstUndated(end);
    OptionalLong last = undated == Long.MIN_VALUE ? OptionalLong.empty() : dateOf(undated - 1);
    long millis = last.isPresent() ? Math.max(now, last.getAsLong() + 1) : now;
    if (undated < end) {
      date(end - 1, millis);
    }
    date(waitingRow, undated < end ? millis + 1 : millis);
  }

  /** Whether a row could be one of them. */
  public static boolean mayBeAt(long row) {
    return row < END_ROW;
  }

  /** Leaves the date of one that is about to go with those that share it. */
  void passDateOn(long row) {
    if (hasOwnDate(row) && isParked(row)) {
      long after = after(Trees.parked(spot.type()), row);
      if (after != Long.MIN_VALUE && !hasOwnDate(after - 1)) {
        dateOf(after - 1).ifPresent(millis -> date(after - 1, millis));
      }
    }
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
   * A tuple's place among those at its key, after all that came before it to its row. Turns are
   * given in the order of rows, each from the one before, and sort by {@link #millis} and then
   * {@link #rank}. The last three fields are for the next turn.
   */
  public record Turn(
      long millis, long rank, boolean anyParked, long undatedRow, long lastParkedMillis) {
    private static final long PARKED = 1L << 62;
    public static final Turn NONE = new Turn(0, 0, false, 0, Long.MIN_VALUE);

    public static Turn at(long millis) {
      return new Turn(millis, 0, false, 0, Long.MIN_VALUE);
    }
  }

  /** What comes before the first row's turn. */
  public Turn firstTurn() {
    Row first = store.firstAt(Trees.parked(spot.type()), spot.high(), spot.low(), Long.MIN_VALUE);
    return first == null || first.row() >= END_ROW
        ? Turn.NONE
        : new Turn(0, 0, true, firstUndated(nextRow()), Long.MIN_VALUE);
  }

  /**
   * The turn of the next row. Those before it may have been removed.
   *
   * @param nextNumber the partition's
   */
  public Turn turnAfter(Turn last, Row row, long nextNumber) {
    long rank = last.rank % Turn.PARKED + 1;
    if (!last.anyParked || !isOne(row, nextNumber)) {
      long millis = last.anyParked ? dateOf(row.row()).orElse(Long.MIN_VALUE) : 0;
      return new Turn(millis, rank, last.anyParked, last.undatedRow, last.lastParkedMillis);
    }
    long undated = row.row() < last.undatedRow ? Long.MIN_VALUE : Long.MAX_VALUE;
    long millis = Math.max(last.lastParkedMillis, dateOf(row.row()).orElse(undated));
    return new Turn(millis, Turn.PARKED + rank, true, last.undatedRow, millis);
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

  /** A waiting tuple may be dated too, and a program may give it a row just above theirs. */
  private long firstUndated(long end) {
    return after(Trees.arrived(spot.type()), end);
  }

  /** The row after the last that a tree has below an end. A store cannot be read backwards. */
  private long after(int tree, long end) {
    long from = Long.MIN_VALUE;
    long to = end;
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

  /** A row's own date, or the one that it shares. */
  public OptionalLong dateOf(long row) {
    Row noted = store.firstAt(Trees.arrived(spot.type()), spot.high(), spot.low(), row);
    return noted != null
            && (noted.row() == row
                || (mayBeAt(noted.row()) && isParked(row) && isParked(noted.row())))
        ? OptionalLong.of(Arrival.decode(noted.bytes()).millis())
        : OptionalLong.empty();
  }

  private boolean hasOwnDate(long row) {
    return store.contains(Trees.arrived(spot.type()), spot.high(), spot.low(), row);
  }

  private boolean isParked(long row) {
    return store.contains(Trees.parked(spot.type()), spot.high(), spot.low(), row);
  }

  private void date(long row, long millis) {
    new Arrival(millis, Arrival.NO_NUMBER).save(store, spot.type(), spot.high(), spot.low(), row);
  }
}
