package meridian.index.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.index.CellRows;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.region.Far;
import meridian.rules.Names;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * One lookup. Every shortest route goes up the hierarchy and then down, so the two ends climb until
 * they have passed every vertex where they might meet for less. Where they reach open cells, a
 * search with a queue takes over.
 */
public final class Search {
  private static final long NOT_FOUND = -1;

  /** To sweep a lower cell costs less than to look for a bound first. */
  private static final int FIRST_LARGE_LEVEL = 3;

  private final Tables tables;
  private final @Nullable Far far;
  private final long mostWork;
  private final Route.Detail detail;

  /** Only routes that take less than this are still of interest. */
  private long best;

  /** The vertex at which the two ends of the best route meet. */
  private long peak = NOT_FOUND;

  private Supplier<List<Hop>> hops = List::of;

  /**
   * Prepares to find a route whose time is less than {@code bound}. A length needs all of its
   * cells, so it takes no {@code far}.
   */
  public Search(Tables tables, @Nullable Far far, long bound, long mostWork, Route.Detail detail) {
    this.detail = detail;
    this.far = far;
    this.tables = tables;
    this.mostWork = mostWork;
    this.best = bound;
  }

  /** Its path runs between the two terminals' vertices, and its time includes theirs. */
  public Route between(Terminal from, Terminal to) {
    if (from.isEmpty() || to.isEmpty()) {
      return Route.NONE;
    }
    return far != null && far.isServed(from.cell())
        ? fromAfar(from, to)
        : between(new Climb(tables, from, true, Scratch.forward(tables)), climbTo(to), from, to);
  }

  /** Another region's service climbs from one vertex at a time. */
  private Route fromAfar(Terminal from, Terminal to) {
    Route fastest = Route.NONE;
    for (int i = 0; i < from.vertices().length; i++) {
      long vertex = from.vertices()[i];
      Terminal start = Terminal.of(vertex);
      Far.Start afar = farStart(vertex, to);
      Climb back = afar == null ? climbTo(to) : climbWhileAsking(afar, to);
      var out = new Climb(tables, start, true, afar, Scratch.forward(tables));
      Route route = new Search(tables, far, best, mostWork, detail).between(out, back, start, to);
      fastest = fastest.orFaster(route.plus(from.times()[i]));
    }
    return fastest;
  }

  /** The route from an origin of one vertex, whose limit is this search's bound. */
  public Route from(KeptClimbs.Kept origin, Terminal to) {
    long from = origin.origin().members()[0];
    long bound = best;
    if (far == null && bound < Times.NEVER && origin.isBusy()) {
      Climb.Step summit = origin.summit(tables, bound);
      if (!summit.rows().open) {
        long time = new Arrivals(tables, origin, summit, bound).timeTo(to);
        if (time == bound || detail == Route.Detail.NONE) {
          return time == bound ? Route.NONE : new Route(time);
        }
        best = time + 1;
      }
    }
    Far.Start afar = farStart(from, to);
    Climb back =
        afar == null || origin.stepIn(afar.cell()) != null
            ? climbTo(to)
            : climbWhileAsking(afar, to);
    Climb out = new Climb(tables, origin, bound, afar, Scratch.forward(tables));
    return between(out, back, Terminal.of(from), to);
  }

  /** It is null unless another region's service is to begin the climb from the route's start. */
  private Far.@Nullable Start farStart(long from, Terminal to) {
    return far == null ? null : far.start(from, to.cell());
  }

  private Climb climbTo(Terminal to) {
    return new Climb(tables, to, false, Scratch.backward(tables));
  }

  /** Climbs from the route's end to the first cell that the far start will come to as well. */
  private Climb climbWhileAsking(Far.Start afar, Terminal to) {
    afar.request();
    Climb back = climbTo(to);
    boolean promising = true;
    while (promising && !back.isAtOpenCell() && !back.top().shape().site().spans(afar.cell())) {
      back.sweep(best);
      promising = back.ascend(best);
    }
    return back;
  }

  private Route between(Climb out, Climb back, Terminal from, Terminal to) {
    boolean promising = true;
    while (promising && !(out.isAtOpenCell() && back.isAtOpenCell())) {
      if (out.cell() == back.cell()) {
        leaveIfLong(back);
        sweepTogether(out, back);
        promising = out.ascend(best - back.least()) && back.ascend(best - out.least());
      } else {
        boolean outFirst =
            back.isAtOpenCell() || (!out.isAtOpenCell() && out.level() <= back.level());
        Climb next = outFirst ? out : back;
        long room = best - (outFirst ? back : out).least();
        leaveIfLong(next);
        next.sweep(room);
        promising = next.ascend(room);
        boundByBoundaries(out, back);
      }
    }
    return promising
        ? acrossOpenCells(out.top(), local -> out.hops(out.top(), local), back, from, to)
        : answer(from, to);
  }

  /** The route from the nearest member of a set, which is the route from the set's source. */
  public Route fromSet(long source, long root, Terminal to) {
    Climb back = new Climb(tables, to, false, Scratch.backward(tables));
    while (!back.isAtOpenCell()) {
      Climb.Step step = back.top();
      int local = step.shape().local(source);
      leaveIfLong(back);
      back.sweep(best);
      if (local >= 0 && step.labels()[local] < best) {
        best = step.labels()[local];
        peak = source;
        hops = () -> back.hops(step, local);
      }
      if (!back.ascend(best)) {
        return answer(Terminal.NONE, to);
      }
    }
    return acrossOpenCells(
        atSource(tables.cell(root), source), _ -> List.of(), back, Terminal.NONE, to);
  }

  /** With no route known yet, nothing cuts the sweep of a wide cell short. */
  private void leaveIfLong(Climb climb) {
    if (best == Times.NEVER && climb.arcCount() > mostWork) {
      throw new LongSearchException();
    }
  }

  /** The root's labels for a search that starts from a source. */
  static Climb.Step atSource(CellRows root, long source) {
    int[] seed = {root.shape.local(source)};
    return Climb.Step.first(root, seed, Terminal.NO_TIME, rows -> Climb.unreached(rows.shape));
  }

  /**
   * Two near places on either side of a high cut meet only in a high cell. But their low cells both
   * border that cut, which shows how long the route can be before the large cells are swept.
   */
  private void boundByBoundaries(Climb out, Climb back) {
    Climb.Step one = out.top().below();
    Climb.Step other = back.top().below();
    if (one == null
        || other == null
        || out.cell() == back.cell()
        || Math.min(out.level(), back.level()) < FIRST_LARGE_LEVEL) {
      return;
    }
    long[] names = one.rows().vertices;
    long[] otherNames = other.rows().vertices;
    // Names ascend with their cells, and a vertex that both share lies above both.
    long lowest = Names.vertex(Math.max(out.cell(), back.cell()), 0);
    int i = one.rows().real - 1;
    int j = other.rows().real - 1;
    while (i >= one.rows().own
        && j >= other.rows().own
        && Math.min(names[i], otherNames[j]) >= lowest) {
      int order = Long.compare(names[i], otherNames[j]);
      if (order == 0) {
        best = Math.min(best, one.labels()[i] + other.labels()[j] + 1);
      }
      i -= order >= 0 ? 1 : 0;
      j -= order <= 0 ? 1 : 0;
    }
  }

  /** Climbs that come in from two children give such a bound where they share a vertex. */
  private void boundByEntrance(Climb.Step ahead, Climb.Step behind) {
    Ascent ascent = behind.ascent();
    for (int i = 0; ascent != null && i < ascent.width; i++) {
      best = Math.min(best, ahead.labels()[ascent.plan[i]] + behind.labels()[ascent.plan[i]] + 1);
    }
  }

  private void sweepTogether(Climb out, Climb back) {
    if (out.top().below() == null || out.top().child() != back.top().child()) {
      boundByEntrance(out.top(), back.top());
    }
    out.sweep(best - back.least());
    back.sweep(best - out.least());
    noteMeeting(out, back);
  }

  private void noteMeeting(Climb out, Climb back) {
    Climb.Step ahead = out.top();
    Climb.Step behind = back.top();
    long[] from = ahead.labels();
    long[] to = behind.labels();
    int meeting = -1;
    for (int vertex = 0, size = ahead.size(); vertex < size; vertex++) {
      if (from[vertex] + to[vertex] < best) {
        best = from[vertex] + to[vertex];
        meeting = vertex;
      }
    }
    if (meeting >= 0) {
      int top = meeting;
      peak = ahead.rows().vertices[top];
      hops = () -> joined(List.of(out.hops(ahead, top), back.hops(behind, top)));
    }
  }

  private interface Approach {
    List<Hop> hopsTo(int local);
  }

  /** A brief search is on a thread that must not wait for room. */
  private Route acrossOpenCells(
      Climb.Step start, Approach approach, Climb back, Terminal from, Terminal to) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(mostWork == Long.MAX_VALUE)) {
      searchOpenCells(start, approach, back, room);
      return answer(from, to);
    }
  }

  private void searchOpenCells(
      Climb.Step start, Approach approach, Climb back, SearchRoom.Loan room) {
    Frontier.Meeting meeting = new Frontier.Meeting(best);
    Frontier forward = new Frontier(tables, true, meeting, room).seed(start);
    Frontier backward = new Frontier(tables, false, meeting, room).seed(back.top());
    forward.meet(backward, mostWork);
    Frontier.Label first = meeting.forward;
    Frontier.Label second = meeting.backward;
    if (first != null && second != null) {
      best = meeting.time;
      peak = first.frame().shape.vertices()[first.local()];
      hops =
          () -> {
            Frontier.Trail ahead = forward.trail(first);
            Frontier.Trail behind = backward.trail(second);
            return joined(
                List.of(
                    approach.hopsTo(ahead.seed()),
                    ahead.hops(),
                    behind.hops(),
                    back.hops(back.top(), behind.seed())));
          };
    }
  }

  private static List<Hop> joined(List<List<Hop>> parts) {
    List<Hop> all = new ArrayList<>();
    parts.forEach(all::addAll);
    return all;
  }

  private Route answer(Terminal from, Terminal to) {
    if (peak == NOT_FOUND || detail == Route.Detail.NONE) {
      return peak == NOT_FOUND ? Route.NONE : new Route(best);
    }
    List<Hop> all = hops.get();
    long start = peak;
    long end = peak;
    if (!all.isEmpty()) {
      Hop first = all.getFirst();
      start = first.from() < 0 ? from.vertices()[0] : first.shape().vertices()[first.from()];
      end = all.getLast().shape().vertices()[all.getLast().to()];
    }
    return detail == Route.Detail.PATH
        ? new Unpacking(tables, far).route(best, start, all)
        : new Route(best)
            .withMetres(
                from.metresAt(start) + new Measuring(tables).metres(all) + to.metresAt(end));
  }
}
