package meridian.rules;

/**
 * Serves a map that has been built, if its notice has run out.
 *
 * @param originChanges the count at which the loader found the two maps' origins alike; at any
 *     other, nothing happens
 * @param inTiers whether its cells are dealt to the space's tiers
 */
public record Switch(Catalog built, long originChanges, boolean inTiers) {}
