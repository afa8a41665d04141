package meridian.index;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import meridian.graph.Earth;
import meridian.graph.TrafficCsv.Speed;
import meridian.graph.TrafficRow;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/** Judges a request's rows against one map, which may be retired, and turns them into tuples. */
public final class TrafficRows {
  private record Ends(long from, long to) {}

  private final Tables tables;
  private final Nodes nodes;
  private final IntPredicate wanted;

  /** Rows that are not {@code wanted} are left out without a remark. */
  TrafficRows(Nodes nodes, IntPredicate wanted) {
    this.tables = nodes.tables();
    this.nodes = nodes;
    this.wanted = wanted;
  }

  /** Unless {@code add} is set, a map rejects the rows that name none of its segments. */
  public TrafficBatch weights(List<TrafficRow> rows, boolean add) {
    var sorter = new TrafficBatch.Sorter(rows.size(), false);
    @Nullable Segment[] segments =
        find(rows.size(), i -> nodes.segment(rows.get(i).from(), rows.get(i).to()));
    Set<Ends> newEdges = new HashSet<>();
    for (int i = 0; i < segments.length; i++) {
      if (!wanted.test(i)) {
        continue;
      }
      TrafficRow row = rows.get(i);
      Segment segment = segments[i];
      if (segment == null) {
        sorter.reject(i, "unknown vertex " + (nodes.knows(row.from()) ? row.to() : row.from()));
      } else if (isLoaded(segment)) {
        sorter.add(i, segment, row.weight());
      } else if (nodes.isMap() && !add) {
        sorter.reject(i, unknownSegment(row.from(), row.to()) + "; add=true allows such rows");
      } else {
        sorter.add(i, segment, row.weight());
        warn(sorter, i, row);
        if (row.weight() >= 0) {
          noteNew(segment, newEdges);
        }
      }
    }
    return sorter.finish(newEdges.size());
  }

  private static void warn(TrafficBatch.Sorter sorter, int number, TrafficRow row) {
    String lack = "no edge from " + row.from() + " to " + row.to() + " was loaded, so this row ";
    if (row.from() == row.to()) {
      sorter.warn(number, "an edge from a vertex to itself is ignored");
    } else if (row.weight() >= 0) {
      sorter.warn(number, lack + "adds it");
    } else if (row.weight() == TrafficRow.CLOSED) {
      sorter.warn(number, lack + "closes nothing, unless traffic has added it");
    }
  }

  private void noteNew(Segment segment, Set<Ends> newEdges) {
    Shape shape = tables.shape(segment.cell());
    for (int edge = 0; edge < segment.tails().length; edge++) {
      long tail = segment.tails()[edge];
      long head = segment.heads()[edge];
      if (Names.home(tail) != Names.home(head) && shape.slot(tail, head) < 0) {
        newEdges.add(new Ends(Math.min(tail, head), Math.max(tail, head)));
      }
    }
  }

  /** Unlike a weight, a speed adds no edge: feeds list both directions of one-way streets. */
  public TrafficBatch speeds(List<Speed> speeds) {
    var sorter = new TrafficBatch.Sorter(speeds.size(), true);
    var atlas = new Atlas(tables, nodes.catalog().root());
    @Nullable Segment[] segments =
        find(speeds.size(), i -> nodes.segment(speeds.get(i).from(), speeds.get(i).to()));
    for (int i = 0; i < segments.length; i++) {
      if (!wanted.test(i)) {
        continue;
      }
      Speed speed = speeds.get(i);
      Segment segment = segments[i];
      double rate = speed.kilometresPerHour();
      if (segment == null || !isLoaded(segment)) {
        sorter.reject(i, unknownSegment(speed.from(), speed.to()));
      } else if (speed.mayBeTurn() && isLoaded(nodes.segment(speed.to(), (long) rate))) {
        sorter.reject(
            i, "this reads as a turn penalty, from,via,to,seconds; as a speed, write it " + rate);
      } else if (rate == 0) {
        sorter.add(i, segment, TrafficRow.CLOSED);
      } else {
        Spot to = atlas.spot(segment.heads()[0]);
        double metres = atlas.spot(segment.tails()[0]).metresTo(to.longitude(), to.latitude());
        sorter.add(i, segment, Earth.millis(metres, rate));
      }
    }
    return sorter.finish(0);
  }

  /** Also asks for the segments' cells, so that a cold cache fetches them together. */
  private @Nullable Segment[] find(int rows, IntFunction<@Nullable Segment> finder) {
    @Nullable Segment[] segments = new Segment[rows];
    long[] keys = new long[rows];
    int count = 0;
    for (int i = 0; i < rows; i++) {
      Segment segment = finder.apply(i);
      segments[i] = segment;
      if (segment != null && (count == 0 || keys[count - 1] != Names.key(segment.cell()))) {
        keys[count++] = Names.key(segment.cell());
      }
    }
    tables.prefetch(Shape.class, Arrays.copyOf(keys, count));
    return segments;
  }

  private boolean isLoaded(@Nullable Segment segment) {
    return segment != null
        && tables.shape(segment.cell()).loaded(segment.tails()[0], segment.heads()[0]) >= 0;
  }

  private static String unknownSegment(long from, long to) {
    return "unknown segment " + from + " to " + to;
  }
}
