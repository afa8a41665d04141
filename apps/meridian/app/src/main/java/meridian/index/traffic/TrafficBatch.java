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
import meridian.rules.Define;
import meridian.rules.Edit;
import meridian.rules.IncidentReport;
import meridian.rules.Stamp;

/**
 * A request's rows as tuples to write. For one map, equal rows and stamps give equal tuples,
 * rejections and warnings, whatever traffic it has had, so a repeated request gets the first one's
 * reply.
 *
 * @param tupleOfRow for each row, the index of the tuple that holds it, or -1 if it is left out
 * @param furtherTuples pairs of a row and a tuple, for rows that enter several cells
 * @param newEnds the two ends of each edge that the rows would add to the map as it is now
 */
public record TrafficBatch(
    List<Record> tuples,
    int[] tupleOfRow,
    int[] furtherTuples,
    List<Remark> rejections,
    List<Remark> warnings,
    long[] newEnds) {
  static final long[] NO_ENDS = {};

  private static final long EDGE_BYTES = 64;
  private static final long ITEM_BYTES = 200;

  /** Something to tell the sender about a row. They count from 1, and the header is row 0. */
  public record Remark(int row, String reason) {}

  /** About what it holds until it is answered, with its encoding and its reply. */
  public long heapBytes() {
    long edges = 0;
    for (Record tuple : tuples) {
      edges +=
          switch (tuple) {
            case Change(_, Edit.Traffic rows, _, _) -> rows.to().length;
            case IncidentReport report -> report.incident().ends().length;
            case Define define -> define.origin().ids().length;
            default -> 0;
          };
    }
    return EDGE_BYTES * edges + ITEM_BYTES * (tuples.size() + rejections.size() + warnings.size());
  }

  public int newEdges() {
    return newEnds.length / 2;
  }

  /** For each row the first run that has all of it, or -1, given the run of each tuple. */
  public long[] runOfEachRow(long[] runs) {
    long[] byRow = new long[tupleOfRow.length];
    Arrays.setAll(byRow, row -> tupleOfRow[row] < 0 ? -1 : runs[tupleOfRow[row]]);
    for (int i = 0; i < furtherTuples.length; i += 2) {
      int row = furtherTuples[i];
      byRow[row] = Math.max(byRow[row], runs[furtherTuples[i + 1]]);
    }
    return byRow;
  }

  /** The same, with some warnings about the request as a whole. */
  public TrafficBatch warnedOf(List<String> general) {
    if (general.isEmpty()) {
      return this;
    }
    var all = Stream.concat(general.stream().map(text -> new Remark(0, text)), warnings.stream());
    return new TrafficBatch(tuples, tupleOfRow, furtherTuples, rejections, all.toList(), newEnds);
  }

  /** The same, with each change {@link Change#packed packed}. */
  public TrafficBatch packed() {
    List<Record> shorter =
        tuples.stream().map(it -> it instanceof Change change ? change.packed() : it).toList();
    return new TrafficBatch(shorter, tupleOfRow, furtherTuples, rejections, warnings, newEnds);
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
    return new TrafficBatch(tuples, tupleOfRow, new int[0], List.of(), List.of(), NO_ENDS);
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
    private static final class Rows {
      final long cell;
      final LongArrayList from = new LongArrayList();
      final LongArrayList to = new LongArrayList();
      final IntArrayList weights = new IntArrayList();
      Stamp stamp = Stamp.NONE;

      Rows(long cell) {
        this.cell = cell;
      }

      void add(long tail, long head, int weight) {
        from.add(tail);
        to.add(head);
        weights.add(weight);
      }
    }

    private final boolean feed;
    private final int[] tupleOfRow;
    private final IntArrayList furtherTuples = new IntArrayList();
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
      add(row, segment, weight, Stamp.NONE);
    }

    void add(int row, Segment segment, int weight, Stamp stamp) {
      long cell = segment.cell();
      if (indexOfCell.putIfAbsent(cell, byCell.size())) {
        byCell.add(new Rows(cell));
      }
      int tuple = indexOfCell.get(cell);
      if (tupleOfRow[row] >= 0 && tupleOfRow[row] != tuple) {
        furtherTuples.add(row, tupleOfRow[row]);
      }
      tupleOfRow[row] = tuple;
      Rows here = byCell.get(tuple);
      if (!stamp.equals(here.stamp)) {
        here.stamp = stamp;
        here.add(stamp.endSecond(), stamp.observedMillis(), Edit.Traffic.STAMP);
      }
      for (int edge = 0; edge < segment.tails().length; edge++) {
        here.add(segment.tails()[edge], segment.heads()[edge], stored(weight));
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
      return new TrafficBatch(
          tuples, tupleOfRow, furtherTuples.toArray(), rejections, warnings, newEnds);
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
