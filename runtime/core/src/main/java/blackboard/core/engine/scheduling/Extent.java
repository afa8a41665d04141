package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Spot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of row numbers, as the ranges that it consists of. Both ends belong to a range. */
public final class Extent {
  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

  public void add(long first, long last) {
    Map.Entry<Long, Long> overlap;
    while ((overlap = lastByFirst.floorEntry(last == Long.MAX_VALUE ? last : last + 1)) != null
        && (overlap.getValue() >= first || overlap.getValue() + 1 == first)) {
      first = Math.min(first, overlap.getKey());
      last = Math.max(last, overlap.getValue());
      lastByFirst.remove(overlap.getKey());
    }
    lastByFirst.put(first, last);
  }

  /** The first row from one on that it lacks. */
  public OptionalLong firstLacked(long from) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(from);
    if (range == null || range.getValue() < from) {
      return OptionalLong.of(from);
    }
    return range.getValue() == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(range.getValue() + 1);
  }

  /** The end of the gap that a lacked row is in. */
  public long lastLacked(long from) {
    Long next = lastByFirst.higherKey(from);
    return next == null ? Long.MAX_VALUE : next - 1;
  }

  /** Its ranges, as those of a key. */
  public List<Letter.Span> spansAt(Spot spot) {
    var spans = new ArrayList<Letter.Span>();
    forEach((first, last) -> spans.add(new Letter.Span(spot, first, last)));
    return spans;
  }

  public void forEach(BiConsumer<Long, Long> firstAndLast) {
    lastByFirst.forEach(firstAndLast);
  }
}
