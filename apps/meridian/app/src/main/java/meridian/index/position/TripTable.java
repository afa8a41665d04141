package meridian.index.position;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The trip from each of some places to each of others, a row at a time. Each is what a lookup of
 * just that pair gives. It is for one thread at a time.
 */
public final class TripTable {
  /**
   * The trips from one place.
   *
   * @param times {@link Route#UNREACHABLE} where there is none
   * @param metres the lengths of those that there are; empty unless they were asked for
   */
  public record Row(long[] times, double[] metres) {}

  /**
   * One side's points: each end's nearest, and then the other points of those that move.
   *
   * @param onNetwork for each end, the number of its point on the network
   */
  private record Points(List<Snap> snaps, int[] onNetwork) {
    static Points of(List<TripEnd> ends) {
      List<Snap> snaps = new ArrayList<>(ends.stream().map(TripEnd::nearest).toList());
      int[] onNetwork = IntStream.range(0, ends.size()).toArray();
      for (int i = 0; i < onNetwork.length; i++) {
        if (!ends.get(i).onNetwork().equals(ends.get(i).nearest())) {
          onNetwork[i] = snaps.size();
          snaps.add(ends.get(i).onNetwork());
        }
      }
      return new Points(snaps, onNetwork);
    }

    boolean moves(int end) {
      return onNetwork[end] != end;
    }
  }

  private final List<TripEnd> from;
  private final List<TripEnd> to;
  private final Points starts;
  private final Points finishes;
  private final PointTable points;
  private final int[] columns;
  private final int[] movingColumns;

  public TripTable(
      List<TripEnd> from, List<TripEnd> to, BiFunction<List<Snap>, List<Snap>, PointTable> search) {
    this.from = from;
    this.to = to;
    starts = Points.of(from);
    finishes = Points.of(to);
    points = search.apply(starts.snaps, finishes.snaps);
    columns = IntStream.range(0, to.size()).toArray();
    movingColumns = IntStream.range(0, to.size()).filter(finishes::moves).toArray();
  }

  public int rowCount() {
    return from.size();
  }

  public Row row(int number, boolean lengths) {
    Row nearest = points.row(number, lengths);
    Row moved = starts.moves(number) ? points.row(starts.onNetwork[number], lengths) : nearest;
    var row =
        new Row(
            Arrays.copyOf(nearest.times, to.size()),
            Arrays.copyOf(nearest.metres, lengths ? to.size() : 0));
    for (int column : starts.moves(number) ? columns : movingColumns) {
      if (!from.get(number).isJoinedTo(to.get(column))) {
        row.times[column] = moved.times[finishes.onNetwork[column]];
        if (lengths) {
          row.metres[column] = moved.metres[finishes.onNetwork[column]];
        }
      }
    }
    return row;
  }
}
