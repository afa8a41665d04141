package meridian.index.region;

import blackboard.wire.codec.Codec;
import java.util.Arrays;
import java.util.List;
import meridian.index.Nodes;
import meridian.index.NotLoadedException;
import meridian.index.Tables;
import meridian.index.region.Errand.Approach;
import meridian.index.region.Errand.Ascent;
import meridian.index.region.Errand.Finding;
import meridian.index.region.Errand.Judgement;
import meridian.index.region.Errand.Labels;
import meridian.index.region.Errand.Passage;
import meridian.index.region.Errand.Verdict;
import meridian.index.region.Errand.Verdicts;
import meridian.index.search.Climb;
import meridian.index.search.Hop;
import meridian.index.search.Scratch;
import meridian.index.search.Terminal;
import meridian.index.search.Unpacking;
import meridian.index.traffic.ChangePage;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * Does an {@link Errand}. It passes on only parts that lie in lower cells, so no errand circles.
 */
public final class Errands {
  private Errands() {}

  public static Finding run(Errand errand, Tables tables, @Nullable Far far) {
    return switch (errand) {
      case Ascent(long vertex, long cell) ->
          new Labels(boundary(climb(tables, vertex, cell), tables.shape(cell)));
      case Approach(long vertex, long cell, int position) -> {
        Climb climb = climb(tables, vertex, cell);
        List<Hop> hops = climb.hops(climb.top(), climb.top().shape().own() + position);
        yield new Unpacking(tables, far).trail(vertex, hops);
      }
      case Passage(long cell, int from, int to, long time) ->
          new Unpacking(tables, far).across(cell, from, to, time);
      case Errand.Naming(long[] vertices) ->
          new Errand.Trail(vertices, Arrays.stream(vertices).map(tables::id).toArray());
      case Errand.Listing(long cell, long firstCell, int enough) ->
          new Errand.Listed(ChangePage.read(tables, far, cell, firstCell, enough));
      case Errand.Loan loan -> lend(Territory.CELL_TABLES.get(loan.table()), loan, tables);
      case Judgement judgement -> judge(judgement, tables);
    };
  }

  private static <R extends Record> Errand.Lent lend(
      Class<R> table, Errand.Loan loan, Tables tables) {
    long cell = Names.cellAt(loan.key());
    Record row =
        table == Clique.class
            ? new Clique(cell, loan.row(), tables.clique(cell, loan.row()))
            : tables.require(table, loan.key());
    return new Errand.Lent(Codec.of(table).encode(table.cast(row)));
  }

  /** With scratch of its own, since the asker may run this itself in the middle of a search. */
  private static Climb climb(Tables tables, long vertex, long cell) {
    var climb = new Climb(tables, Terminal.of(vertex), true, new Scratch());
    do {
      climb.sweep(Times.NEVER);
    } while (climb.cell() != cell && climb.ascend(Times.NEVER));
    return climb;
  }

  /** A climb that ended below the cell has reached none of its boundary. */
  private static long[] boundary(Climb climb, Shape cell) {
    long[] labels = climb.cell() == cell.cell() ? climb.top().labels() : Climb.unreached(cell);
    return Arrays.copyOfRange(labels, cell.own(), cell.vertices().length);
  }

  private static Verdicts judge(Judgement rows, Tables tables) {
    Catalog catalog = tables.get(Catalog.class, Catalog.KEY);
    if (catalog == null || catalog.map() != rows.map()) {
      throw new NotLoadedException();
    }
    var verdicts = new Verdict[rows.from().length];
    new TrafficRows(new Nodes(tables, catalog), _ -> true)
        .judgeHere(verdicts, i -> rows.from()[i], i -> rows.to()[i], rows.measured());
    return new Verdicts(List.of(verdicts));
  }
}
