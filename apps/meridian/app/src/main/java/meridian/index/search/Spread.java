package meridian.index.search;

import com.carrotsearch.hppc.LongObjectHashMap;
import meridian.index.Tables;
import org.jspecify.annotations.Nullable;

/** The upward half of every route from one place: its whole climb, and all the open cells. */
final class Spread {
  private final LongObjectHashMap<long[]> climbed = new LongObjectHashMap<>();
  private final Frontier frontier;

  private Spread(Tables tables, Climb.Step top, long bound, SearchRoom.Loan room) {
    frontier = new Frontier(tables, true, new Frontier.Meeting(bound), room);
    if (top.shape().open()) {
      frontier.seed(top).exhaust();
    }
    for (Climb.Step step = top; step != null; step = step.below()) {
      climbed.put(step.shape().cell(), step.labels());
    }
  }

  static Spread from(Tables tables, long vertex, long bound, SearchRoom.Loan room) {
    Climb climb = new Climb(tables, Terminal.of(vertex), true, new Scratch());
    return new Spread(tables, climb.finish(bound).top(), bound, room);
  }

  static Spread fromSet(Tables tables, long source, long root, long bound, SearchRoom.Loan room) {
    return new Spread(tables, Search.atSource(tables.cell(root), source), bound, room);
  }

  /** A cell's labels, which are final in an open cell; null for a closed one off the climb. */
  long @Nullable [] labels(long cell, boolean open) {
    return open ? frontier.times(cell) : climbed.get(cell);
  }
}
