package meridian.rules;

/**
 * Part of the list of where a map's tuples are. It is written before them, so that rules can delete
 * a map however little of it was saved.
 *
 * @param part from 0
 * @param keys those of its pages of ids, its origins and its catalog
 */
public record Roster(long map, long part, long[] cells, long[] keys) {}
