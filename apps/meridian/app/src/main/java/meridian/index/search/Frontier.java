package meridian.index.search;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import meridian.index.HeapArrays;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * Dijkstra's search in one direction over the open cells: their edges, and the cliques of their
 * closed children. A vertex has a copy in every open cell that touches it, and settles in all at
 * once. Each clique keeps its own times, in a {@link CliqueCrossing}, and queues only its least.
 */
public final class Frontier {
  /** What settling a vertex, or following an edge, costs beside one entry of a clique's row. */
  private static final int VERTEX_WORK = 1000;

  private static final int EDGE_WORK = 50;

  /** A label with its edge and its place in the queue, and a crossing for each of its vertices. */
  private static final int LABEL_BYTES = 80;

  private static final int CROSSING_BYTES = 24;

  /** About a quarter of a millisecond. */
  public static final long BRIEF_WORK = 400_000;

  /** How a label got its time. */
  sealed interface Via permits Edge, CliqueCrossing {}

  /** An edge from a vertex with this label and this number in the cell. */
  record Edge(Label label, int local) implements Via {}

  /**
   * A time for one copy of a vertex.
   *
   * @param via null where the search began
   */
  record Label(long time, Frame frame, int local, @Nullable Via via) implements Comparable<Label> {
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

  /** What the search knows of one open cell. */
  static final class Frame {
    final Shape shape;
    private final int[] weights;
    private final long[] times;
    private final @Nullable Label[] labels;
    private final boolean[] settled;
    private final @Nullable CliqueCrossing[] crossings;

    /** Each vertex's places in the children's boundaries, as linked lists that count from 1. */
    private final int[] firstPlace;

    private final int[] nextPlace;

    private Frame(Shape shape, int[] weights, SearchRoom.Loan room) {
      long size = shape.vertices().length;
      long places = shape.children().vertices().length;
      for (long bytes : new long[] {8 * size, 8 * size, size, 4 * size, 4 * places}) {
        room.take(HeapArrays.bytes(bytes));
      }
      this.shape = shape;
      this.weights = weights;
      times = Climb.unreached(shape);
      labels = new Label[times.length];
      settled = new boolean[times.length];
      crossings = new CliqueCrossing[shape.children().cells().length];
      int[] vertices = shape.children().vertices();
      firstPlace = new int[times.length];
      nextPlace = new int[vertices.length];
      for (int place = vertices.length - 1; place >= 0; place--) {
        nextPlace[place] = firstPlace[vertices[place]];
        firstPlace[vertices[place]] = place + 1;
      }
    }
  }

  private final Tables tables;
  private final boolean forward;
  private final Meeting meeting;
  private final SearchRoom.Loan room;
  private final LongObjectHashMap<Frame> frames = new LongObjectHashMap<>();
  private final PriorityQueue<Label> queue = new PriorityQueue<>();
  private @Nullable Frontier opposite;
  private long work;

  Frontier(Tables tables, boolean forward, Meeting meeting, SearchRoom.Loan room) {
    this.room = room;
    this.tables = tables;
    this.forward = forward;
    this.meeting = meeting;
  }

  /** Begins from the labels that a climb brought to an open cell. */
  Frontier seed(Climb.Step step) {
    Frame frame = frame(step.shape().cell());
    for (int i = 0; i < step.labelCount(); i++) {
      if (step.labels()[i] < meeting.time) {
        offer(new Label(step.labels()[i], frame, step.vertexOf(i), null));
      }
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

  /**
   * Searches from both ends, with equal work, until the meeting cannot improve.
   *
   * @throws LongSearchException once they have done more than {@code mostWork} together
   */
  void meet(Frontier other, long mostWork) {
    opposite = other;
    other.opposite = this;
    while (nextTime() + other.nextTime() < meeting.time) {
      if (work + other.work > mostWork) {
        throw new LongSearchException();
      }
      (work <= other.work ? this : other).settleNext();
    }
  }

  /** The times of an open cell's vertices. */
  long[] times(long cell) {
    return frame(cell).times;
  }

  /**
   * The way back from a label to where the search began.
   *
   * @param hops in the order of travel
   * @param seed the local vertex, in the seeding step, from which the label descends
   */
  record Trail(List<Hop> hops, int seed) {}

  /** For a vertex of an open cell that the search has reached. */
  Trail trail(long cell, int local) {
    return trail(Objects.requireNonNull(frame(cell).labels[local]));
  }

  Trail trail(Label last) {
    List<Hop> hops = new ArrayList<>();
    Label label = last;
    while (label.via() != null) {
      Edge edge =
          switch (Objects.requireNonNull(label.via())) {
            case Edge known -> known;
            case CliqueCrossing crossing -> crossing.edgeTo(label);
          };
      long time = label.time - edge.label.time;
      hops.add(
          forward
              ? new Hop(label.frame.shape, edge.local, label.local, time)
              : new Hop(label.frame.shape, label.local, edge.local, time));
      label = edge.label;
    }
    return new Trail(forward ? hops.reversed() : hops, label.local);
  }

  private long nextTime() {
    Label next = queue.peek();
    return next == null ? Times.NEVER : next.time;
  }

  private void settleNext() {
    Label label = queue.remove();
    Frame frame = label.frame;
    int local = label.local;
    if (frame.settled[local]) {
      return;
    }
    while (local >= frame.shape.own() && frame.shape.site().parent() != Names.NO_CELL) {
      Frame parent = frame(frame.shape.site().parent());
      Shape.Children children = parent.shape.children();
      int first = children.start()[children.indexOf(frame.shape.cell())];
      local = children.vertices()[first + local - frame.shape.own()];
      frame = parent;
    }
    work += VERTEX_WORK;
    // Only a source or one of the Phantoms is on the root's boundary.
    boolean isPhantom = local >= frame.shape.own() && local < frame.shape.real();
    settle(frame, local, isPhantom ? new Label(Times.NEVER, frame, local, null) : label);
  }

  /**
   * Settles a vertex in a cell and in all the open cells beneath it. The last of a route's vertices
   * to settle finds the other side's time for it waiting, so meetings are looked for only here.
   */
  private void settle(Frame frame, int local, Label label) {
    Frame other = opposite == null ? null : opposite.frames.get(frame.shape.cell());
    frame.settled[local] = true;
    frame.times[local] = label.time;
    frame.labels[local] = label;
    if (other != null && label.time + other.times[local] < meeting.time) {
      noteMeeting(label, Objects.requireNonNull(other.labels[local]));
    }
    followEdges(frame, local, label);
    Shape.Children children = frame.shape.children();
    int child = 0;
    for (int next = frame.firstPlace[local]; next > 0; next = frame.nextPlace[next - 1]) {
      while (children.start()[child + 1] < next) {
        child++;
      }
      int position = next - 1 - children.start()[child];
      if (children.open()[child]) {
        Frame below = frame(children.cells()[child]);
        settle(below, below.shape.own() + position, label);
      } else {
        CliqueCrossing facing = other == null ? null : other.crossings[child];
        if (facing != null && label.time + facing.time(position) < meeting.time) {
          noteMeeting(label, facing.label(position));
        }
        cross(frame, child, position, label);
      }
    }
  }

  private void noteMeeting(Label mine, Label other) {
    meeting.time = mine.time + other.time;
    meeting.forward = forward ? mine : other;
    meeting.backward = forward ? other : mine;
  }

  private void followEdges(Frame frame, int local, Label label) {
    Shape.Edges edges = frame.shape.edges();
    Shape.Arcs arcs = frame.shape.arcs();
    int flip = forward ? 0 : 1;
    for (int pair = edges.start()[local]; pair < edges.start()[local + 1]; pair++) {
      follow(frame, local, edges.heads()[pair], 2 * pair + flip, label);
    }
    for (int i = arcs.belowStart()[local]; i < arcs.belowStart()[local + 1]; i++) {
      int lower = arcs.below()[i];
      follow(frame, local, lower, edges.slot(local, lower) ^ flip, label);
    }
  }

  private void follow(Frame frame, int from, int to, int slot, Label label) {
    work += EDGE_WORK;
    long time = label.time + Times.ofEdge(frame.weights[slot]);
    if (time < frame.times[to] && time < meeting.time && !frame.settled[to]) {
      offer(new Label(time, frame, to, new Edge(label, from)));
    }
  }

  private void offer(Label label) {
    room.take(LABEL_BYTES);
    label.frame.times[label.local] = label.time;
    label.frame.labels[label.local] = label;
    queue.add(label);
  }

  private void cross(Frame frame, int child, int position, Label label) {
    CliqueCrossing crossing = frame.crossings[child];
    if (crossing == null) {
      Times clique = tables.clique(frame.shape.cell(), frame.shape.children().cells()[child]);
      room.take((long) CROSSING_BYTES * frame.shape.children().size(child));
      crossing = new CliqueCrossing(frame, child, clique, forward);
      frame.crossings[child] = crossing;
    }
    work += crossing.work();
    Label least = crossing.settle(position, label);
    if (least != null && least.time < meeting.time) {
      queue.add(least);
    }
  }

  private Frame frame(long cell) {
    Frame frame = frames.get(cell);
    if (frame == null) {
      frame = new Frame(tables.shape(cell), tables.weights(cell).edges(), room);
      frames.put(cell, frame);
    }
    return frame;
  }
}
