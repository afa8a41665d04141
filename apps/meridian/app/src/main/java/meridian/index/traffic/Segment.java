package meridian.index.traffic;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.LongUnaryOperator;
import meridian.graph.Copy;
import meridian.rules.Names;
import org.jspecify.annotations.Nullable;

/**
 * The edges that a traffic row sets, by the names of their ends. A map's segment has one for each
 * copy of its first node that may take it. All of them belong to one cell, and have one weight.
 *
 * @param loaded false if a map lacks the segment, and these are the edges that would add it
 */
public record Segment(long[] tails, long[] heads, boolean loaded) {
  /** Finds segments by the input file's ids. */
  public interface Finder {
    boolean knows(long id);

    /** Null if either id is unknown. */
    @Nullable Segment segment(long from, long to);
  }

  public interface Edges {
    boolean isLoaded(long tail, long head);
  }

  /** The cell that holds its edges. */
  public long cell() {
    return Names.entry(tails[0], heads[0]);
  }

  /** In a graph that is no map, any two vertices name one edge. */
  public static Segment single(long tail, long head) {
    return new Segment(new long[] {tail}, new long[] {head}, true);
  }

  /** Between two nodes of a map, each given as the vertices that a car may be at there. */
  public static Segment between(long[] from, long[] to, Edges edges, LongUnaryOperator labels) {
    var tails = new LongArrayList();
    var heads = new LongArrayList();
    for (long tail : from) {
      for (long head : to) {
        if (edges.isLoaded(tail, head)) {
          tails.add(tail);
          heads.add(head);
        }
      }
    }
    if (!tails.isEmpty()) {
      return new Segment(tails.toArray(), heads.toArray(), true);
    }
    if (from[0] == to[0]) {
      return new Segment(from, to, false);
    }
    long[] fromLabels = Arrays.stream(from).map(labels).toArray();
    long[] toLabels = Arrays.stream(to).map(labels).toArray();
    var entries = new Entries(fromLabels, toLabels);
    long nodeItself = to[0] - 1;
    for (int tail = 0; tail < from.length; tail++) {
      OptionalInt entry = entries.of(fromLabels[tail]);
      if (entry.isPresent()) {
        tails.add(from[tail]);
        heads.add(Copy.has(toLabels[0], Copy.BARRIER) ? nodeItself : to[entry.getAsInt()]);
      }
    }
    return new Segment(tails.toArray(), heads.toArray(), false);
  }
}
