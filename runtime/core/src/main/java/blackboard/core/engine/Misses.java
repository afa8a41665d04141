package blackboard.core.engine;

import blackboard.core.engine.Letter.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that an attempt looked for and its round had not borrowed. An attempt with any is void,
 * whatever it did, and its task asks for them in the next round.
 */
final class Misses {
  /** A task goes on past a single row that it missed, so that one more round brings them all. */
  private static final int MOST_ROWS = 1024;

  /** Each look may depend on the last, so after this many rounds a task borrows the whole key. */
  private static final int MOST_ROUNDS = 3;

  /** Hears of rows that a task takes to be absent. It may go on to look as far as {@code end}. */
  interface Check {
    void absent(long first, long last, long end);
  }

  private static final class Missed extends RuntimeException {
    Missed() {
      super(null, null, false, false);
    }
  }

  private final List<Span> spans = new ArrayList<>(0);

  boolean isEmpty() {
    return spans.isEmpty();
  }

  Check checkOf(Spot spot, Extent lent) {
    return (first, last, end) -> {
      if (!lent.covers(first, last)) {
        spans.add(new Span(spot, first, end));
        if (first != end || spans.size() > MOST_ROWS) {
          throw new Missed();
        }
      }
    };
  }

  /** Hands them to the task. */
  void moveTo(Task task) {
    boolean givesUp = ++task.missedRounds >= MOST_ROUNDS || spans.size() > MOST_ROWS;
    var wanted = new ArrayList<>(task.spans);
    for (Span span : spans) {
      wanted.add(givesUp ? new Span(span.spot(), Long.MIN_VALUE, Long.MAX_VALUE) : span);
    }
    task.spans = wanted;
    spans.clear();
  }
}
