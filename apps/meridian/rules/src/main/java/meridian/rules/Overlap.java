package meridian.rules;

/**
 * A loader's word that it deals its map to the tiers that the space has already. Runs may then
 * overlap while it builds; without this row they are all joint.
 *
 * @param key always {@link Catalog#KEY}
 * @param loader as in {@link Releases.Next}
 */
public record Overlap(long key, long loader) {}
