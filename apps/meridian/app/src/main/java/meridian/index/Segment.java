package meridian.index;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;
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
  interface Finder {
    boolean knows(long id);

    /** Null if either id is unknown. */
    @Nullable Segment segment(long from, long to);
  }

  interface Edges {
    boolean isLoaded(long tail, long head);
  }

  /** The cell that holds its edges. */
  long cell() {
    return Names.entry(tails[0], heads[0]);
  }

  /** In a graph that is no map, any two vertices name one edge. */
  static Segment single(long tail, long head) {
    return new Segment(new long[] {tail}, new long[] {head}, true);
  }

  /** Between two nodes of a map, each given as the vertices that a car may be at there. */
  static Segment between(long[] from, long[] to, Edges edges, LongUnaryOperator labels) {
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
    for (long tail : from) {
      entry(labels.applyAsLong(tail), to, labels)
          .ifPresent(head -> {
            tails.add(tail);
            heads.add(head);
          });
    }
    return new Segment(tails.toArray(), heads.toArray(), false);
  }

  /**
   * Where an added segment brings a car with this label, if it may take one. The segment is an open
   * road, so the car keeps what it may do about zones. The first copy always may take it.
   */
  private static OptionalLong entry(long car, long[] copies, LongUnaryOperator labels) {
    if (!Copy.has(car, Copy.START)
        && Copy.has(car, Copy.BARRIER | Copy.UNFINISHED | Copy.PARTWAY)) {
      return OptionalLong.empty();
    }
    long first = labels.applyAsLong(copies[0]);
    if (Copy.has(first, Copy.BARRIER)) {
      long nodeItself = copies[0] - 1;
      return OptionalLong.of(nodeItself);
    }
    // A car from another part of the map has yet to reach the network of this one.
    boolean leaving =
        Copy.has(car, Copy.LEAVING) || Copy.has(car, Copy.APART) != Copy.has(first, Copy.APART);
    if (!leaving && Copy.has(car, Copy.ARRIVING)) {
      return entryFor(Copy.ARRIVING, copies, labels);
    }
    long through = entryFor(0, copies, labels).orElse(copies[0]);
    return OptionalLong.of(
        leaving ? entryFor(Copy.LEAVING, copies, labels).orElse(through) : through);
  }

  /** The phase is the flag for leaving or arriving, or neither. */
  private static OptionalLong entryFor(int phase, long[] copies, LongUnaryOperator labels) {
    int others = (Copy.LEAVING | Copy.ARRIVING) & ~phase;
    return Arrays.stream(copies)
        .filter(copy -> {
          long label = labels.applyAsLong(copy);
          return Copy.has(label, Copy.ENTRY)
              && (phase == 0 || Copy.has(label, phase))
              && !Copy.has(label, others);
        })
        .findFirst();
  }
}
