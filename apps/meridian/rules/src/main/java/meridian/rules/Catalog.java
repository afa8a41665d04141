package meridian.rules;

/**
 * What graph is loaded. The loader writes it last, so a run that has it has everything else.
 *
 * @param key {@link #KEY} for the map that is served, and else its {@link #spareKey}
 * @param firstIds the least id of each {@link IdPage}
 * @param map its number among the {@link Releases}
 * @param firstCell the number of its first cell; the root's is the last
 */
public record Catalog(
    long key,
    long vertexCount,
    long edgeCount,
    long root,
    long[] firstIds,
    long map,
    int firstCell) {
  public static final long KEY = 0;

  /**
   * A space that gains doors numbers its maps from here on. The way of a row then depends on its
   * map alone, so all services send it the same way, and no row can overtake an earlier one.
   */
  public static final long FIRST_MAP_BEHIND_NEW_DOORS = 1L << 30;

  /** Where a map's catalog is before it is served, and after. */
  public static long spareKey(long map) {
    return ~map;
  }

  /** The key of one of a map's pages of ids. */
  public static long pageKey(long map, int page) {
    return map << 32 | page;
  }

  public Catalog at(long otherKey) {
    return new Catalog(otherKey, vertexCount, edgeCount, root, firstIds, map, firstCell);
  }

  public boolean has(long cell) {
    return Names.number(cell) >= firstCell && cell <= root;
  }
}
