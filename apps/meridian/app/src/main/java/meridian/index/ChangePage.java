package meridian.index;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import meridian.graph.TrafficRow;
import meridian.rules.Shape;

/**
 * Some of the edges whose weight is not the loaded one, as the rows that would make it so.
 *
 * @param next where the next page starts, if there may be one; a page can be empty and still go on
 */
public record ChangePage(List<TrafficRow> rows, OptionalLong next) {
  private static final int MAX_CELLS = 2000;

  /** Reads whole cells from {@code firstCell} on, until it has enough rows. */
  static ChangePage read(Tables tables, long root, long firstCell, int enough) {
    Reader reader = new Reader(tables, firstCell, enough);
    reader.visit(root);
    return new ChangePage(reader.rows, reader.next);
  }

  private static final class Reader {
    final Tables tables;
    final long firstCell;
    final int enough;
    final List<TrafficRow> rows = new ArrayList<>();
    OptionalLong next = OptionalLong.empty();
    int cellCount;

    Reader(Tables tables, long firstCell, int enough) {
      this.tables = tables;
      this.firstCell = firstCell;
      this.enough = enough;
    }

    void visit(long cell) {
      if (cell < firstCell || next.isPresent()) {
        return;
      }
      Shape shape = tables.shape(cell);
      tables.prefetchCells(shape.children().cells());
      for (long child : shape.children().cells()) {
        visit(child);
      }
      if (next.isEmpty()) {
        EdgeVisitor.visit(shape, tables.weights(cell), this::note);
        if (++cellCount == MAX_CELLS || rows.size() >= enough) {
          next = OptionalLong.of(cell + 1);
        }
      }
    }

    void note(long from, long to, int weight, int loaded) {
      if (weight != loaded && tables.standsForSegment(from, to)) {
        rows.add(new TrafficRow(tables.id(from), tables.id(to), weight));
      }
    }
  }
}
