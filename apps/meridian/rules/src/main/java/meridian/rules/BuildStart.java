package meridian.rules;

/**
 * When a map's index began to be built. No rule reads it.
 *
 * @param run an accepted loss of data after this one may have taken parts of the index
 */
public record BuildStart(long map, long run) {}
