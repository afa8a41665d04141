package meridian.index;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * Dijkstra's search in one direction over the open cells: their edges, and the cliques of their
 * closed children. A vertex has a copy in every open cell that touches it, and settles in all at
 * once.
 */
final class Frontier {
  /**
   * A time for one copy of a vertex, and the hop in that cell which gave it.
   *
   * @param previous null where the search began
   */
  record Label(long time, Shape shape, int local, @Nullable Label previous, int previousLocal)
      implements Comparable<Label> {
    @Override
    public int compareTo(Label other) {
      return Long.compare(time, other.time);
    }
  }

  /** The best route so far through both of two frontiers. */
  static final class Meeting {
    long time;
    @Nullable Label forward;
    @Nullable Label backward;

    Meeting(long bound) {
      time = bound;
    }
  }

  private record Frame(Shape shape, long[] times, Label[] labels, boolean[] settled) {}

  private final Tables tables;
  private final boolean forward;
  private final Meeting meeting;
  private final LongObjectHashMap<Frame> frames = new LongObjectHashMap<>();
  private final PriorityQueue<Label> queue = new PriorityQueue<>();
  private @Nullable Frontier opposite;

  Frontier(Tables tables, boolean forward, Meeting meeting) {
    this.tables = tables;
    this.forward = forward;
    this.meeting = meeting;
  }

  /** Begins from the labels that a climb brought to an open cell. */
  Frontier seed(Climb.Step step) {
    Frame frame = frame(step.shape());
    for (int local = 0; local < step.labels().length; local++) {
      offer(frame, null, local, step.labels()[local], null, -1);
    }
    return this;
  }

  /** Settles every vertex whose time is below the meeting's bound. */
  Frontier exhaust() {
    while (!queue.isEmpty()) {
      settleNext();
    }
    return this;
  }

  /** Searches from both ends until the meeting cannot improve. */
  void meet(Frontier other) {
    opposite = other;
    other.opposite = this;
    while (nextTime() + other.nextTime() < meeting.time) {
      (queue.size() <= other.queue.size() ? this : other).settleNext();
    }
  }

  /** The times of an open cell's vertices. */
  long[] times(Shape shape) {
    return frame(shape).times;
  }

  /** The hops between a label and where the search began, in the order of travel. */
  List<Hop> hops(Label last) {
    List<Hop> hops = new ArrayList<>();
    for (Label label = last; label.previous != null; label = label.previous) {
      long time = label.time - label.previous.time;
      hops.add(
          forward
              ? new Hop(label.shape, label.previousLocal, label.local, time)
              : new Hop(label.shape, label.local, label.previousLocal, time));
    }
    return forward ? hops.reversed() : hops;
  }

  /** The local vertex, in the seeding step, from which a label descends. */
  static int seedOf(Label last) {
    Label label = last;
    while (label.previous != null) {
      label = label.previous;
    }
    return label.local;
  }

  private long nextTime() {
    Label next = queue.peek();
    return next == null ? Times.NEVER : next.time;
  }

  private void settleNext() {
    Label label = queue.remove();
    Shape shape = label.shape;
    int local = label.local;
    if (frame(shape).settled[local]) {
      return;
    }
    while (local >= shape.own() && shape.site().parent() != Names.NO_CELL) {
      Shape parent = tables.shape(shape.site().parent());
      Shape.Children children = parent.children();
      int first = children.start()[children.indexOf(shape.cell())];
      local = children.vertices()[first + local - shape.own()];
      shape = parent;
    }
    settle(shape, local, label);
  }

  /** Settles a vertex in a cell and in all the open cells beneath it. */
  private void settle(Shape shape, int local, Label label) {
    Frame frame = frame(shape);
    Frame other = opposite == null ? null : opposite.frames.get(shape.cell());
    frame.settled[local] = true;
    record(frame, other, local, label);
    followEdges(frame, other, local, label);
    Shape.Children children = shape.children();
    for (int child = 0; child < children.cells().length; child++) {
      int position = shape.positionIn(child, local);
      if (position < 0) {
        continue;
      }
      if (children.open()[child]) {
        Shape below = tables.shape(children.cells()[child]);
        settle(below, below.own() + position, label);
      } else {
        crossClique(frame, other, child, position, label);
      }
    }
  }

  private void followEdges(Frame frame, @Nullable Frame other, int local, Label label) {
    Shape.Edges edges = frame.shape.edges();
    Shape.Arcs arcs = frame.shape.arcs();
    int[] weights = tables.weights(frame.shape.cell()).edges();
    int flip = forward ? 0 : 1;
    for (int pair = edges.start()[local]; pair < edges.start()[local + 1]; pair++) {
      long time = label.time + (weights[2 * pair + flip] & Times.NEVER);
      offer(frame, other, edges.heads()[pair], time, label, local);
    }
    for (int i = arcs.belowStart()[local]; i < arcs.belowStart()[local + 1]; i++) {
      int lower = arcs.below()[i];
      long time = label.time + (weights[edges.slot(local, lower) ^ flip] & Times.NEVER);
      offer(frame, other, lower, time, label, local);
    }
  }

  private void crossClique(
      Frame frame, @Nullable Frame other, int child, int position, Label label) {
    Shape.Children children = frame.shape.children();
    Times clique = tables.clique(frame.shape.cell(), children.cells()[child]);
    int first = children.start()[child];
    int columns = children.real()[child];
    int local = children.vertices()[first + position];
    int count = forward ? columns : position < columns ? children.size(child) : 0;
    int entry = forward ? position * columns : position;
    int stride = forward ? 1 : columns;
    for (int i = 0; i < count; i++, entry += stride) {
      long time = label.time + clique.get(entry);
      offer(frame, other, children.vertices()[first + i], time, label, local);
    }
  }

  private void offer(
      Frame frame,
      @Nullable Frame other,
      int local,
      long time,
      @Nullable Label previous,
      int previousLocal) {
    if (time < frame.times[local] && time < meeting.time) {
      Label label = new Label(time, frame.shape, local, previous, previousLocal);
      record(frame, other, local, label);
      queue.add(label);
    }
  }

  private void record(Frame frame, @Nullable Frame other, int local, Label label) {
    frame.times[local] = label.time;
    frame.labels[local] = label;
    if (other != null && label.time + other.times[local] < meeting.time) {
      meeting.time = label.time + other.times[local];
      meeting.forward = forward ? label : other.labels[local];
      meeting.backward = forward ? other.labels[local] : label;
    }
  }

  private Frame frame(Shape shape) {
    Frame frame = frames.get(shape.cell());
    if (frame == null) {
      int size = shape.vertices().length;
      frame = new Frame(shape, Climb.unreached(shape), new Label[size], new boolean[size]);
      frames.put(shape.cell(), frame);
    }
    return frame;
  }
}
