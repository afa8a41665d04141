package meridian.rules;

import java.util.List;

/**
 * Where an incident's vertices lay before releases dropped them, by which a loader tells whether
 * their ids come back as the same. No rule reads it.
 */
public record LastPlaces(long incident, List<LastPlaces.Spot> spots) {
  /** A vertex's id in the map's file, and its place in millionths of a degree. */
  public record Spot(long id, int longitude, int latitude) {}
}
