package meridian.cut;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the fewest vertices that part the two ends of a region along one direction: inertial flow
 * (Schild and Sommer), with a capacity of one on each vertex. The ends' own vertices may be cut
 * too, so a rail link or a hub that joins the ends directly costs one vertex and no more.
 *
 * <p>Each round searches depth first, steered along the direction, and visits a vertex at most once
 * however many paths it finds. A few rounds reach the maximum flow.
 */
final class Flow {
  /** The share of the vertices at each end. */
  static final double END_SHARE = 0.3;

  private static final int SAMPLES = 200;
  private static final int UNUSED = -1;
  private static final int SOURCE = -2;
  private static final byte[] NO_LANES = {};

  /** Each pass takes so many times the lanes of the one before. */
  private static final int WIDENING = 4;

  static final byte NEAR = 1;
  static final byte FAR = 2;

  private final int size;
  private final int[] first;
  private final int[] neighbours;
  private final int[] positions;
  private final byte[] ends;

  /** For each vertex on a path of the flow, the one before it. */
  private final int[] before;

  /** The last round that left each vertex, and the step by which it got there. */
  private final int[] seen;

  private final int[] cameFrom;
  private final int[] cameThrough;
  private int round;
  private int paths;

  Flow(Subgraph region, int[] positions) {
    this(region.first(), region.neighbours(), positions, new byte[region.size()]);
    markEnds();
  }

  /** {@code ends} has {@link #NEAR}, {@link #FAR} or 0 for each vertex. */
  Flow(int[] first, int[] neighbours, int[] positions, byte[] ends) {
    this.size = ends.length;
    this.first = first;
    this.neighbours = neighbours;
    this.positions = positions;
    this.ends = ends;
    this.before = new int[size];
    this.seen = new int[size];
    this.cameFrom = new int[size];
    this.cameThrough = new int[size];
    Arrays.fill(before, UNUSED);
  }

  /** The least cut, unless it is sure to cost more than {@code toBeat}. */
  Optional<Cut> cut(double toBeat) {
    return finish(frontier(), paths -> Cut.cost(paths, size / 2.0, size / 2.0) > toBeat);
  }

  /**
   * The same cut, for a long strip. Most paths go straight across it, so they are first looked for
   * within a few neighbouring lanes, which fit a core's cache and are searched side by side.
   *
   * @param lanes for each vertex, a number below {@code count} that grows along the strip
   */
  Optional<Cut> cut(byte[] lanes, int count, IntPredicate tooMany) {
    int[] starts = frontier();
    for (int width = 2; width < count && !tooMany.test(paths); width *= WIDENING) {
      searchLanes(starts, lanes, 0, count, width);
      searchLanes(starts, lanes, -width / 2, count, width);
    }
    return tooMany.test(paths) ? Optional.empty() : finish(starts, tooMany);
  }

  private void searchLanes(int[] starts, byte[] lanes, int firstLane, int count, int width) {
    List<Searches> all =
        IntStream.iterate(firstLane, low -> low < count, low -> low + width)
            .mapToObj(low -> new Searches(lanes, low, low + width))
            .toList();
    all.parallelStream()
        .forEach(
            some -> some.run(Arrays.stream(starts).filter(some::covers).toArray(), _ -> false));
    all.forEach(this::note);
  }

  private Optional<Cut> finish(int[] starts, IntPredicate tooMany) {
    var all = new Searches(NO_LANES, 0, 0);
    all.run(starts, found -> tooMany.test(paths + found));
    note(all);
    return tooMany.test(paths) ? Optional.empty() : Optional.of(sides());
  }

  private void note(Searches ended) {
    round = Math.max(round, ended.round);
    paths += ended.found;
  }

  private void markEnds() {
    long[] sample = new long[Math.min(size, Math.min(SAMPLES, 16 + size / 16))];
    Arrays.setAll(sample, i -> rank((int) ((long) i * size / sample.length)));
    Arrays.sort(sample);
    int count = (int) (END_SHARE * (sample.length - 1));
    long near = sample[count];
    long far = sample[sample.length - 1 - count];
    for (int v = 0; v < size; v++) {
      long rank = rank(v);
      ends[v] = rank <= near ? NEAR : rank >= far ? FAR : 0;
    }
  }

  private long rank(int vertex) {
    return (long) positions[vertex] << 32 | vertex;
  }

  private int[] frontier() {
    IntArrayList frontier = new IntArrayList();
    for (int v = 0; v < size; v++) {
      for (int e = first[v]; ends[v] == NEAR && e < first[v + 1]; e++) {
        if (ends[neighbours[e]] != NEAR) {
          frontier.add(v);
          break;
        }
      }
    }
    return frontier.toArray();
  }

  /** After a round that found no path, the left side is what that round reached. */
  private Cut sides() {
    IntArrayList left = new IntArrayList(size / 2);
    IntArrayList middle = new IntArrayList();
    IntArrayList right = new IntArrayList(size / 2);
    for (int v = 0; v < size; v++) {
      if (seen[v] == round || (ends[v] == NEAR && before[v] == UNUSED)) {
        left.add(v);
      } else if (ends[v] == NEAR || (before[v] != UNUSED && touchesReached(v))) {
        middle.add(v);
      } else {
        right.add(v);
      }
    }
    return new Cut(left.toArray(), middle.toArray(), right.toArray());
  }

  private boolean touchesReached(int vertex) {
    for (int e = first[vertex]; e < first[vertex + 1]; e++) {
      if (seen[neighbours[e]] == round) {
        return true;
      }
    }
    return false;
  }

  /** Rounds of searches that touch only the vertices of some lanes, or all if there are none. */
  private final class Searches {
    private final byte[] lanes;
    private final int lowLane;
    private final int endLane;
    int round = Flow.this.round;
    int found;

    /** Steps to try, each a vertex to leave and the vertex to enter. */
    private final IntArrayList stack = new IntArrayList();

    Searches(byte[] lanes, int lowLane, int endLane) {
      this.lanes = lanes;
      this.lowLane = lowLane;
      this.endLane = endLane;
    }

    /** Adds paths until there are no more, or it has found too many. */
    void run(int[] starts, IntPredicate tooMany) {
      int foundBefore;
      do {
        round++;
        foundBefore = found;
        for (int i = 0; i < starts.length; i++) {
          int start = starts[round % 2 == 0 ? i : starts.length - 1 - i];
          if (before[start] == UNUSED && seen[start] != round && search(start)) {
            found++;
          }
        }
      } while (found > foundBefore && !tooMany.test(found));
    }

    boolean covers(int vertex) {
      return lanes == NO_LANES || (lanes[vertex] >= lowLane && lanes[vertex] < endLane);
    }

    private boolean isUnseen(int vertex) {
      return covers(vertex) && seen[vertex] != round;
    }

    private boolean search(int start) {
      stack.elementsCount = 0;
      stack.add(SOURCE, start);
      while (!stack.isEmpty()) {
        int through = stack.buffer[--stack.elementsCount];
        int from = stack.buffer[--stack.elementsCount];
        int vertex = exit(through);
        if (seen[vertex] == round) {
          continue;
        }
        seen[vertex] = round;
        cameFrom[vertex] = from;
        cameThrough[vertex] = through;
        if (ends[vertex] == FAR) {
          augment(vertex);
          return true;
        }
        pushSteps(vertex);
      }
      return false;
    }

    /** Entering a vertex that is on a path displaces the one before it, which must then go on. */
    private int exit(int entered) {
      return before[entered] == UNUSED ? entered : before[entered];
    }

    /** Pushes the steps from a vertex, with the one that gets farthest on top. */
    private void pushSteps(int vertex) {
      if (before[vertex] >= 0 && covers(before[vertex])) {
        stack.add(vertex, vertex);
      }
      int best = -1;
      for (int e = first[vertex]; e < first[vertex + 1]; e++) {
        int next = neighbours[e];
        if (ends[next] == NEAR || !covers(next) || !isUnseen(exit(next))) {
          continue;
        }
        if (best < 0) {
          best = next;
        } else if (positions[next] > positions[best]) {
          stack.add(vertex, best);
          best = next;
        } else {
          stack.add(vertex, next);
        }
      }
      if (best >= 0) {
        stack.add(vertex, best);
      }
    }

    private void augment(int last) {
      for (int vertex = last; vertex != SOURCE; vertex = cameFrom[vertex]) {
        int through = cameThrough[vertex];
        before[through] = through == cameFrom[vertex] ? UNUSED : cameFrom[vertex];
      }
    }
  }
}
