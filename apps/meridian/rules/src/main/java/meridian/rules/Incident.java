package meridian.rules;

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
  public record Carried(long id, long map, long cell) {
    /** In place of the cell: the sender knows no names there for the block's edge. */
    static final long NOWHERE = -1;
  }
}
