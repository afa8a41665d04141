package meridian.index;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.TrafficRow;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Names;

/**
 * Traffic rows as tuples to write, one for each cell that they enter. Equal rows always give equal
 * tuples.
 *
 * @param tupleOfRow for each row, the index of the tuple that holds it, or -1 if it is rejected
 */
public record TrafficBatch(List<Record> tuples, int[] tupleOfRow, List<Rejection> rejections) {
  /** A row that is left out, counting from 0. */
  public record Rejection(int row, String reason) {}

  private record Rows(long cell, LongArrayList from, LongArrayList to, IntArrayList weights) {
    Record toTuple() {
      return new Change(cell, new Edit.Traffic(from.toArray(), to.toArray(), weights.toArray()));
    }
  }

  /** Sorts rows by cell. */
  static TrafficBatch of(List<TrafficRow> rows, Segment.Finder segments) {
    List<Rows> byCell = new ArrayList<>();
    LongIntHashMap indexOfCell = new LongIntHashMap();
    int[] tupleOfRow = new int[rows.size()];
    List<Rejection> rejections = new ArrayList<>();
    for (int i = 0; i < tupleOfRow.length; i++) {
      TrafficRow row = rows.get(i);
      Segment segment = segments.segment(row.from(), row.to());
      if (segment == null) {
        tupleOfRow[i] = -1;
        rejections.add(
            new Rejection(
                i, "unknown vertex " + (segments.knows(row.from()) ? row.to() : row.from())));
        continue;
      }
      long cell = Names.entry(segment.tails()[0], segment.heads()[0]);
      if (indexOfCell.putIfAbsent(cell, byCell.size())) {
        byCell.add(new Rows(cell, new LongArrayList(), new LongArrayList(), new IntArrayList()));
      }
      tupleOfRow[i] = indexOfCell.get(cell);
      Rows here = byCell.get(tupleOfRow[i]);
      for (int edge = 0; edge < segment.tails().length; edge++) {
        here.from.add(segment.tails()[edge]);
        here.to.add(segment.heads()[edge]);
        here.weights.add(weight(row));
      }
    }
    return new TrafficBatch(byCell.stream().map(Rows::toTuple).toList(), tupleOfRow, rejections);
  }

  private static int weight(TrafficRow row) {
    return switch (row.weight()) {
      case TrafficRow.CLOSED -> Edit.Traffic.CLOSED;
      case TrafficRow.RESET -> Edit.Traffic.RESET;
      default -> row.weight();
    };
  }
}
