package meridian.rules;

import java.util.stream.LongStream;

/**
 * A named closure of some edges. All are rows at {@link Catalog#KEY}, so one task sees both an
 * incident and which map is served.
 *
 * @param id a hash of its name
 * @param ends the input file's ids of each edge's two ends
 * @param endMillis when it ends by itself, from the epoch; or 0
 * @param cells all that may have a block of it, in the served map and in the next
 * @param nextMap the last map that it was carried to, or 0
 */
public record Incident(
    long id, String name, long[] ends, long endMillis, long[] cells, long nextMap) {
  /** The timer of an incident. Each replaces the one before. */
  public record Deadline(long id, long endMillis) {}

  /** Says that a cell of the next map has been sent a block of an incident. */
  public record Carried(long id, long map, long cell) {}

  /**
   * Takes from an incident the edges whose ids mean other roads in a new map, unless a feed has
   * replaced it since the switch.
   *
   * @param number the {@linkplain NextBlocks#numberOf hash} of the edges that it had
   * @param ends those that stay
   */
  public record Narrowing(long id, long map, long number, long[] ends) {}

  /** Whether a feed sent it while this map was served. The next release makes it forget that. */
  public boolean wasSentTo(Catalog map) {
    return nextMap == 0 && cells.length > 0 && LongStream.of(cells).allMatch(map::has);
  }
}
