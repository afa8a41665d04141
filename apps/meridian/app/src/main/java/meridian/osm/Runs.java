package meridian.osm;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Graph;

/**
 * Runs of segments as a trie outside the heap: those that no car may drive, their beginnings, and
 * any others that are given a number.
 */
final class Runs {
  private static final int NONE = 0;

  /** These are the ints that each run has. Its parent is the run without its last segment. */
  private static final int PARENT = 0;

  private static final int FIRST_CHILD = 1;
  private static final int NEXT_SIBLING = 2;
  private static final int STATE = 3;
  private static final long FIELDS = 4;

  /** For each segment, the run that has only it. */
  private final Column roots;

  private final Column lastSegments;
  private final Column fields;
  private final BitSet banned = new BitSet();
  private int count;

  Runs(long segmentCount, Columns columns) {
    roots = columns.ints(segmentCount);
    lastSegments = columns.empty();
    fields = columns.empty();
  }

  void ban(List<Long> segments) {
    banned.set(number(segments));
  }

  boolean isBanned(List<Long> segments) {
    return banned.get(find(segments));
  }

  /** Whether these segments, or some first ones of them, are banned. */
  boolean beginsWithBan(List<Long> segments) {
    int run = child(NONE, segments.getFirst());
    for (int i = 1; i < segments.size() && run != NONE && !banned.get(run); i++) {
      run = child(run, segments.get(i));
    }
    return banned.get(run);
  }

  /** Each run with which a longer one that is banned begins. */
  Stream<List<Long>> beginnings() {
    return IntStream.rangeClosed(1, count)
        .filter(run -> get(run, FIRST_CHILD) != NONE)
        .mapToObj(this::segments);
  }

  /** Whether a longer run that is banned begins with these. */
  boolean beginsBan(List<Long> segments) {
    return get(find(segments), FIRST_CHILD) != NONE;
  }

  boolean beginsBan(long segment) {
    return get(roots.intAt(segment), FIRST_CHILD) != NONE;
  }

  /** The number of a run. One that neither is nor begins a ban may have only one segment. */
  int number(List<Long> segments) {
    int run = NONE;
    for (long segment : segments) {
      int child = child(run, segment);
      run = child == NONE ? addChild(run, segment) : child;
    }
    return run;
  }

  List<Long> segments(int run) {
    List<Long> segments = new ArrayList<>();
    for (int at = run; at != NONE; at = get(at, PARENT)) {
      segments.addFirst(lastSegments.longAt(at));
    }
    return segments;
  }

  /** The state of a car that remembers a run, or 0 if there is none yet. */
  int state(int run) {
    return get(run, STATE);
  }

  void setState(int run, int state) {
    set(run, STATE, state);
  }

  void discard() {
    List.of(roots, lastSegments, fields).forEach(Column::discard);
  }

  private int find(List<Long> segments) {
    int run = child(NONE, segments.getFirst());
    for (int i = 1; i < segments.size() && run != NONE; i++) {
      run = child(run, segments.get(i));
    }
    return run;
  }

  private int child(int run, long segment) {
    if (run == NONE) {
      return roots.intAt(segment);
    }
    int child = get(run, FIRST_CHILD);
    while (child != NONE && lastSegments.longAt(child) != segment) {
      child = get(child, NEXT_SIBLING);
    }
    return child;
  }

  private int addChild(int run, long segment) {
    count = Graph.checkedSize(count + 1L);
    lastSegments.putLong(count, segment);
    set(count, PARENT, run);
    set(count, STATE, 0);
    if (run == NONE) {
      roots.setInt(segment, count);
    } else {
      set(count, NEXT_SIBLING, get(run, FIRST_CHILD));
      set(run, FIRST_CHILD, count);
    }
    return count;
  }

  private int get(int run, int field) {
    return fields.intAt(FIELDS * run + field);
  }

  private void set(int run, int field, int value) {
    fields.putInt(FIELDS * run + field, value);
  }
}
