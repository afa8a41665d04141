package meridian.index.traffic;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.rules.Change;
import meridian.rules.Edit;

/**
 * A request's rows as tuples to write. For one map, equal rows always give equal tuples, rejections
 * and warnings, whatever traffic it has had, so a repeated request gets the first one's reply.
 *
 * @param tupleOfRow for each row, the index of the tuple that holds it, or -1 if it is left out
 * @param newEnds the two ends of each edge that the rows would add to the map as it is now
 */
public record TrafficBatch(
    List<Record> tuples,
    int[] tupleOfRow,
    List<Remark> rejections,
    List<Remark> warnings,
    long[] newEnds) {
  static final long[] NO_ENDS = {};

  /** Something to tell the sender about a row. They count from 1, and the header is row 0. */
  public record Remark(int row, String reason) {}

  public int newEdges() {
    return newEnds.length / 2;
  }

  /** The same, with some warnings about the request as a whole. */
  public TrafficBatch warnedOf(List<String> general) {
    if (general.isEmpty()) {
      return this;
    }
    var all = Stream.concat(general.stream().map(text -> new Remark(0, text)), warnings.stream());
    return new TrafficBatch(tuples, tupleOfRow, rejections, all.toList(), newEnds);
  }

  /** Rows that are a tuple each, of which some are wanted. */
  public static TrafficBatch ofTuples(int rows, IntPredicate wanted, IntFunction<Record> tuple) {
    List<Record> tuples = new ArrayList<>();
    int[] tupleOfRow = new int[rows];
    for (int row = 0; row < rows; row++) {
      tupleOfRow[row] = wanted.test(row) ? tuples.size() : -1;
      if (wanted.test(row)) {
        tuples.add(tuple.apply(row));
      }
    }
    return new TrafficBatch(tuples, tupleOfRow, List.of(), List.of(), NO_ENDS);
  }

  /** Sorts rows of loaded edges by cell. */
  public static TrafficBatch of(List<TrafficRow> rows, Segment.Finder segments) {
    var sorter = new Sorter(rows.size(), false);
    for (int i = 0; i < rows.size(); i++) {
      TrafficRow row = rows.get(i);
      Segment segment = segments.segment(row.from(), row.to());
      if (segment != null) {
        sorter.add(i, segment, row.weight());
      }
    }
    return sorter.finish(NO_ENDS);
  }

  /** Makes one tuple for each cell that rows enter. It numbers rows from 0. */
  static final class Sorter {
    private record Rows(long cell, LongArrayList from, LongArrayList to, IntArrayList weights) {}

    private final boolean feed;
    private final int[] tupleOfRow;
    private final List<Rows> byCell = new ArrayList<>();
    private final LongIntHashMap indexOfCell = new LongIntHashMap();
    private final List<Remark> rejections = new ArrayList<>();
    private final List<Remark> warnings = new ArrayList<>();

    Sorter(int rows, boolean feed) {
      this.feed = feed;
      tupleOfRow = new int[rows];
      Arrays.fill(tupleOfRow, -1);
    }

    void add(int row, Segment segment, int weight) {
      long cell = segment.cell();
      if (indexOfCell.putIfAbsent(cell, byCell.size())) {
        byCell.add(new Rows(cell, new LongArrayList(), new LongArrayList(), new IntArrayList()));
      }
      tupleOfRow[row] = indexOfCell.get(cell);
      Rows here = byCell.get(tupleOfRow[row]);
      for (int edge = 0; edge < segment.tails().length; edge++) {
        here.from.add(segment.tails()[edge]);
        here.to.add(segment.heads()[edge]);
        here.weights.add(stored(weight));
      }
    }

    void reject(int row, String reason) {
      rejections.add(new Remark(row + 1, reason));
    }

    void warn(int row, String reason) {
      warnings.add(new Remark(row + 1, reason));
    }

    TrafficBatch finish(long[] newEnds) {
      List<Record> tuples = byCell.stream().map(this::toTuple).toList();
      return new TrafficBatch(tuples, tupleOfRow, rejections, warnings, newEnds);
    }

    private Record toTuple(Rows rows) {
      var edit = new Edit.Traffic(rows.from.toArray(), rows.to.toArray(), rows.weights.toArray());
      return new Change(rows.cell, edit, feed, false);
    }

    private static int stored(int weight) {
      return switch (weight) {
        case TrafficRow.CLOSED -> Edit.Traffic.CLOSED;
        case TrafficRow.RESET -> Edit.Traffic.RESET;
        case TrafficRow.OPEN -> Edit.Traffic.OPEN;
        default -> weight;
      };
    }
  }
}
