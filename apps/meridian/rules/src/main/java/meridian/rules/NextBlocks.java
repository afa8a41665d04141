package meridian.rules;

import java.util.stream.LongStream;

/**
 * An incident's blocks in the names of the next map. A loader makes them from the incident's ids,
 * and the rules apply them in the run of the switch, if it still has those edges.
 *
 * <p>Each list of edges has its own row, since a feed may change an incident and change it back.
 */
public record NextBlocks(long number, IncidentReport.Restated blocks) {
  /** Uses up the rows, from a number on, of a map that is now served or was given up. */
  public record BlocksDue(long map, long number) {}

  public NextBlocks(IncidentReport.Restated blocks) {
    this(numberOf(blocks.report().incident().id(), blocks.ends()), blocks);
  }

  /** A hash that is well below the largest long, so that a range of rows can have them all. */
  public static long numberOf(long incident, long[] ends) {
    return LongStream.of(ends).reduce(mixed(incident), (hash, id) -> mixed(hash + id)) >>> 2;
  }

  private static long mixed(long bits) {
    long product = (bits ^ (bits >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  long map() {
    return blocks.report().map();
  }
}
