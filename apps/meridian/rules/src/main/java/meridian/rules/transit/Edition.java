package meridian.rules.transit;

/**
 * One load of one timetable.
 *
 * @param id random, and the key of its first page; the others follow
 * @param lineage the id of the first edition that this one descends from; reports name it
 * @param digest of the files that it was read from
 */
public record Edition(long id, long lineage, String name, String zone, int pages, String digest) {}
