package meridian.osm;

import java.util.stream.LongStream;

/** A square of numbered streets, which run east, and avenues, which run north. */
public final class GridTown {
  /** Street n is way n, and avenue n is this way plus n. Odd avenues are one-way. */
  public static final long FIRST_AVENUE = 1000;

  private GridTown() {}

  public static long node(long avenue, long street) {
    return 1 + 1000 * street + avenue;
  }

  public static MapText of(int side, String suffix) {
    var map = new MapText();
    for (int i = 0; i < side; i++) {
      long line = i;
      LongStream.range(0, side)
          .forEach(j -> map.node(node(j, line), (double) j, (double) line, ""));
      map.way(
          i,
          "highway=residential,name=Street " + i + suffix,
          LongStream.range(0, side).map(j -> node(j, line)).toArray());
      map.way(
          FIRST_AVENUE + i,
          "highway=secondary,name=Avenue " + i + suffix + (i % 2 == 0 ? "" : ",oneway=yes"),
          LongStream.range(0, side).map(j -> node(line, j)).toArray());
    }
    return map;
  }
}
