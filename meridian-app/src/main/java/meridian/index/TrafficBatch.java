package meridian.index;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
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

  /** Sorts rows by cell; {@code names} gives a negative number for an unknown id. */
  static TrafficBatch of(List<TrafficRow> rows, LongUnaryOperator names) {
    List<Rows> byCell = new ArrayList<>();
    LongIntHashMap indexOfCell = new LongIntHashMap();
    int[] tupleOfRow = new int[rows.size()];
    List<Rejection> rejections = new ArrayList<>();
    for (int i = 0; i < tupleOfRow.length; i++) {
      TrafficRow row = rows.get(i);
      long from = names.applyAsLong(row.from());
      long to = names.applyAsLong(row.to());
      if (from < 0 || to < 0) {
        tupleOfRow[i] = -1;
        rejections.add(new Rejection(i, "unknown vertex " + (from < 0 ? row.from() : row.to())));
        continue;
      }
      long cell = Names.entry(from, to);
      if (indexOfCell.putIfAbsent(cell, byCell.size())) {
        byCell.add(new Rows(cell, new LongArrayList(), new LongArrayList(), new IntArrayList()));
      }
      tupleOfRow[i] = indexOfCell.get(cell);
      Rows here = byCell.get(tupleOfRow[i]);
      here.from.add(from);
      here.to.add(to);
      here.weights.add(weight(row));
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
