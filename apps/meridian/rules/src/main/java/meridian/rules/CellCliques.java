package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import java.util.Map;
import java.util.TreeMap;

/**
 * A cell's own clique and its children's, during one task. They change in place while they keep
 * their size and their times fit ints.
 */
final class CellCliques {
  private final long cell;
  private final Rows<Clique> rows;
  private final Room room;
  private final Map<Long, Times> replaced = new TreeMap<>();

  CellCliques(long cell, Rows<Clique> rows, Room room) {
    this.cell = cell;
    this.rows = rows;
    this.room = room;
  }

  /** The stored times of a clique that has not been replaced; empty if they are wide. */
  InPlace.Ints narrow(long of) {
    return rows.inPlace(of).ints(clique -> clique.times().narrow());
  }

  Times whole(long of) {
    Times times = replaced.get(of);
    return times != null ? times : rows.find(of).orElseThrow().times();
  }

  /** A clique's times, perhaps with more after them. */
  Times toRead(long of) {
    InPlace.Ints stored = replaced.containsKey(of) ? null : narrow(of);
    return stored == null || stored.length() == 0 ? whole(of) : Times.of(room.copy(stored));
  }

  void retime(Edit.Retimed news) {
    long of = news.child();
    InPlace.Ints stored = replaced.containsKey(of) || !news.times().isNarrow() ? null : narrow(of);
    if (stored == null || stored.length() == 0) {
      set(of, news.applyTo(whole(of)));
    } else if (news.hasShifts()) {
      Shifts.apply(news.entries(), stored);
    } else {
      int[] entries = new Marks(news.entries()).indexes();
      for (int i = 0; i < entries.length; i++) {
        stored.set(entries[i], news.times().narrow()[i]);
      }
    }
  }

  boolean anyReplaced() {
    return !replaced.isEmpty();
  }

  void set(long of, Times times) {
    replaced.put(of, times);
  }

  /** Stores the cliques that were replaced. */
  void store() {
    replaced.forEach((of, times) -> rows.put(new Clique(cell, of, times)));
  }
}
