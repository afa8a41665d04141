package meridian.index.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import meridian.graph.TrafficRow;
import meridian.index.Tables;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.rules.EdgeState;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Some of the edges that are closed or whose weight is not the loaded one, as the rows that would
 * make it so.
 *
 * @param next where the next page starts, if there may be one; a page can be empty and still go on
 */
public record ChangePage(List<TrafficRow> rows, OptionalLong next) {
  /** A page ends after so long, in which cached cells give tens of millions of edges. */
  private static final long MOST_NANOS = 250_000_000;

  /** Reads whole cells from {@code firstCell} on, until it has enough rows. */
  public static ChangePage read(
      Tables tables, @Nullable Far far, long root, long firstCell, int enough) {
    Reader reader = new Reader(tables, far, firstCell, enough);
    reader.visit(root);
    return new ChangePage(reader.rows, reader.next);
  }

  private static final class Reader {
    final Tables tables;
    final @Nullable Far far;
    final long firstCell;
    final int enough;
    final List<TrafficRow> rows = new ArrayList<>();
    OptionalLong next = OptionalLong.empty();
    final long startNanos = System.nanoTime();

    Reader(Tables tables, @Nullable Far far, long firstCell, int enough) {
      this.far = far;
      this.tables = tables;
      this.firstCell = firstCell;
      this.enough = enough;
    }

    void visit(long cell) {
      if (cell < firstCell || next.isPresent()) {
        return;
      }
      if (isElsewhere(cell)) {
        var errand = new Errand.Listing(cell, firstCell, enough - rows.size());
        ChangePage page = ((Errand.Listed) Objects.requireNonNull(far).ask(cell, errand)).page();
        rows.addAll(page.rows);
        next = page.next;
        endIfFull(cell);
        return;
      }
      Shape shape = tables.shape(cell);
      tables.prefetchCells(
          Arrays.stream(shape.children().cells()).filter(child -> !isElsewhere(child)).toArray());
      for (long child : shape.children().cells()) {
        visit(child);
      }
      if (next.isEmpty()) {
        EdgeState.touched(shape, tables.weights(cell)).forEach(this::note);
        endIfFull(cell);
      }
    }

    void endIfFull(long cell) {
      if (next.isEmpty()
          && (rows.size() >= enough || System.nanoTime() - startNanos > MOST_NANOS)) {
        next = OptionalLong.of(cell + 1);
      }
    }

    boolean isElsewhere(long cell) {
      return far != null && far.isServed(cell);
    }

    void note(EdgeState edge) {
      if ((edge.closed() || edge.live() != edge.loaded())
          && !tables.phantoms().endAny(edge.from(), edge.to())
          && tables.standsForSegment(edge.from(), edge.to())) {
        rows.add(new TrafficRow(tables.id(edge.from()), tables.id(edge.to()), edge.weight()));
      }
    }
  }
}
