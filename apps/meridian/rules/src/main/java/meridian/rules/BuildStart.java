package meridian.rules;

/**
 * When a map's index began to be built. No rule reads it.
 *
 * @param run an accepted loss of data after this one may have taken parts of the index
 * @param lacksIncidents whether lost or failed cells of the map before may have kept some closures
 *     from it, which its loader has yet to make
 */
public record BuildStart(long map, long run, boolean lacksIncidents) {
  public BuildStart(long map, long run) {
    this(map, run, false);
  }
}
