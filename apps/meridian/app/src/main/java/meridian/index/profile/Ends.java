package meridian.index.profile;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ids of a road's two ends. */
public record Ends(long from, long to) {
  /** Of a list that has two ids for each road. */
  public static Stream<Ends> in(long[] ids) {
    return IntStream.range(0, ids.length / 2).mapToObj(i -> new Ends(ids[2 * i], ids[2 * i + 1]));
  }
}
