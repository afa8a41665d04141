package meridian.rules;

/**
 * Part of the list of where a map's tuples are. It is written before them, so that rules can delete
 * a map however little of it was saved.
 *
 * @param part from 0
 * @param keys those of its pages of ids, its origins and its catalog
 * @param ballast holds the room that the deletion of its cells takes before it frees any, since a
 *     full space lets no task grow it
 */
public record Roster(long map, long part, long[] cells, long[] keys, byte[] ballast) {
  /** One chore deletes so many cells, one after another. */
  static final int CELLS_PER_CHORE = 64;

  /** More than a node charges for a chore beside its cells. */
  private static final int CHORE_BYTES = 256;

  private static final int MOST_BYTES_PER_CELL = 10;

  /** With room for two deletions, of which the first leaves the list as it is. */
  public static Roster of(long map, long part, long[] cells, long[] keys) {
    int bytes = 2 * choreBytes(cells) + MOST_BYTES_PER_CELL * cells.length;
    return new Roster(map, part, cells, keys, new byte[bytes]);
  }

  Roster forSecondDeletion() {
    return new Roster(map, part, cells, keys, new byte[choreBytes(cells)]);
  }

  Roster withoutCells() {
    return new Roster(map, part, new long[0], keys, new byte[0]);
  }

  private static int choreBytes(long[] cells) {
    return CHORE_BYTES * Math.ceilDiv(cells.length, CELLS_PER_CHORE);
  }
}
