package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The last events of a feed: one for each row that the open run's tasks have stored, with its
 * newest value. No poll gets them until the run has ended, so they can still be replaced or
 * dropped. Their numbers have no gaps.
 */
final class HeldEvents {
  /** Stored beside each of these events. */
  @Since(6)
  record Mark(long run, long high, long low, long row) {}

  private static final Codec<Mark> MARKS = Codec.of(Mark.class);
  private static final long OF_MARKS = 1;

  private final Store store;
  private final long feed;
  private List<Mark> marks = new ArrayList<>();
  private Map<Mark, Long> numbers = new HashMap<>();
  private long first;

  HeldEvents(Store store, long feed) {
    this.store = store;
    this.feed = feed;
    store.scanAt(
        Trees.EVENTS,
        feed,
        OF_MARKS,
        0,
        row -> {
          note(MARKS.decode(row.bytes()), row.row());
          return true;
        });
  }

  private void note(Mark mark, long number) {
    first = number - marks.size();
    marks.add(mark);
    numbers.put(mark, number);
  }

  int count() {
    return marks.size();
  }

  /** Only if there are any. */
  long run() {
    return marks.getFirst().run;
  }

  /**
   * Stores a row's event. It returns true if that took the feed's next number, and false if it
   * replaced another.
   */
  boolean put(long run, Parcel row, long next) {
    var mark = new Mark(run, row.high(), row.low(), row.row());
    Long earlier = numbers.get(mark);
    store.put(Trees.EVENTS, feed, 0, earlier == null ? next : earlier, row.bytes());
    if (earlier == null) {
      store.put(Trees.EVENTS, feed, OF_MARKS, next, MARKS.encode(mark));
      note(mark, next);
    }
    return earlier == null;
  }

  /** Returns whether the row had an event. The feed's last number is then free again. */
  boolean drop(Parcel row) {
    return count() > 0 && drop(new Mark(run(), row.high(), row.low(), row.row()));
  }

  private boolean drop(Mark mark) {
    Long number = numbers.remove(mark);
    if (number == null) {
      return false;
    }
    Mark last = marks.removeLast();
    long lastNumber = first + marks.size();
    for (long low : new long[] {0, OF_MARKS}) {
      if (number != lastNumber) {
        byte[] moved = Objects.requireNonNull(store.get(Trees.EVENTS, feed, low, lastNumber));
        store.put(Trees.EVENTS, feed, low, number, moved);
      }
      store.remove(Trees.EVENTS, feed, low, lastNumber);
    }
    if (number != lastNumber) {
      marks.set(Math.toIntExact(number - first), last);
      numbers.put(last, number);
    }
    return true;
  }

  /** Drops the events of the rows that a table no longer has, and returns their count. */
  int dropRemoved(int type) {
    int before = count();
    for (int i = before - 1; i >= 0; i--) {
      Mark mark = marks.get(i);
      if (!store.contains(Trees.tuples(type), mark.high, mark.low, mark.row)) {
        var _ = drop(mark);
      }
    }
    return before - count();
  }

  /** Makes them ordinary events. */
  void release() {
    for (int i = 0; i < count(); i++) {
      store.remove(Trees.EVENTS, feed, OF_MARKS, first + i);
    }
    marks = new ArrayList<>();
    numbers = new HashMap<>();
  }
}
