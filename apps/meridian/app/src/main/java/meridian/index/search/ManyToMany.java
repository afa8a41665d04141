package meridian.index.search;

import java.util.Arrays;
import java.util.List;
import meridian.index.Nodes;
import meridian.rules.Times;

/**
 * A table of costs, which is worked out a row at a time, so that none need be held. A narrow one is
 * searched backwards instead, once for each column. It is for one thread at a time.
 */
public final class ManyToMany {
  /** Lengths can take as much again, and so can a narrow table. */
  public static final long MATRIX_BYTES = Math.min(12 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final int CELL_BYTES = Long.BYTES + Double.BYTES;

  /**
   * The routes from one place.
   *
   * @param costs {@link Times#NEVER} where there is none
   * @param metres their lengths; empty unless they were asked for
   */
  public record Row(long[] costs, double[] metres) {
    public static Row unreached(int size, boolean lengths) {
      var row = new Row(new long[size], new double[lengths ? size : 0]);
      Arrays.fill(row.costs, Times.NEVER);
      return row;
    }
  }

  private final List<Terminal> from;
  private final List<Terminal> to;
  private final boolean isNarrow;
  private final OneToMany search;
  private List<Row> columns = List.of();

  public ManyToMany(Nodes nodes, List<Terminal> from, List<Terminal> to, long matrixBytes) {
    this.from = from;
    this.to = to;
    isNarrow =
        2 * to.size() < from.size() && (long) CELL_BYTES * from.size() * to.size() <= matrixBytes;
    search =
        isNarrow
            ? new OneToMany(nodes, false, to, from, matrixBytes)
            : new OneToMany(nodes, true, from, to, matrixBytes);
  }

  public Row row(int number, boolean lengths) {
    if (!isNarrow) {
      return search.row(from.get(number), lengths, to.size());
    }
    if (columns.isEmpty() || (lengths && columns.getFirst().metres.length == 0)) {
      columns = to.stream().map(end -> search.row(end, lengths, from.size())).toList();
    }
    Row row = Row.unreached(to.size(), lengths);
    Arrays.setAll(row.costs, column -> columns.get(column).costs[number]);
    Arrays.setAll(row.metres, column -> columns.get(column).metres[number]);
    return row;
  }
}
