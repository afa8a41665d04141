package meridian.reply;

import blackboard.web.JsonBytes;
import blackboard.web.Response;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import meridian.index.Route;
import meridian.index.position.TripTable;

/**
 * A table as one JSON object, in pieces. Each piece's rows are worked out when it is asked for. The
 * later matrices' text is written from the same rows and held back, as far as there is room.
 */
public final class TableText implements Iterator<byte[]> {
  private static final int PIECE_BYTES = 256 << 10;

  /** It is room for the distances of a million trips. */
  private static final long HELD_BYTES = Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** Writes the number for a trip that there is. */
  public interface Cell {
    void write(JsonBytes json, TripTable.Row row, int column);
  }

  /** Writes what one row adds to an array, with any comma before it. */
  public interface Items {
    void write(JsonBytes json, int number, TripTable.Row row);
  }

  /** A field whose value is an array that is made from the table's rows. */
  public record Matrix(String name, boolean needsLengths, Items items) {
    /** In metres, to a tenth. */
    public static final Matrix DISTANCES =
        of(
            "distances",
            true,
            (json, row, column) -> json.tenths(Math.round(row.metres()[column] * 10)));

    /** It has an array for each row, with null where there is no trip. */
    public static Matrix of(String name, boolean needsLengths, Cell cell) {
      return new Matrix(
          name,
          needsLengths,
          (json, number, row) -> writeCells(json.beforeItem(number), row, cell));
    }
  }

  /** The text of one matrix that has been written and not yet given out. */
  private static final class Draft {
    final Matrix matrix;
    final JsonBytes json = new JsonBytes(1024);
    final ArrayDeque<byte[]> pieces = new ArrayDeque<>();
    int rows;

    Draft(Matrix matrix) {
      this.matrix = matrix;
    }
  }

  private final TripTable table;
  private final ArrayDeque<Draft> drafts = new ArrayDeque<>();
  private long roomBytes;

  /** It has the fields, and then the matrices. Neither those nor the table may be empty. */
  public TableText(Map<String, ?> fields, TripTable table, List<Matrix> matrices) {
    this(fields, table, matrices, HELD_BYTES);
  }

  TableText(Map<String, ?> fields, TripTable table, List<Matrix> matrices, long heldBytes) {
    this.table = table;
    roomBytes = heldBytes;
    matrices.forEach(matrix -> drafts.add(new Draft(matrix)));
    byte[] object = Response.json(fields).body();
    drafts.getFirst().json.raw(object, object.length - 1);
  }

  @Override
  public boolean hasNext() {
    return !drafts.isEmpty();
  }

  @Override
  public byte[] next() {
    Draft first = drafts.getFirst();
    while (first.pieces.isEmpty()) {
      writeRow(first);
    }
    byte[] piece = first.pieces.removeFirst();
    if (first.pieces.isEmpty() && first.rows == table.rowCount()) {
      drafts.removeFirst();
    }
    return piece;
  }

  private void writeRow(Draft first) {
    int number = first.rows;
    List<Draft> due =
        roomBytes > 0
            ? drafts.stream().filter(draft -> draft.rows == number).toList()
            : List.of(first);
    TripTable.Row row =
        table.row(number, due.stream().anyMatch(draft -> draft.matrix.needsLengths));
    for (Draft draft : due) {
      int before = draft.json.size();
      write(draft, row);
      roomBytes -= draft == first ? 0 : draft.json.size() - before;
      if (draft.json.size() >= PIECE_BYTES || draft.rows == table.rowCount()) {
        draft.pieces.add(draft.json.take());
      }
    }
  }

  private void write(Draft draft, TripTable.Row row) {
    if (draft.rows == 0) {
      draft.json.raw(",\"").raw(draft.matrix.name).raw("\":[");
    }
    draft.matrix.items.write(draft.json, draft.rows, row);
    if (++draft.rows == table.rowCount()) {
      draft.json.raw(draft == drafts.getLast() ? "]}" : "]");
    }
  }

  private static void writeCells(JsonBytes json, TripTable.Row trips, Cell cell) {
    json.raw('[');
    for (int column = 0; column < trips.times().length; column++) {
      json.beforeItem(column);
      if (trips.times()[column] == Route.UNREACHABLE) {
        json.raw("null");
      } else {
        cell.write(json, trips, column);
      }
    }
    json.raw(']');
  }
}
