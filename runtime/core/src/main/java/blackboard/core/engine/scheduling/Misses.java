package blackboard.core.engine.scheduling;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Letter.Page;
import blackboard.core.engine.tuples.Letter.Span;
import blackboard.core.engine.tuples.Spot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The rows that an attempt looked for and its round had not borrowed. An attempt with any is void,
 * whatever it did. In the next round its task asks for all that it touched, and for a page more.
 */
public final class Misses {
  /** A task goes on past a single row that it missed, so that one more round brings them all. */
  private static final int MOST_ROWS = 1024;

  /** Each look may depend on the last, so after this many rounds a task tries for the whole key. */
  private static final int MOST_ROUNDS = 3;

  private static final int LEAST_PAGE_BYTES = 4 << 10;

  /** A page is so many times what the task has seen of its key, so a long walk takes few rounds. */
  private static final int GROWTH = 7;

  /** For a row that is missed again and again, as one is whose number another row keeps raising. */
  private static final int AHEAD_BYTES = 64 << 10;

  /** The rows that a task needs, and where it may want more. */
  public record Wish(List<Span> spans, List<Page> pages) {
    static final Wish NONE = new Wish(List.of(), List.of());
  }

  private static final class Missed extends RuntimeException {
    Missed() {
      super(null, null, false, false);
    }
  }

  private final Map<Spot, Check> checks = new LinkedHashMap<>(0);
  private final List<Span> missed = new ArrayList<>(0);

  /** Hears what an attempt learns of a key that was lent in part. */
  public final class Check {
    private final Spot spot;
    private final Extent lent;
    private final Extent touched = new Extent();
    private long seenBytes;

    private Check(Spot spot, Extent lent) {
      this.spot = spot;
      this.lent = lent;
    }

    public void found(long row, int bytes) {
      touched.add(row, row);
      seenBytes += bytes;
    }

    /** For rows that it takes to be absent. It may go on to look as far as {@code end}. */
    public void absent(long first, long last, long end) {
      OptionalLong lacked = lent.firstLacked(first);
      if (lacked.isEmpty() || lacked.getAsLong() > last) {
        touched.add(first, last);
        return;
      }
      if (lacked.getAsLong() > first) {
        touched.add(first, lacked.getAsLong() - 1);
      }
      missed.add(new Span(spot, lacked.getAsLong(), end));
      if (first != end || missed.size() > MOST_ROWS) {
        throw new Missed();
      }
    }
  }

  public boolean isEmpty() {
    return missed.isEmpty();
  }

  public Check checkOf(Spot spot, Extent lent) {
    return checks.computeIfAbsent(spot, _ -> new Check(spot, lent));
  }

  public void clear() {
    if (!checks.isEmpty()) {
      checks.clear();
      missed.clear();
    }
  }

  /** Hands them to the task, whose keys are given. */
  public void moveTo(Task task, List<Need> keys) {
    int rounds = ++task.missedRounds;
    // A key that was too large is tried ever less often.
    boolean wantsAll =
        missed.size() > MOST_ROWS
            || rounds == MOST_ROUNDS
            || (rounds > MOST_ROUNDS && Integer.bitCount(rounds) == 1);
    var spans = new ArrayList<Span>();
    var pages = new LinkedHashSet<Page>();
    checks.forEach((spot, check) -> spans.addAll(check.touched.spansAt(spot)));
    for (Span span : missed) {
      if (span.first() == span.last()) {
        spans.add(span);
      } else {
        pages.add(new Page(span, pageBytes(span.spot())));
      }
      if (wantsAll) {
        pages.add(Page.wholeKey(span.spot()));
      }
    }
    Span first = missed.getFirst();
    if (rounds >= MOST_ROUNDS && first.first() == first.last()) {
      pages.add(new Page(new Span(first.spot(), first.first(), Long.MAX_VALUE), AHEAD_BYTES));
    }
    keysAhead(missed.getLast().spot(), keys).forEach(spot -> pages.add(Page.wholeKey(spot)));
    task.wish = new Wish(spans, List.copyOf(pages));
    clear();
  }

  /** A {@code takeAny} that has got through long keys in vain asks for ever more at a time. */
  private List<Spot> keysAhead(Spot missedAt, List<Need> keys) {
    var ahead = new ArrayList<Spot>();
    for (List<Spot> spots : spotsByInput(keys)) {
      int index = spots.indexOf(missedAt);
      if (index > 0) {
        long passed = spots.stream().limit(index).filter(checks::containsKey).count();
        spots.stream().skip(index).limit(GROWTH * passed).forEach(ahead::add);
      }
    }
    return ahead;
  }

  private static Collection<List<Spot>> spotsByInput(List<Need> keys) {
    return keys.stream()
        .collect(groupingBy(Need::input, TreeMap::new, mapping(Need::spot, toList())))
        .values();
  }

  private int pageBytes(Spot spot) {
    long seenBytes = Objects.requireNonNull(checks.get(spot)).seenBytes;
    return (int) Math.min(Letter.Grant.MAX_BYTES, LEAST_PAGE_BYTES + GROWTH * seenBytes);
  }
}
