package meridian.reply;

import blackboard.web.JsonBytes;
import blackboard.web.Response;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import meridian.index.Route;
import meridian.index.position.TripTable;

/** A table as one JSON object, in pieces. Each piece's rows are worked out when it is asked for. */
public final class TableText implements Iterator<byte[]> {
  private static final int PIECE_BYTES = 256 << 10;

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

  private final TripTable table;
  private final List<Matrix> matrices;
  private final JsonBytes json = new JsonBytes(1024);
  private int matrix;
  private int row;

  /** It has the fields, and then the matrices. Neither those nor the table may be empty. */
  public TableText(Map<String, ?> fields, TripTable table, List<Matrix> matrices) {
    this.table = table;
    this.matrices = matrices;
    byte[] object = Response.json(fields).body();
    json.raw(object, object.length - 1);
  }

  @Override
  public boolean hasNext() {
    return matrix < matrices.size();
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    while (hasNext() && json.size() < PIECE_BYTES) {
      writeRow(matrices.get(matrix));
    }
    return json.take();
  }

  private void writeRow(Matrix kind) {
    if (row == 0) {
      json.raw(",\"").raw(kind.name).raw("\":[");
    }
    kind.items.write(json, row, table.row(row, kind.needsLengths));
    if (++row == table.rowCount()) {
      row = 0;
      matrix++;
      json.raw(hasNext() ? "]" : "]}");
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
